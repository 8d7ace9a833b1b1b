package gateway

import (
	"time"

	"causeway/internal/archive/coder"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// To a client, an attach and a clone, an archive is a snapshot of its volume. So its pieces are cut, limited, admitted and
// forwarded like any others. The gateway that would route one hands it to package coder instead, and asks no unit.

// archives serves those pieces. An attach has none.
type archives struct {
	*coder.Coder
	g *Gateway
}

// takes serves a piece, if it is an archive's. The dispatcher's lock is held.
func (a *archives) takes(p *piece) bool {
	if _, is := p.io.Snapshot.Archive(); a == nil || !is || p.handedOver {
		return false
	}
	go archivePiece{a, p}.serve(a.g.routes.handingOver())
	return true
}

// archivePiece is one piece's work. It implements coder.Client.
type archivePiece struct {
	*archives
	p *piece
}

func (a archivePiece) serve(fenced bool) {
	p, d := a.p, a.g.dispatcher
	d.admission.stamp(p, d.admission.time())
	r := reply{code: wire.Fenced}
	if !fenced {
		r = a.serveHere()
	}
	for r.code == wire.Fenced && p.source != forwarder {
		if r = a.handOver(); r.code != wire.Stale {
			break
		}
		if r = a.serveHere(); r.code == wire.Fenced && (!wait.Sleep(a.g.pipeline.ctx, timing.Tick) || time.Now().After(p.deadline)) {
			r.code = wire.TimedOut
		}
	}
	if r.code == wire.NotFound && p.forwarded() { // it is deleted, or this gateway is behind
		r.code = wire.NoRoute
	}
	p.done(r.code, r.header, r.body)
	r.body.Release()
}

// handOver has another gateway serve the piece. The code is Stale once this one is no longer fenced.
func (a archivePiece) handOver() reply {
	d := a.g.dispatcher
	h := heir{d: d, p: a.p}
	other := h.repeat()
	other.handedOver, other.withoutParent, other.opened = true, true, 0
	return h.call(other)
}

func (a archivePiece) serveHere() reply {
	io := &a.p.io
	v := a.g.volume(io.Unit.Volume())
	switch {
	case v == nil:
		return reply{code: wire.NotFound}
	case !io.Valid(len(a.p.body.B), v.UnitSize):
		return reply{code: wire.Invalid}
	case io.Op == wire.Read:
		return a.read(a.request(v))
	case io.Op == wire.Map && len(a.p.body.B) == 0:
		return a.mapHoles(v)
	}
	return reply{code: wire.Invalid}
}

func (a archivePiece) request(v *cluster.Volume) *coder.Read {
	p := a.p
	archive, _ := p.io.Snapshot.Archive()
	return &coder.Read{
		Volume: v.ID, Archive: archive, Offset: v.Layout().VolumeOffset(p.io.Unit.Index(), p.io.Offset), Length: p.io.Length,
		Judged: p.io.Judged, Demand: p.io.Demand, Deadline: p.deadline, GivenUp: p.givenUp, PassedOn: p.passedOn, Client: a,
	}
}

func (a archivePiece) read(q *coder.Read) reply {
	p, d := a.p, a.g.dispatcher
	answer := a.Read(a.g.pipeline.ctx, q)
	switch {
	case answer.Code == wire.Fenced:
		d.mu.Lock()
		a.g.routes.answered(p, wire.Fenced, nil)
		d.mu.Unlock()
	case answer.Timed.Route.Primary != 0:
		p.timed, p.sentAt = answer.Timed, d.admission.clock(answer.SentAt)
	}
	return reply{code: answer.Code, body: answer.Data}
}

// mapHoles goes by whole chunks of the volume.
func (a archivePiece) mapHoles(v *cluster.Volume) reply {
	io, layout := &a.p.io, v.Layout()
	archive, _ := io.Snapshot.Archive()
	isHole, end, code := a.Holes(a.g.pipeline.ctx, v.ID, archive, layout.VolumeOffset(io.Unit.Index(), io.Offset))
	if code != wire.OK {
		return reply{code: code}
	}
	switch code = a.admitMap(v); code {
	case wire.OK:
	case wire.TimedOut, wire.Corrupt: // no server has judged the client, so it learns nothing
		isHole = func(int64) bool { return false }
	default:
		return reply{code: code}
	}
	var extents []wire.Extent
	for at := io.Offset; at < io.Offset+io.Length && len(extents) < wire.MapExtents; {
		offset := layout.VolumeOffset(io.Unit.Index(), at)
		if offset >= end {
			break
		}
		length := min(io.Offset+io.Length-at, layout.Locate(offset).Length, cluster.ChunkSize-offset%cluster.ChunkSize)
		extents, at = wire.AppendExtent(extents, wire.Extent{Length: length, Hole: isHole(offset)}), at+length
	}
	return reply{header: wire.Marshal(extents)}
}

// admitMap reads one byte for the client. The servers judge only reads, and this gateway may have missed that the client is shut out.
func (a archivePiece) admitMap(v *cluster.Volume) wire.Code {
	if a.p.io.Judged.Epoch == 0 { // it is no client's
		return wire.OK
	}
	q := a.request(v)
	q.Length, q.PassedOn, q.Client = 1, link.Onward{}, impatient{a}
	r := a.read(q)
	r.body.Release()
	return r.code
}

// impatient is a coder.Client that does not wait for shards which are out of reach.
type impatient struct{ archivePiece }

func (impatient) Stalled() wire.Code { return wire.TimedOut }

// Rejudge implements coder.Client.
func (a archivePiece) Rejudge(header []byte) (wire.Judged, wire.Code) {
	if a.p.client == nil { // the gateway that handed it over judges it
		return wire.Judged{}, wire.Rejudge
	}
	code := a.p.rejudge(header)
	return a.p.io.Judged, code
}

// Stalled implements coder.Client. The piece gives up its room, since its client's others may have shards that answer.
func (a archivePiece) Stalled() wire.Code {
	p, d := a.p, a.g.dispatcher
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case p.child == nil && p.source == forwarder: // another gateway may reach more
		return wire.NoRoute
	case p.child == nil:
		d.admission.release(p)
	case !p.yielded && d.yield(p, time.Now()):
		return wire.Busy
	}
	return wire.OK
}
