package gateway

import (
	"cmp"
	"slices"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// A clone's unit says which blocks it leaves to its parent, and the gateway that routes the piece fetches those.
// An attach never does, so a client of a clone needs no access to the parent. storage/replica/clones.go says why this is safe.
// A call to the parent is a piece like any other, so that may be a clone too.

// heir makes the further calls that one piece of a clone needs. Each blocks, except in leaveToAncestor.
type heir struct {
	d      *dispatcher
	p      *piece
	parent cluster.Parent
}

// reply is a piece's outcome. Its body must be released.
type reply struct {
	code   wire.Code
	header []byte
	body   buf.Buf
}

// inherit runs as a piece is submitted. If that is a clone's, its outcome will have the parent's part too.
func (d *dispatcher) inherit(p *piece) {
	c := d.ancestry.clones[p.io.Unit.Volume()]
	// A map of layer 0 tells a flattening what is still inherited. It must say so through any gateway that passes it on.
	if c == nil || p.withoutParent || p.io.Snapshot == cluster.Bottom {
		return
	}
	h, done := heir{d, p, c.parent}, p.done
	p.passedOn = link.Onward{} // the answer is opened here
	p.done = func(code wire.Code, header []byte, body buf.Buf) {
		own := reply{code, header, body}
		if p.seeksRoute || !own.needsParent(&p.io) {
			done(code, header, body)
			return
		}
		p.reusable, own.header = nil, slices.Clone(header) // the piece outlasts its answer
		if p.io.Op == wire.Read && wire.Overlay(body.B).Empty(&p.io) {
			h.leaveToAncestor(own.header, done)
			return
		}
		body.Retain()
		go func() {
			whole := h.complete(own)
			own.body.Release()
			h.finish(whole, done)
		}()
	}
}

// leaveToAncestor completes a read of which the clone has no block. That is the usual case, so it takes a goroutine only after a failure.
func (h heir) leaveToAncestor(ownHeader []byte, done outcome) {
	if h.p.child != nil {
		h.d.notePassed(h.p)
	}
	p, sentAt := sparePiece(), h.d.admission.now()
	offset, length := h.p.io.Offset, h.p.io.Length
	h.aimAtParent(p, wire.Read, offset, length)
	passesOver := h.passOver(p)
	p.done = func(code wire.Code, _ []byte, body buf.Buf) {
		h.heardFrom(p, sentAt, code)
		if code == wire.OK && int64(len(body.B)) == length {
			done(code, ownHeader, body)
			return
		}
		below := reply{code: cmp.Or(code, wire.NeedsParent)} // as in readParent
		go func() {
			if passesOver && h.mustAskParent(below.code) {
				below = h.readParent(h.toParent(wire.Read, offset, length))
			}
			if below.code == wire.OK {
				below.header = ownHeader
			}
			h.finish(below, done)
		}()
	}
	h.d.submit(p)
}

// finish ends the first piece.
func (h heir) finish(whole reply, done outcome) {
	if whole.code == wire.NotFound { // the clone may have been flattened meanwhile, and its parent deleted
		again := h.repeat()
		again.withoutParent = true
		whole = h.call(again)
	}
	done(whole.code, whole.header, whole.body)
	whole.body.Release()
}

func (r reply) needsParent(io *wire.IO) bool {
	switch {
	case r.code != wire.OK:
		return r.code == wire.NeedsParent
	case io.Op == wire.Map:
		return slices.ContainsFunc(r.extents(), func(e wire.Extent) bool { return e.Inherited })
	}
	return io.Op == wire.Read && int64(len(r.body.B)) != io.Length
}

// extents returns none if the reply is not a good Map's.
func (r reply) extents() (extents []wire.Extent) {
	if r.code != wire.OK || wire.Unmarshal(r.header, &extents) != nil {
		return nil
	}
	return extents
}

func (h heir) complete(own reply) reply {
	switch h.p.io.Op {
	case wire.Read:
		return h.completeRead(own)
	case wire.Map:
		return h.completeMap(own)
	}
	return h.completeWrite()
}

func (h heir) completeRead(own reply) reply {
	io, overlay := &h.p.io, wire.Overlay(own.body.B)
	data := buf.Get(int(io.Length))
	if code := h.readRuns(overlay.Inherited(io), data.B); code != wire.OK {
		data.Release()
		return reply{code: code}
	}
	return reply{overlay.LayOn(io, data.B), own.header, data}
}

// readRuns fills some runs of a read's data from the parent. One call reads them all, with the blocks
// between them, which the clone has overwritten. One of those may be bad, so if that call meets a bad block, each run is read alone.
func (h heir) readRuns(runs []wire.Run, data []byte) wire.Code {
	if len(runs) == 0 {
		return wire.OK
	}
	from, to, hasGaps := runs[0].From, runs[len(runs)-1].To, len(runs) > 1
	below := h.readAncestor(h.p.io.Offset+from, to-from, hasGaps)
	copy(data[from:], below.body.B)
	below.body.Release()
	if metBadBlock := below.code == wire.Corrupt || below.code == wire.Busy; !metBadBlock || !hasGaps {
		return below.code
	}
	for run := range slices.Chunk(runs, 1) {
		if code := h.readRuns(run, data); code != wire.OK {
			return code
		}
	}
	return wire.OK
}

func (h heir) completeMap(own reply) reply {
	extents, code := h.mapParent(h.p.io.Offset, own.extents())
	if code != wire.OK {
		return reply{code: code}
	}
	for i := range extents {
		extents[i].Inherited = false
	}
	return reply{header: wire.Marshal(extents)}
}

// mapParent returns a prefix of some extents, in which the inherited ones say whether they are holes.
func (h heir) mapParent(offset int64, own []wire.Extent) (whole []wire.Extent, _ wire.Code) {
	for len(own) > 0 && !own[0].Inherited {
		whole, offset, own = append(whole, own[0]), offset+own[0].Length, own[1:]
	}
	var length int64
	for _, e := range own {
		length += e.Length
	}
	if length == 0 {
		return whole, wire.OK
	}
	answer := h.call(h.toParent(wire.Map, offset, length))
	for below := answer.extents(); len(below) > 0 && len(own) > 0 && len(whole) < maxExtents; {
		e := own[0]
		e.Length, e.Hole = min(e.Length, below[0].Length), e.Hole || e.Inherited && below[0].Hole
		whole, own, below = wire.AppendExtent(whole, e), skip(own, e.Length), skip(below, e.Length)
	}
	return whole, answer.code
}

// skip takes some bytes off the first extent.
func skip(extents []wire.Extent, n int64) []wire.Extent {
	extents[0].Length -= n
	if extents[0].Length == 0 {
		return extents[1:]
	}
	return extents
}

// completeWrite gives the clone the blocks that a write covers in part, and repeats the write under the same number.
func (h heir) completeWrite() reply {
	blocks := edges(&h.p.io)
	for i := range blocks {
		blocks[i] -= blocks[i] % cluster.BlockSize
	}
	blocks = slices.Compact(blocks)
	for _, block := range blocks {
		inherited, code := true, wire.OK
		if len(blocks) > 1 { // the refusal does not say which, and the parent may be unable to read the other
			inherited, code = h.inherits(block)
		}
		if inherited {
			code = h.copyUp(block, cluster.BlockSize)
		}
		if code != wire.OK {
			return reply{code: code}
		}
	}
	return h.call(h.repeat())
}

// inherits asks the clone whether it leaves a block to its parent.
func (h heir) inherits(offset int64) (bool, wire.Code) {
	p := h.piece(wire.IO{Op: wire.Read, Unit: h.p.io.Unit, Offset: offset, Length: 1})
	p.withoutParent = true
	own := h.call(p)
	defer own.body.Release()
	return own.needsParent(&p.io), own.code
}

// copyUp fills some blocks of one chunk with the parent's data.
func (h heir) copyUp(offset, length int64) wire.Code {
	below := h.readParent(h.toParent(wire.Read, offset, length))
	if below.code != wire.OK {
		return below.code
	}
	defer below.body.Release()
	return h.fill(offset, length, below.body)
}

func (h heir) fill(offset, length int64, data buf.Buf) wire.Code {
	p := h.piece(wire.IO{Op: wire.Fill, Unit: h.p.io.Unit, Offset: offset, Length: length, Trims: h.p.io.Trims})
	p.body = data
	return h.call(p).code
}

// readAncestor reads from the parent, or from an earlier ancestor that is known to have the blocks. See ancestry.go.
func (h heir) readAncestor(offset, length int64, yieldsNumber bool) reply {
	newRead := func() *piece {
		p := h.toParent(wire.Read, offset, length)
		p.yieldsNumber = p.yieldsNumber || yieldsNumber
		return p
	}
	p := newRead()
	passesOver := h.passOver(p)
	below := h.readParent(p)
	if passesOver && below.code != wire.OK && h.mustAskParent(below.code) {
		return h.readParent(newRead())
	}
	return below
}

// mustAskParent takes the failure of a read that has passed over the parent.
func (h heir) mustAskParent(code wire.Code) bool {
	h.d.mu.Lock()
	defer h.d.mu.Unlock()
	h.d.ancestry.doubt(h.parent.Volume)
	return code != wire.Superseded
}

// passOver turns a read of the parent into one of an earlier ancestor, if it can.
func (h heir) passOver(p *piece) bool {
	d, index := h.d, p.io.Unit.Index()
	d.mu.Lock()
	defer d.mu.Unlock()
	holder := d.ancestry.holder(h.parent, index, p.io.Offset, p.io.Length)
	if holder == h.parent {
		return false
	}
	p.io.Unit, p.io.Snapshot, p.passesOver = cluster.UnitOf(holder.Volume, index), holder.Snapshot, true
	return true
}

// readParent returns all the data, or only a code.
func (h heir) readParent(p *piece) reply {
	below := h.call(p)
	if below.code == wire.OK && int64(len(below.body.B)) != p.io.Length { // it is a clone whose own parent is not known
		below.code = wire.NeedsParent
	}
	if below.code != wire.OK {
		below.body.Release()
		return reply{code: below.code}
	}
	return below
}

func (h heir) toParent(op wire.IOOp, offset, length int64) *piece {
	p := new(piece)
	h.aimAtParent(p, op, offset, length)
	return p
}

// aimAtParent fills in an empty piece.
func (h heir) aimAtParent(p *piece, op wire.IOOp, offset, length int64) {
	unit := cluster.UnitOf(h.parent.Volume, h.p.io.Unit.Index())
	h.prepare(p, wire.IO{Op: op, Unit: unit, Offset: offset, Length: length, Snapshot: h.parent.Snapshot})
	p.child = cmp.Or(h.p.child, h.p)
	p.yieldsNumber = h.p.yieldsNumber && !h.p.io.Op.Writes() // a younger clone's read may not need these blocks
}

// repeat returns the first piece again.
func (h heir) repeat() *piece {
	p := h.piece(h.p.io)
	p.body, p.opened, p.client, p.yieldsNumber = h.p.body, h.p.opened, h.p.client, h.p.yieldsNumber
	p.insight.writer = h.p.insight.writer
	return p
}

// piece returns one that goes in the first one's turn.
func (h heir) piece(io wire.IO) *piece {
	p := new(piece)
	h.prepare(p, io)
	return p
}

func (h heir) prepare(p *piece, io wire.IO) {
	first, began := h.p, h.began()
	io.Epoch, io.Scheduled, io.Demand, io.Waited = 0, first.io.Scheduled, first.io.Demand, first.io.Waited
	p.io, p.terms = io, terms{givenUp: first.givenUp}.lasting(began, first.timeout())
	p.child, p.source, p.again = first.child, first.source, first.again
}

// began returns when a further call's deadline starts: with its request's, or when the clone's unit was last seen at work.
// But the call has yet to try a route, so it gets grace at least. A forwarded piece's sender keeps its deadline, and a flattening has none.
func (h heir) began() time.Time {
	first, now := h.p, time.Now()
	if first.forwarded() || first.flow == nil {
		return now
	}
	h.d.mu.Lock()
	defer h.d.mu.Unlock()
	return later(later(first.began, first.flow.workedAt), now.Add(min(grace-first.timeout(), 0)))
}

func (h heir) call(p *piece) reply {
	replied, sentAt := make(chan reply, 1), h.d.admission.now()
	p.done = func(code wire.Code, header []byte, body buf.Buf) {
		replied <- reply{code, slices.Clone(header), body.Retain()}
	}
	h.d.submit(p)
	r := <-replied
	h.heardFrom(p, sentAt, r.code)
	return r
}

// heardFrom has the first piece's scheduler hear from the last server that was asked, since the data has come from there.
func (h heir) heardFrom(p *piece, sentAt time.Duration, code wire.Code) {
	lacksParent := p.child != nil && code == wire.NoRoute
	h.p.timed, h.p.sentAt, h.p.awaitsCopy = p.timed, sentAt, p.awaitsCopy || p.yielded || lacksParent
}
