package gateway

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/spent"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
)

// job is a client's request whose pieces are under way.
type job struct {
	e       *export
	req     *frontend.Request
	began   time.Time
	timeout time.Duration
	left    atomic.Int32
	failure atomic.Uint32 // a wire.Code
	parts   []buf.Buf
	part    [1]buf.Buf // backs parts, if that is enough
	maps    [][]wire.Extent
	started bool
	trace   *spent.Trace

	// A limited job's work is held until its limits allow it. heldRange is its request's, which may be reused before the job has left its line.
	limited   bool
	held      []work
	heldRange span

	// shreds are the answers to the parts of a read that have left in several pieces.
	mu     sync.Mutex
	shreds []shred

	// The admission's lock guards these. It counts the job as its client's while some bytes are unfinished.
	counted    bool
	unfinished int64
}

// shred is some of the part at a place.
type shred struct {
	place  int
	offset int64
	data   buf.Buf
}

// keep takes a read's data.
func (j *job) keep(p *piece, data buf.Buf) {
	if w := p.turn.Of; p == w.whole {
		j.parts[w.place] = data
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.shreds = append(j.shreds, shred{p.turn.Of.place, p.io.Offset, data})
}

// gather puts the shreds among the parts, in order.
func (j *job) gather() {
	if len(j.shreds) == 0 {
		return
	}
	for place, part := range j.parts {
		if len(part.B) > 0 {
			j.shreds = append(j.shreds, shred{place: place, data: part})
		}
	}
	slices.SortFunc(j.shreds, func(a, b shred) int { return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(a.offset, b.offset)) })
	j.parts = make([]buf.Buf, len(j.shreds))
	for i, s := range j.shreds {
		j.parts[i] = s.data
	}
}

func (j *job) writes() bool { return j.req.Op.Writes() }

// fail keeps the first failure.
func (j *job) fail(code wire.Code) { j.failure.CompareAndSwap(0, uint32(code)) }

// start submits the pieces, whose deadline runs from began.
func (j *job) start(began time.Time) {
	j.started, j.limited = true, j.sender().limited.mustHold(j)
	j.submitAll(began)
	if j.limited {
		j.hold()
	}
}

func (j *job) submitAll(began time.Time) {
	req, layout := j.req, j.e.volume.Layout()
	switch req.Op {
	case frontend.OpStatus: // a prefix is a whole answer, so it asks one group
		inGroup := min(req.Length, layout.GroupSize()-req.Offset%layout.GroupSize())
		extents := slices.Collect(layout.Extents(req.Offset, inGroup))
		j.maps = make([][]wire.Extent, len(extents))
		for i, x := range extents {
			j.submit(i, j.cut(x, 0), began)
		}
	case frontend.OpZero: // it has no data, so one piece can cover many of a unit's runs
		for x := range layout.Extents(req.Offset, req.Length) {
			for x.Length > 0 {
				n := j.submit(0, j.cut(x, 0), began)
				x.Offset, x.Length = x.Offset+n, x.Length-n
			}
		}
	default:
		first := j.locate(0)
		if req.Op == frontend.OpRead {
			j.parts = j.part[:]
			if first.Length < req.Length {
				j.parts = make([]buf.Buf, j.count())
			}
		}
		at := j.submit(0, j.cut(first, 0), began)
		for i := 1; at < req.Length; i++ {
			at += j.submit(i, j.cut(j.locate(at), at), began)
		}
	}
}

// submit puts a piece in line, whose answer goes to this place in parts or maps. It returns the piece's length.
func (j *job) submit(i int, p *piece, began time.Time) int64 {
	length := p.io.Length
	p.givenUp, p.trace = &j.e.ended, j.trace
	j.left.Add(1)
	if j.limited {
		j.held = append(j.held, work{job: j, place: i, whole: p})
	} else {
		j.e.dispatcher.admission.submit(work{job: j, place: i, whole: p}, began)
	}
	return length
}

// locate returns the request from at to the end of its run or of its chunk, whichever limits it.
func (j *job) locate(at int64) cluster.Extent {
	x := j.e.volume.Layout().Locate(j.req.Offset + at)
	x.Length = min(x.Length, j.req.Length-at, cluster.ChunkSize-x.Offset%cluster.ChunkSize)
	return x
}

// count returns how many pieces a read has.
func (j *job) count() (n int) {
	for at := int64(0); at < j.req.Length; n++ {
		at += j.locate(at).Length
	}
	return n
}

// cut returns the longest piece that can start an extent. A write's data begins at this place in the request.
func (j *job) cut(x cluster.Extent, at int64) *piece {
	io, inUnit := wire.IO{Unit: cluster.UnitOf(j.e.volume.ID, x.Unit), Offset: x.Offset, Snapshot: j.e.snapshot}, x.Length
	io.Length = min(inUnit, cluster.ChunkSize-io.Offset%cluster.ChunkSize)
	if w := j.e.writer; w != nil { // reads too, since a journal's replay reads before it writes
		io.Fence, io.Writer.Shared = cluster.Generation(w.fence.Load()), j.e.volume.Shared
	}
	p := sparePiece()
	p.io, p.opened = io, j.e.volume.Swapped+1
	if !j.writes() { // a read is cut as it is submitted
		p.io.Judged, p.client = j.e.judged, j.e.reader
	} else { // see numbering.number
		p.io.Writer.Generation = j.e.joined
	}
	switch j.req.Op {
	case frontend.OpRead:
		p.io.Op = wire.Read
		if w := j.e.writer; w != nil && !w.volume.Shared {
			p.insight.writer = &w.numbers
		}
	case frontend.OpStatus:
		p.io.Op, p.io.Length, p.body = wire.Map, inUnit, j.since(x.Unit)
	case frontend.OpWrite:
		p.io.Op, p.body = wire.Write, j.req.Data.Slice(int(at), int(at+io.Length))
	case frontend.OpZero:
		p.io.Op = wire.Zero
		switch within := io.Offset % cluster.BlockSize; {
		case within != 0 || io.Length < cluster.BlockSize: // part of a block is a write like any other
			p.io.Op, p.io.Length, p.io.Trims = wire.Write, min(io.Length, cluster.BlockSize-within), true
			p.body = buf.Buf{B: make([]byte, p.io.Length)}
		case io.Length == cluster.ChunkSize:
			p.io.Length = inUnit - inUnit%cluster.ChunkSize
		default:
			p.io.Length -= io.Length % cluster.BlockSize
		}
	}
	return p
}

func (j *job) finished(p *piece, code wire.Code, header []byte, body buf.Buf) {
	i := p.turn.Of.place
	switch {
	case code != wire.OK:
	case p.io.Op == wire.Read && int64(len(body.B)) != p.io.Length:
		code = wire.Invalid
	case p.io.Op == wire.Read:
		j.keep(p, body.Retain())
	case p.io.Op == wire.Map:
		var extents []wire.Extent
		if wire.Unmarshal(header, &extents) != nil || len(extents) == 0 {
			code = wire.Invalid
		} else {
			j.maps[i] = slices.Clone(extents[:min(len(extents), maxExtents/len(j.maps))])
		}
	}
	switch onlyShortens := p.io.Op == wire.Map && i > 0; {
	case code == wire.OK:
		j.e.served.Add(1)
	case !onlyShortens:
		j.fail(code)
	}
	j.release()
}

// release answers the client once every piece is finished.
func (j *job) release() {
	if j.left.Add(-1) > 0 {
		return
	}
	if j.writes() {
		j.e.writer.finished(j, wire.Code(j.failure.Load()))
		j.e.writer.unfinished.Add(-1)
		j.e.writes.Add(-1)
		defer j.e.writer.writes.Done()
	} else {
		j.e.reads.Add(-1)
	}
	j.gather()
	op, code := j.req.Op, wire.Code(j.failure.Load())
	if j.e.writer != nil && (code == wire.NotFound || resultOf(code) == frontend.Denied) {
		j.e.writer.turnedAway.Store(true)
	}
	j.e.count(j.req, code, time.Since(j.began))
	if code != wire.OK && j.e.failures != nil && !j.e.ended.Load() {
		j.e.failures.failed(j, code)
	}
	j.traceReply()
	switch {
	case code == wire.OK && op == frontend.OpRead:
		j.req.DoneRead(j.parts...)
	case code == wire.OK && op == frontend.OpStatus:
		j.req.DoneStatus(weave(j.e.volume.Layout(), j.req.Offset, j.req.Length, j.maps))
	case !j.started && resultOf(code) == frontend.Unavailable:
		j.req.Done(frontend.Unsent)
	default:
		j.req.Done(resultOf(code))
	}
	for _, part := range j.parts {
		part.Release()
	}
	j.free()
}

func resultOf(code wire.Code) frontend.Result {
	switch code {
	case wire.OK:
		return frontend.OK
	case wire.NoSpace:
		return frontend.NoSpace
	case wire.Displaced, wire.Denied:
		return frontend.Denied
	case wire.TimedOut, wire.NoRoute, wire.Busy, wire.Fenced, wire.Superseded:
		return frontend.Unavailable
	default:
		return frontend.IOError
	}
}
