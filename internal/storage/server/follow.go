package server

import (
	"cmp"
	"context"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/storage/resync"
	"causeway/internal/storage/store"
	"causeway/internal/transport/link"
)

// following is the session that a copy takes changes from.
type following struct {
	session wire.Session
	primary string
	applied uint64 // the last Index
	// early holds changes that overtook others on another connection.
	early map[uint64][]*link.Request
	ahead resync.Buffer
}

// follows reports whether the caller's session is the open one.
func (u *unit) follows(from cluster.Identity, session wire.Session) bool {
	return u.following != nil && u.following.session == session && u.following.primary == from.Name
}

func (u *unit) stopFollowing() {
	if u.following == nil {
		return
	}
	for _, calls := range u.following.early {
		for _, call := range calls {
			call.Reply(wire.NoSession, nil, buf.Buf{})
		}
	}
	u.following = nil
}

func (s *Server) handleOpen(call *link.Request) {
	var msg wire.Open
	if wire.Unmarshal(call.Header, &msg) != nil {
		call.Reply(wire.Invalid, nil, buf.Buf{})
		return
	}
	code := wire.Busy
	reply := wire.Opened{Joined: s.joined}
	// A process that has been replaced must not hear of records that are meant for its successor.
	if caller := s.member.View().Named(call.From.Name); caller != nil && msg.Session.Joined >= caller.Joined {
		if u := s.unitToOpen(&msg); u != nil {
			u.mu.Lock()
			defer u.unlock()
			if code = u.open(call, caller.ID, &msg, &reply); code == wire.OK {
				return
			}
		}
	}
	call.Reply(code, wire.Marshal(&reply), buf.Buf{})
}

// unitToOpen adopts the caller's record, if it is news and the log signed it, and returns the unit or nil.
func (s *Server) unitToOpen(msg *wire.Open) *unit {
	var known cluster.Epoch
	if u := s.unit(msg.Session.Unit); u != nil {
		u.mu.Lock()
		known = u.rec.Epoch
		u.unlock()
	}
	if rec, ok := s.member.FromPartner(msg.Record, msg.Session.Unit, known); ok {
		s.adopt(rec, msg.Record)
	}
	return s.unit(msg.Session.Unit)
}

// open accepts a session. If it returns OK, it will answer the call.
//
// Only the log's record says who is primary, and whether this copy may be
// overwritten. The caller's word counts for neither.
func (u *unit) open(call *link.Request, caller cluster.NodeID, msg *wire.Open, reply *wire.Opened) wire.Code {
	switch {
	case u.rec.Epoch > msg.Epoch:
		reply.Record = u.signed
		return wire.Stale
	case u.rec.Epoch < msg.Epoch:
		return wire.Busy // until the managers tell this server
	case caller != u.rec.Primary || caller == u.s.id || u.rec.Lost || !u.rec.Holds(u.s.id):
		return wire.Denied
	}
	age := cmp.Or(cmp.Compare(msg.Epoch, u.openedIn), msg.Session.Compare(u.openedAs))
	if age < 0 || u.dropped || u.rec.AsideOn(u.s.id) != nil {
		return wire.NoSession
	}
	op := store.Op{Kind: store.Barrier}
	if age > 0 {
		u.stopLeading()
		u.stopFollowing()
		u.openedIn, u.openedAs = msg.Epoch, msg.Session
		current := u.rec.Current(u.s.id)
		if !current {
			// Until it is sealed this copy is a mixture, and must lose every comparison.
			op = store.Op{Kind: store.SetState, Writers: &writers.Table{}}
			u.writers, u.trusted = writers.Table{}, false
		}
		if !current || u.compare(msg.Head, msg.Trusted) {
			u.following = &following{session: msg.Session, primary: call.From.Name, early: map[uint64][]*link.Request{}}
		}
	}
	reply.Head, reply.Trusted = u.head, u.trusted
	code := u.submit(op, func() {
		reply.Lacks = u.s.store.Shortfall(u.id).Blocks > 0
		call.Reply(wire.OK, wire.Marshal(reply), buf.Buf{})
		u.step()
	})
	if code != wire.OK {
		u.stopFollowing()
	}
	return code
}

func (s *Server) handleApply(call *link.Request) {
	var msg wire.Apply
	if code := msg.Parse(call.Header); code != wire.OK {
		call.Reply(code, nil, buf.Buf{})
		return
	}
	u := s.unit(msg.Session.Unit)
	if u == nil {
		call.Reply(wire.NoSession, nil, buf.Buf{})
		return
	}
	u.mu.Lock()
	defer u.unlock()
	if !u.follows(call.From, msg.Session) {
		call.Reply(wire.NoSession, nil, buf.Buf{})
		return
	}
	f := u.following
	if msg.Op == wire.ApplyAhead {
		if f.ahead.Add(msg.Detail, call.Body) {
			call.Reply(wire.OK, s.pacer.Arrival(), buf.Buf{})
		} else {
			call.Reply(wire.Invalid, nil, buf.Buf{})
		}
		return
	}
	if msg.Index > f.applied+1 {
		f.early[msg.Index] = append(f.early[msg.Index], call)
		return
	}
	u.applyChange(call, &msg)
	for len(f.early[f.applied+1]) > 0 && u.following == f {
		calls := f.early[f.applied+1]
		delete(f.early, f.applied+1)
		for _, call := range calls {
			_ = msg.Parse(call.Header) // it parsed on arrival
			u.applyChange(call, &msg)
		}
	}
}

// applyChange takes the session's next change, or answers one that was re-sent.
func (u *unit) applyChange(call *link.Request, msg *wire.Apply) {
	f := u.following
	if f == nil {
		call.Reply(wire.NoSession, nil, buf.Buf{})
		return
	}
	op, code := store.Op{Kind: store.Barrier}, wire.OK
	fresh := msg.Index > f.applied
	if fresh {
		op, code = u.storeOp(msg, call.Body)
		defer op.Data.Release()
	}
	var table writers.Table
	if op.Writers != nil {
		table = op.Writers.Clone()
	}
	if code == wire.OK {
		code = u.submit(op, func() { call.Reply(wire.OK, []byte{u.s.flags()}, buf.Buf{}) })
	}
	if code != wire.OK {
		call.Reply(code, nil, buf.Buf{})
		u.stopFollowing()
		// The primary has a write that cannot land here, and nobody has seen it.
		// Keeping this copy takes it back, and gives the client its ENOSPC.
		u.differs = code == wire.NoSpace
		u.step()
		return
	}
	if fresh {
		f.applied++
	}
	if op.Kind == store.SetState {
		u.writers, u.trusted = table, u.trusted || msg.Op == wire.ApplySeal
	}
}

// storeOp turns a change into an op, which holds its own reference to its Data.
func (u *unit) storeOp(msg *wire.Apply, body buf.Buf) (store.Op, wire.Code) {
	op := store.Op{
		Offset: msg.Offset, Length: msg.Length,
		Version: store.Version(msg.Version), Head: msg.Head, Writer: msg.Writer,
	}
	switch msg.Op {
	case wire.ApplyWrite:
		op.Kind, op.Data = store.Write, body.Retain()
	case wire.ApplyRepair:
		op.Kind, op.Data = store.Repair, body.Retain()
		u.s.counts.repaired.Add(uint64(len(body.B) / cluster.BlockSize))
	case wire.ApplyZero:
		op.Kind = store.Zero
	case wire.ApplySeal:
		op.Kind, op.Writers = store.SetState, &writers.Table{}
		if wire.Unmarshal(msg.Detail, op.Writers) != nil || !op.Writers.Valid() {
			return store.Op{}, wire.Invalid
		}
	case wire.ApplyFence:
		var fence cluster.Fence
		if wire.Unmarshal(msg.Detail, &fence) != nil || len(fence.Spared) > writers.MaxShared {
			return store.Op{}, wire.Invalid
		}
		op.Kind, op.Writers = store.SetState, new(u.writers.Behind(&fence))
	case wire.ApplyChunk:
		var c *wire.Chunk
		if c, op.Data = u.following.ahead.Complete(msg.Detail, body); c == nil {
			return op, wire.Invalid
		}
		if !store.Mask(c.Blocks).Empty() && u.rec.Target == u.s.id && u.s.store.Usage().Full {
			return op, wire.NoSpace // the margin is for the units that live here
		}
		op.Kind = store.SetChunk
		op.Blocks, op.Bad, op.Patch, op.Changed = c.Blocks, c.Bad, c.Patch, c.Changed
		u.markMissing(&op, c, msg.Head)
	default:
		return op, wire.Invalid
	}
	return op, wire.OK
}

func (s *Server) answerClose(_ context.Context, from cluster.Identity, msg wire.Close) (struct{}, wire.Code) {
	if u := s.unit(msg.Session.Unit); u != nil {
		u.mu.Lock()
		defer u.unlock()
		if u.follows(from, msg.Session) {
			u.stopFollowing()
			u.adoptFromPartner(msg.Record)
		}
	}
	return struct{}{}, wire.OK
}
