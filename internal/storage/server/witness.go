package server

import (
	"slices"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/transport/link"
)

// This file says what waits until most managers have heard from the server. member/witnesses.go has the argument.

// unwitnessed is a unit's answers that wait. The unit's lock guards it.
type unwitnessed struct {
	writes []*request
	acks   int
}

// untilWitnessed is member.Witnesses.Defer, unless the server's settings waive that.
func (s *Server) untilWitnessed(patience member.Patience, floor wire.Floor, done func()) (deferred bool) {
	return !s.neverPutBack && s.witnesses.Defer(patience, floor, done)
}

// answerOnceWitnessed holds back a write, a read that shows such a write, and an only copy's read, which no partner confirms.
func (u *unit) answerOnceWitnessed(q *request) {
	held, writes, alone := &u.unwitnessed, q.IO.Op.Writes(), u.replica.Record().Alone()
	mustWait := q.Code == wire.OK && (writes || alone || slices.ContainsFunc(held.writes, q.overlaps))
	if !mustWait {
		u.s.answer(u, q)
		return
	}
	patience, floor := member.Briefly, wire.Floor{}
	if alone {
		patience = member.Patiently
	}
	if writes {
		floor = wire.Floor{Unit: u.id, Epoch: q.Receipt.Head.Epoch, Seq: q.Receipt.Head.Seq}
	}
	deferred := u.s.untilWitnessed(patience, floor, func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		if at := slices.Index(held.writes, q); at >= 0 {
			held.writes = slices.Delete(held.writes, at, at+1)
		}
		u.s.answer(u, q)
	})
	switch {
	case !deferred:
		u.s.answer(u, q)
	case writes:
		held.writes = append(held.writes, q)
	}
}

func (q *request) overlaps(other *request) bool {
	from, to := q.Range()
	otherFrom, otherTo := other.Range()
	return from < otherTo && otherFrom < to
}

// acknowledgeOnceWitnessed holds back a follower's answer to a change that moves its head.
// An answer covers all the changes before it, so the others wait too while one is held.
func (u *unit) acknowledgeOnceWitnessed(call *link.Request, code wire.Code) {
	held := &u.unwitnessed
	mustWait := code == wire.OK && (held.acks > 0 || movesHead(call))
	deferred := mustWait && u.s.untilWitnessed(member.Briefly, wire.Floor{}, func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		held.acks--
		u.s.acknowledge(call, code)
	})
	if deferred {
		held.acks++
	} else {
		u.s.acknowledge(call, code)
	}
}

func movesHead(apply *link.Request) bool {
	var change wire.Apply
	return change.Parse(apply.Header) == wire.OK && change.Head != cluster.Head{}
}

// awaitWitnesses comes before a request to the log. Only the leader hears that, and it may be the one manager that missed a count.
func (s *Server) awaitWitnesses() {
	witnessed := make(chan struct{})
	if s.untilWitnessed(member.Patiently, wire.Floor{}, func() { close(witnessed) }) {
		wait.Happens(s.ctx, witnessed)
	}
}
