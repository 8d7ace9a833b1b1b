package nbd

import (
	"cmp"
	"fmt"
	"sync"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/frontend/nbd/proto"
)

// maxExtents bounds a block status reply. The client asks again for the rest.
const maxExtents = 8192

// Request is a command that lies within its export, is allowed there, and has
// a positive Length. It is finished by exactly one call of Done, DoneRead or
// DoneStatus, from any goroutine. Those calls never block and never call the
// Export. The Request is reused after them, so it must not be touched again.
type Request struct {
	Op             Op
	Offset, Length int64
	Data           buf.Buf // a write's bytes, borrowed until the request is finished

	conn   *conn
	header proto.Header
	charge charge
	series *series // set if this is one piece of the client's request
}

// series joins the pieces of one client request. Its connection's lock guards it.
type series struct {
	unfinished int64 // bytes
	errno      Errno // of the first piece to fail
}

var requests = sync.Pool{New: func() any { return new(Request) }}

// Failed reports whether an earlier piece of the client's request has failed, so that this one need not be done.
func (r *Request) Failed() bool {
	if r.series == nil {
		return false
	}
	r.conn.mu.Lock()
	defer r.conn.mu.Unlock()
	return r.series.errno != OK
}

// Done fails any request, or finishes a write or a zeroing.
func (r *Request) Done(errno Errno) {
	var scratch [26]byte
	switch {
	case errno == OK && r.Length > 0 && (r.Op == OpRead || r.Op == OpStatus):
		panic("nbd: a successful read or status needs DoneRead or DoneStatus")
	case r.series != nil:
		r.conn.mu.Lock()
		r.series.unfinished -= r.Length
		r.series.errno = cmp.Or(r.series.errno, errno)
		whole := *r.series
		r.conn.mu.Unlock()
		if whole.unfinished > 0 {
			r.finish(nil, nil)
		} else {
			r.finish(r.appendSimple(scratch[:0], whole.errno), nil)
		}
	case !r.conn.structured, errno == OK && r.header.Command != proto.CmdRead:
		r.finish(r.appendSimple(scratch[:0], errno), nil)
	default:
		r.finish(r.appendOutcome(scratch[:0], errno), nil)
	}
}

// appendOutcome makes a structured reply with no data.
func (r *Request) appendOutcome(b []byte, errno Errno) []byte {
	if errno == OK {
		return r.appendChunk(b, proto.ChunkNone, 0)
	}
	b = order.AppendUint32(r.appendChunk(b, proto.ChunkError, 6), uint32(errno))
	return order.AppendUint16(b, 0) // no message
}

// DoneRead finishes a read with parts that add up to its Length. It copies or
// retains them, so their bytes must not change while any reference is left.
func (r *Request) DoneRead(parts ...buf.Buf) {
	var length int64
	for _, part := range parts {
		length += int64(len(part.B))
	}
	if r.Op != OpRead || length != r.Length {
		panic(fmt.Sprintf("nbd: %d bytes answer operation %d of length %d", length, r.Op, r.Length))
	}
	var scratch [28]byte
	if r.conn.structured {
		r.finish(order.AppendUint64(r.appendChunk(scratch[:0], proto.ChunkData, 8+int(length)), r.header.Offset), parts)
	} else {
		r.finish(r.appendSimple(scratch[:0], OK), parts)
	}
}

// DoneStatus finishes a status request with extents that start at its Offset.
// They must cover at least one byte, and need not end where the request does.
func (r *Request) DoneStatus(extents []Extent) {
	limit := maxExtents
	if r.header.Flags&proto.FlagReqOne != 0 {
		limit = 1
	}
	merged := mergeExtents(extents, r.Length, limit)
	if r.Op != OpStatus || len(merged) == 0 {
		panic(fmt.Sprintf("nbd: %d extents answer operation %d", len(merged), r.Op))
	}
	b := order.AppendUint32(r.appendChunk(nil, proto.ChunkBlockStatus, 4+8*len(merged)), allocationID)
	for _, e := range merged {
		var state uint32
		if e.Hole {
			state = proto.StateHole | proto.StateZero
		}
		b = order.AppendUint32(order.AppendUint32(b, uint32(e.Length)), state)
	}
	r.finish(b, nil)
}

// mergeExtents joins like neighbours, and stops after length bytes or limit extents.
func mergeExtents(extents []Extent, length int64, limit int) []Extent {
	var merged []Extent
	for _, e := range extents {
		e.Length = min(e.Length, length)
		length -= e.Length
		switch last := len(merged) - 1; {
		case e.Length == 0:
		case last >= 0 && merged[last].Hole == e.Hole:
			merged[last].Length += e.Length
		case len(merged) == limit:
			return merged
		default:
			merged = append(merged, e)
		}
	}
	return merged
}

func (r *Request) appendSimple(b []byte, errno Errno) []byte {
	b = order.AppendUint32(b, proto.MagicSimple)
	b = order.AppendUint32(b, uint32(errno))
	return order.AppendUint64(b, r.header.Cookie)
}

// appendChunk starts the only chunk of a structured reply.
func (r *Request) appendChunk(b []byte, kind uint16, length int) []byte {
	b = order.AppendUint32(b, proto.MagicChunk)
	b = order.AppendUint16(b, proto.ChunkDone)
	b = order.AppendUint16(b, kind)
	b = order.AppendUint64(b, r.header.Cookie)
	return order.AppendUint32(b, uint32(length))
}

// finish queues a reply and recycles the request.
func (r *Request) finish(head []byte, body []buf.Buf) {
	c := r.conn
	c.mu.Lock()
	if c.out == nil {
		c.memory.give(r.charge)
	} else {
		if c.early > 0 && len(head) > 0 {
			head = r.resume(head)
		}
		c.out.Copy(head)
		for _, part := range body {
			c.out.Add(part)
		}
		if c.finished.requests == 0 {
			wait.Signal(c.replied)
		}
		c.finished = c.finished.plus(r.charge)
	}
	c.mu.Unlock()
	r.Data.Release()
	*r = Request{}
	requests.Put(r)
}
