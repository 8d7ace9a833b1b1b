package server

import (
	"sync"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// request is a gateway's read or write, on the primary.
type request struct {
	u    *unit
	call *link.Request // nil once answered
	io   wire.IO
	hold hold

	// A write is acknowledged when op is on every required copy.
	op   opNumber
	head cluster.Head

	// A read is answered when its data and its confirmation are both in.
	ticket  ticket
	parts   int
	header  []byte
	session [wire.SessionSize + wire.ReceiptSize]byte // backs header, and the receipt after it
	data    buf.Buf
}

// spareRequests holds reads that were answered without joining any queue.
var spareRequests = sync.Pool{New: func() any { return new(request) }}

func (s *Server) handleIO(call *link.Request) {
	r := spareRequests.Get().(*request)
	*r = request{call: call}
	if code := r.io.Parse(call.Header); code != wire.OK {
		r.answer(code, nil, buf.Buf{})
		return
	}
	u := s.unit(r.io.Unit)
	if u == nil { // one of us is behind, and the managers will soon tell it
		r.answer(wire.Busy, nil, buf.Buf{})
		return
	}
	r.u = u
	u.mu.Lock()
	defer u.unlock()
	if !r.io.Valid(len(call.Body.B), u.rec.Size) {
		r.answer(wire.Invalid, nil, buf.Buf{})
		return
	}
	r.io.Writer.Shared = u.rec.Shared
	u.start(r)
}

func (r *request) answer(code wire.Code, header []byte, body buf.Buf) {
	if r.call != nil {
		if code == wire.OK && r.io.Op.HasReceipt() {
			header = r.u.receipt().Append(append(r.session[:0], header...))
		}
		r.call.Reply(code, header, body)
		r.call = nil
	}
	r.data.Release()
	r.data = buf.Buf{}
}

func (u *unit) start(r *request) {
	u.checkReceipt(r.io.Seen)
	if !u.admit(r) || !u.behindFence(r) || u.answerLacking(r) {
		return
	}
	r.hold = hold{from: roundDown(r.io.Offset), to: roundUp(r.io.Offset + r.io.Length), owner: r}
	switch r.io.Op {
	case wire.Read, wire.ReadBeside, wire.Map:
		u.startRead(r)
	default:
		u.startWrite(r)
	}
}

// admit reports whether the request may go on now. If not, it has been refused
// or parked. A write passes here again at the moment that it is ordered, so a
// stale or fenced gateway never writes, however long its request has waited.
func (u *unit) admit(r *request) bool {
	if r.call == nil {
		return false
	}
	gateway := u.s.member.View().Named(r.call.From.Name)
	switch {
	case gateway == nil, r.io.Joined > u.s.joined: // the second is meant for a later process
		r.answer(wire.Busy, nil, buf.Buf{})
	case gateway.Fenced != 0 || gateway.Removed:
		u.s.counts.fenced.Add(1)
		r.answer(wire.Fenced, nil, buf.Buf{})
	case r.io.Epoch < u.rec.Epoch || u.rec.Primary != u.s.id || u.rec.Lost || u.dropped:
		u.refuse(r)
	case !u.serving():
		u.parked = append(u.parked, r)
		u.watch()
	default:
		return true
	}
	return false
}

// refuse sends the gateway to the newer placement, or tells it to come back.
func (u *unit) refuse(r *request) {
	if r.call != nil && r.io.Epoch < u.rec.Epoch {
		u.s.counts.stale.Add(1)
		r.answer(wire.Stale, wire.Marshal(u.signed), buf.Buf{})
		return
	}
	r.answer(wire.Busy, nil, buf.Buf{})
}

func (u *unit) refuseAll(requests *[]*request) {
	for _, r := range *requests {
		u.refuse(r)
	}
	*requests = nil
}

// shed answers every request of a unit that is stuck, so that they do not fill
// the gateway's link. Writes keep their place in the order, and their ranges.
func (u *unit) shed() {
	u.refuseAll(&u.parked)
	u.parkedFor = 0
	for _, h := range u.ranges.holds {
		if r, ok := h.owner.(*request); ok {
			u.refuse(r)
		}
	}
	for u.reads.len() > 0 {
		u.refuse(u.reads.pop())
	}
}

func (r *request) granted() {
	if r.io.Op.Writes() {
		r.u.continueWrite(r)
	} else {
		r.u.continueRead(r)
	}
}

func roundDown(n int64) int64 { return n &^ (cluster.BlockSize - 1) }
func roundUp(n int64) int64   { return roundDown(n + cluster.BlockSize - 1) }
