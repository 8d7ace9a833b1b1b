package nbd

import (
	"cmp"
	"fmt"
	"sync"

	"causeway/internal/base/buf"
	"causeway/internal/base/spent"
	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/frontend/stream"
)

// maxExtents bounds a block status reply. The client asks again for the rest.
const maxExtents = 8192

// request is a frontend.Request, and its Reply.
type request struct {
	frontend.Request
	conn   *conn
	header proto.Header
	grant  core.Grant
	series *series  // set if this is one piece of the client's request
	joined *request // the next of the writes that share one Request
	trace  *spent.Trace
}

// series joins the pieces of one client request. Its connection's lock guards it.
type series struct {
	unfinished int64 // bytes
	errno      Errno // of the first piece to fail
}

var requests = sync.Pool{New: func() any { return new(request) }}

// Failed implements frontend.Reply.
func (r *request) Failed() bool {
	if r.series == nil {
		return false
	}
	r.conn.mu.Lock()
	defer r.conn.mu.Unlock()
	return r.series.errno != OK
}

// EndOnceSent implements frontend.Traced.
func (r *request) EndOnceSent(trace *spent.Trace) { r.trace = trace }

// Done implements frontend.Reply.
func (r *request) Done(result frontend.Result) { r.answer(errnos[result]) }

func (r *request) answer(errno Errno) {
	if next := r.joined; next != nil {
		defer next.answer(errno)
	}
	var scratch [26]byte
	switch {
	case errno == OK && r.Length > 0 && (r.Op == frontend.OpRead || r.Op == frontend.OpStatus):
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
func (r *request) appendOutcome(b []byte, errno Errno) []byte {
	if errno == OK {
		return r.appendChunk(b, proto.ChunkNone, 0)
	}
	b = order.AppendUint32(r.appendChunk(b, proto.ChunkError, 6), uint32(errno))
	return order.AppendUint16(b, 0) // no message
}

// DoneRead implements frontend.Reply.
func (r *request) DoneRead(parts ...buf.Buf) {
	var length int64
	for _, part := range parts {
		length += int64(len(part.B))
	}
	if r.Op != frontend.OpRead || length != r.Length {
		panic(fmt.Sprintf("nbd: %d bytes answer operation %d of length %d", length, r.Op, r.Length))
	}
	var scratch [28]byte
	if r.conn.structured {
		r.finish(order.AppendUint64(r.appendChunk(scratch[:0], proto.ChunkData, 8+int(length)), r.header.Offset), parts)
	} else {
		r.finish(r.appendSimple(scratch[:0], OK), parts)
	}
}

// DoneStatus implements frontend.Reply.
func (r *request) DoneStatus(extents []frontend.Extent) {
	limit := maxExtents
	if r.header.Flags&proto.FlagReqOne != 0 {
		limit = 1
		r.conn.horizon.learn(frontend.MergeExtents(extents, r.Length, horizonExtents+1))
	}
	merged := frontend.MergeExtents(extents, r.Length, limit)
	if r.Op != frontend.OpStatus || len(merged) == 0 {
		panic(fmt.Sprintf("nbd: %d extents answer operation %d", len(merged), r.Op))
	}
	r.finish(r.appendStatus(nil, merged), nil)
}

func (r *request) appendSimple(b []byte, errno Errno) []byte {
	b = order.AppendUint32(b, proto.MagicSimple)
	b = order.AppendUint32(b, uint32(errno))
	return order.AppendUint64(b, r.header.Cookie)
}

// appendChunk starts the only chunk of a structured reply.
func (r *request) appendChunk(b []byte, kind uint16, length int) []byte {
	return r.appendChunkWith(b, proto.ChunkDone, kind, length)
}

func (r *request) appendChunkWith(b []byte, flags, kind uint16, length int) []byte {
	b = order.AppendUint32(b, proto.MagicChunk)
	b = order.AppendUint16(b, flags)
	b = order.AppendUint16(b, kind)
	b = order.AppendUint64(b, r.header.Cookie)
	return order.AppendUint32(b, uint32(length))
}

// finish queues a reply and recycles the request.
func (r *request) finish(head []byte, body []buf.Buf) {
	c := r.conn
	r.grant.Forgo()
	if r.Op == frontend.OpWrite && r.Length > frontend.BlockSize { // shorter ones meet the limit on requests as soon
		r.grant.Charge = c.Lighten(r.grant.Charge)
	}
	c.Reply(r.grant.Charge, func(out *stream.Batch) {
		if c.early.Load() > 0 && len(head) > 0 {
			head = r.resume(head)
		}
		out.Copy(head)
		out.EndOnceSent(r.trace)
		for _, part := range body {
			out.Add(part)
		}
	})
	r.Data.Release()
	*r = request{}
	requests.Put(r)
}
