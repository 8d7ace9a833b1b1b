package server

import (
	"context"
	"time"

	"github.com/fxamacker/cbor/v2"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/fair"
	"causeway/internal/transport/link"
)

// arrivingOpen leaves the records encoded. They are most of the message, and seldom news.
type arrivingOpen struct {
	wire.Open
	Record cbor.RawMessage
}

// earlyOpens holds the Opens that come while a server starts. Its partners hear of the new process before it has its
// records, and if they were told Busy, each of their units would ask fifty times a second.
type earlyOpens struct {
	released chan struct{}
	// handle takes them then. It refuses them unless the server has started.
	handle func(*link.Request)
}

func holdOpens(l *link.Node) *earlyOpens {
	e := &earlyOpens{make(chan struct{}), func(call *link.Request) { call.Reply(wire.Busy, nil, buf.Buf{}) }}
	l.Handle(wire.KindOpen, func(call *link.Request) {
		go func() {
			<-e.released
			e.handle(call)
		}()
	})
	return e
}

func (e *earlyOpens) release() { close(e.released) }

func (s *Server) handleOpen(call *link.Request) {
	var msg arrivingOpen
	if wire.Unmarshal(call.Header, &msg) != nil {
		call.Reply(wire.Invalid, nil, buf.Buf{})
		return
	}
	// A process that has been replaced must not hear of records that are meant for its successor.
	if caller := s.member.View().Named(call.From.Name); caller != nil && msg.Session.Joined >= caller.Joined {
		if u := s.unitToOpen(&msg); u != nil {
			u.do(func(r *replica.Replica) { r.Open(caller, &msg.Open, call) })
			s.damaged.noteSession()
			return
		}
	}
	call.Reply(wire.Busy, wire.Marshal(&wire.Opened{Joined: s.joined}), buf.Buf{})
}

// unitToOpen adopts the caller's record, if it is news and the log signed it, and returns the unit or nil.
func (s *Server) unitToOpen(msg *arrivingOpen) *unit {
	var known cluster.Epoch
	if u := s.unit(msg.Session.Unit); u != nil {
		known = u.record().Epoch
	}
	var signed *wire.Signed
	if msg.Epoch > known && wire.Unmarshal(msg.Record, &signed) != nil {
		return nil
	}
	if rec := s.fromPartner(signed, msg.Session.Unit, known); rec != nil {
		s.adopt(rec)
	}
	return s.unit(msg.Session.Unit)
}

func (s *Server) handleApply(call *link.Request) {
	change := replica.Change{From: call.From.Name, Data: call.Body, Call: call}
	if code := change.Parse(call.Header); code != wire.OK {
		call.Reply(code, nil, buf.Buf{})
		return
	}
	s.adviser.arrive(call, fair.Demand{Need: change.Need})
	if change.Writer.Generation != 0 { // a learner's writes have no stamp
		s.clientLoad.note(call.Arrived)
	}
	s.noteSize(int64(len(call.Body.B)))
	u := s.unit(change.Session.Unit)
	if u == nil {
		call.Reply(wire.NoSession, nil, buf.Buf{})
		return
	}
	u.mu.Lock()
	defer u.unlock()
	if change.Writer.Generation != 0 {
		u.usedAt = call.Arrived
	}
	if (change.Op == wire.ApplyAhead || change.Op == wire.ApplyChunk) && u.replica.Follows(change.From, change.Session) {
		u.assemble(call, &change)
	} else {
		u.replica.Apply(&change)
	}
}

func (s *Server) acknowledge(call *link.Request, code wire.Code) {
	space, timed := [wire.AckSize + 1]byte{s.flags()}, s.adviser.answer(call)
	reply := timed.Append(space[:1])
	if s.asksToFreeTails() {
		reply = append(reply, wire.AckFreeTails)
	}
	call.Reply(code, reply, buf.Buf{})
}

// assemble collects the pieces of a chunk, and gives the replica the whole.
func (u *unit) assemble(call *link.Request, change *replica.Change) {
	switch {
	case change.Op == wire.ApplyChunk:
		change.Chunk, change.Data = u.ahead.Complete(change.Detail, call.Body)
		if spoilt := u.replica.Spoils(change); !spoilt.Empty() {
			held := *change
			u.s.spawn(func() { u.applyKeeping(held, spoilt, call) })
			return
		}
		defer change.Data.Release()
		u.replica.Apply(change)
	case u.ahead.Add(change.Detail, call.Body):
		call.Reply(wire.OK, u.s.pacer.Arrival(len(call.Body.B)), buf.Buf{})
	default:
		call.Reply(wire.Invalid, nil, buf.Buf{})
	}
}

func (s *Server) answerClose(_ context.Context, from cluster.Identity, msg wire.Close) (struct{}, wire.Code) {
	code := wire.NoSession
	s.withUnit(msg.Session.Unit, func(r *replica.Replica) {
		if r.InSession(from.Name, msg.Session) {
			code = wire.OK
			r.HandedOver(time.Now(), msg.Session, s.fromPartner(msg.Record, msg.Session.Unit, r.Record().Epoch))
		}
	})
	return struct{}{}, code
}

func (u *unit) handOver(out replica.HandOver) {
	u.s.partner(out.To).main.Call(wire.KindClose, wire.Marshal(out.Msg), buf.Buf{}, func(code wire.Code, _ []byte, _ buf.Buf) {
		if code == wire.NoSession {
			u.do(func(r *replica.Replica) { r.HandedOver(time.Now(), out.Msg.Session, nil) })
		}
	})
}
