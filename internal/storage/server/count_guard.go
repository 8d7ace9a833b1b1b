package server

import (
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/transport/link"
)

// This file says what waits, at level 7, until most managers have heard from the server. member/count_rounds.go has the argument.

// leavesCounts reports whether it still does that for each request.
func (s *Server) leavesCounts() bool { return !s.neverPutBack && !s.pastCounts.Load() }

// learnLevel ends that at level 8, though only after one more round. A process that is reverted to level 7
// trusts its counts again, and later writes leave none. So the managers must have one that it lacks.
func (s *Server) learnLevel(level cluster.Level) {
	switch isFirst := s.lastView == nil; {
	case level < 8:
	case isFirst:
		s.pastCounts.Store(true)
	case s.lastView.Level < 8:
		s.spawn(func() {
			s.countRounds.Await(s.ctx)
			s.pastCounts.Store(true)
		})
	}
}

// countGuard leaves a signed count with the managers for each request.
type countGuard struct{}

func (countGuard) admit(u *unit, q *request) { u.begin(q) }

// release holds back a success, unless the managers have just confirmed it as a hedge.
func (countGuard) release(u *unit, q *request) {
	patience, floor := member.Briefly, wire.Floor{}
	if u.replica.Record().Alone() {
		patience = member.Patiently
	}
	if q.IO.Op.Writes() {
		floor = wire.Floor{Unit: u.id, Epoch: q.Receipt.Head.Epoch, Seq: q.Receipt.Head.Seq}
	}
	deferred := !q.Hedged && u.s.countRounds.Defer(patience, floor, func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.s.answer(u, q)
	})
	if !deferred {
		u.s.answer(u, q)
	}
}

// acknowledgeOnceWitnessed holds back a follower's answer to a change that moves its head.
// An answer covers all the changes before it, so the others wait too while one is held.
func (u *unit) acknowledgeOnceWitnessed(call *link.Request, code wire.Code) {
	mustWait := code == wire.OK && (u.unwitnessedAcks > 0 || u.s.leavesCounts() && movesHead(call))
	deferred := mustWait && u.s.countRounds.Defer(member.Briefly, wire.Floor{}, func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.unwitnessedAcks--
		u.s.acknowledge(call, code)
	})
	if deferred {
		u.unwitnessedAcks++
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
	if !s.neverPutBack {
		s.countRounds.Await(s.ctx)
	}
}
