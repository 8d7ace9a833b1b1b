package server

import (
	"context"
	"errors"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/deputylog"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/fair"
	"causeway/internal/transport/link"
)

// This file has both ends of the calls to a deputy, but for the asking for pages: see deputy_line.go.

// noteReliefWait is how long the record of a relief may wait for space, before the asker is told to come back.
const noteReliefWait = 5 * time.Second

// adoptFromCaller takes the record in a call to a deputy. It returns the caller, or nil if a later process has joined in its name.
func (s *Server) adoptFromCaller(call *link.Request, joined cluster.Epoch, id cluster.UnitID, signed *wire.Signed) *cluster.Node {
	caller := s.member.View().Named(call.From.Name)
	if caller == nil || joined < caller.Joined {
		return nil
	}
	var known cluster.Epoch
	s.deputies.with(id, func(d *deputy) { known = d.epoch })
	if rec := s.fromPartner(signed, id, known); rec != nil {
		s.adopt(rec)
	}
	return caller
}

func (s *Server) handleOpenLog(call *link.Request) {
	var msg wire.OpenLog
	if wire.Unmarshal(call.Header, &msg) != nil {
		call.Reply(wire.Invalid, nil, buf.Buf{})
		return
	}
	caller := s.adoptFromCaller(call, msg.Session.Joined, msg.Session.Unit, msg.Record)
	applied := s.deputies.appliedEpoch()
	answered := caller != nil && s.deputies.with(msg.Session.Unit, func(d *deputy) {
		reply, code := d.rules.Open(caller.ID, &msg)
		reply.NeverReverted = s.neverPutBack
		switch code {
		case wire.OK:
			d.log.Sync(func(durable bool) { call.Reply(codeOfSync(durable), wire.Marshal(&reply), buf.Buf{}) })
		case wire.Denied, wire.NoSpace:
			call.Reply(code, wire.Marshal(&wire.LogOpened{Unrelieved: s.unrelieved(d.log, applied)}), buf.Buf{})
		default:
			call.Reply(code, wire.Marshal(&reply), buf.Buf{})
		}
	})
	if !answered {
		call.Reply(wire.Busy, nil, buf.Buf{})
	}
}

func codeOfSync(durable bool) wire.Code {
	if durable {
		return wire.OK
	}
	return wire.NoSpace
}

// unrelieved returns wire.LogOpened.Unrelieved. A disk that lacks the log may lack the record of a relief too.
func (s *Server) unrelieved(log *deputylog.Log, applied cluster.Epoch) cluster.Epoch {
	if _, begun := log.End(); !begun || s.deputies.files.MayHaveRelieved(log.Name()) {
		return 0
	}
	return applied
}

func (s *Server) handleLog(call *link.Request) {
	var change wire.Apply
	code := change.Parse(call.Header)
	if code != wire.OK {
		call.Reply(code, nil, buf.Buf{})
		return
	}
	s.adviser.arrive(call, fair.Demand{Need: change.Need})
	s.clientLoad.note(call.Arrived)
	s.noteSize(int64(len(call.Body.B)))
	code = wire.NoSession
	s.deputies.with(change.Session.Unit, func(d *deputy) {
		if code = d.rules.Apply(call.From.Name, &change, call.Body.B); code == wire.OK {
			s.counts.deputyBytes.Add(uint64(len(call.Body.B)))
			d.log.Sync(func(durable bool) { s.acknowledge(call, codeOfSync(durable)) })
		}
	})
	if code != wire.OK {
		s.acknowledge(call, code)
	}
}

// deputyFollows reports whether the caller's session with this deputy is open at this moment.
func (s *Server) deputyFollows(from string, session wire.Session) (follows bool) {
	s.deputies.with(session.Unit, func(d *deputy) { follows = d.rules.Follows(from, session) })
	return follows
}

func (s *Server) handleTakeLog(call *link.Request) {
	var q wire.TakeLog
	if wire.Unmarshal(call.Header, &q) != nil {
		call.Reply(wire.Invalid, nil, buf.Buf{})
		return
	}
	code := wire.Busy
	switch caller := s.adoptFromCaller(call, q.Joined, q.Unit, q.Record); {
	case caller == nil:
	case q.Closed:
		s.giveClosedLog(call, caller.ID, &q)
		return
	case q.Meeting != nil:
		if u := s.unit(q.Unit); u != nil {
			call.Expect(max(replica.LogPage, cluster.ChunkSize))
			u.do(func(r *replica.Replica) { r.GiveTail(time.Now(), caller.ID, &q, call) })
			return
		}
	default:
		s.deputies.with(q.Unit, func(d *deputy) {
			if code = d.rules.Give(caller.ID, &q); code == wire.OK {
				call.Expect(max(replica.LogPage, cluster.ChunkSize))
				d.log.Sync(func(bool) { s.spawn(func() { s.giveLog(call, &q, d.log) }) }) // what is not durable by then never was acknowledged
			}
		})
	}
	if code != wire.OK {
		call.Reply(code, nil, buf.Buf{})
	}
}

// giveClosedLog answers the stale copy of a record that names this server as the former deputy.
func (s *Server) giveClosedLog(call *link.Request, caller cluster.NodeID, q *wire.TakeLog) {
	rec := s.fromPartner(q.Record, q.Unit, 0)
	if rec == nil || rec.FormerDeputy == nil || rec.FormerDeputy.Server != s.id || rec.Secondary != caller || q.Shut {
		call.Reply(wire.Denied, nil, buf.Buf{})
		return
	}
	switch log, isKnown := s.deputies.closedLog(deputylog.Name{Unit: q.Unit, Named: rec.FormerDeputy.Named}); {
	case log != nil:
		call.Expect(max(replica.LogPage, cluster.ChunkSize))
		s.spawn(func() { s.giveLog(call, q, log) })
	case isKnown:
		call.Reply(wire.NotFound, nil, buf.Buf{})
	default:
		call.Reply(wire.Busy, nil, buf.Buf{})
	}
}

// closedLog returns nil if there is none of that name. isKnown is false while this server has yet to hear of that term.
func (ds *deputies) closedLog(name deputylog.Name) (log *deputylog.Log, isKnown bool) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if c := ds.closed[name]; c != nil {
		return c.Log, true
	}
	return nil, name.Named <= ds.applied
}

// giveLog ends a page before a damaged entry. So the copy takes all that can be had, and then finds that it gains no more.
func (s *Server) giveLog(call *link.Request, q *wire.TakeLog, log *deputylog.Log) {
	if log.InDoubt() && s.member.View().Level < cluster.ClosedLogsLevel { // the copy might take it for a whole log
		call.Reply(wire.OK, wire.Marshal(&wire.LogPage{Joined: s.joined}), buf.Buf{})
		return
	}
	changes, end, err := log.Read(q.After, replica.LogPage)
	if err != nil {
		s.log.Warn("cannot read a deputy's log", "unit", q.Unit, "error", err)
	}
	if err != nil && len(changes) == 0 && !errors.Is(err, deputylog.ErrDamaged) || q.Shut && !s.noteRelief(log) {
		call.Reply(wire.NotFound, nil, buf.Buf{})
		return
	}
	call.Reply(wire.OK, wire.Marshal(&wire.LogPage{End: end, Joined: s.joined, InDoubt: log.InDoubt()}), buf.Buf{B: changes})
}

// noteRelief puts a relief on record, and reports whether it may be given. On a full disk that takes from the store's reserve.
//
// With no record, a later process would tell the primary that there was no relief, and so let it go on after a gap in the managers' log.
// So a disk that takes no write gives a relief only once an operator has given the primary up. Accepting the copy would risk the same.
func (s *Server) noteRelief(log *deputylog.Log) (mayRelieve bool) {
	ctx, cancel := context.WithTimeout(s.ctx, noteReliefWait)
	defer cancel()
	err := s.store.Reserved(ctx, func() error { return s.deputies.files.NoteRelief(ctx, log.Name()) })
	if err == nil {
		return true
	}
	s.deputies.with(log.Name().Unit, func(d *deputy) { mayRelieve = d.log == log && d.rules.PrimaryIsGivenUp() })
	if !mayRelieve {
		s.log.Warn("cannot record a relief, so it waits for `causeway node disk-lost` of the primary", "unit", log.Name().Unit, "error", err)
	}
	return mayRelieve
}

// openLog carries out a replica.OpenLog. The unit is locked.
func (u *unit) openLog(open replica.OpenLog) {
	st := u.addStream(open.To, open.Msg.Session)
	st.kind = wire.KindLog
	u.openInLine(st, opening{wire.KindOpenLog, &open.Msg, st.logOpened})
}

func (st *stream) logOpened(r *replica.Replica, code wire.Code, header []byte) {
	var reply wire.LogOpened
	if len(header) > 0 && wire.Unmarshal(header, &reply) != nil {
		code = wire.Invalid
	}
	if code == wire.NoSpace {
		st.peer.standIn.noteFull()
	}
	newer := st.noteOpened(code, reply.NeverReverted, reply.Record)
	r.LogOpened(time.Now(), st.session, code, &reply, newer)
}
