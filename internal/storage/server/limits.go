package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/timing"
)

// This file has the rounds that come before and after a drop. replica/limit.go has the argument.

// gatherLimits lets the units that one answer of the log touches share a round. Their clients wait meanwhile.
const gatherLimits = 200 * time.Microsecond

// limits gathers the units' limits for the next round.
type limits struct {
	mu      sync.Mutex
	waiting []replica.NameLimit
}

// nameLimit carries out a replica.NameLimit. The unit is locked.
func (u *unit) nameLimit(l replica.NameLimit) {
	if u.s.neverPutBack {
		u.replica.LimitNamed(time.Now(), l)
		return
	}
	all := &u.s.asker.limits
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.waiting = append(all.waiting, l); len(all.waiting) == 1 {
		gather := u.s.asker.batches.gatherer(gatherLimits)
		u.s.spawn(func() {
			gather()
			u.s.nameLimits()
		})
	}
}

func (s *Server) nameLimits() {
	s.asker.limits.mu.Lock()
	gathered := s.asker.limits.waiting
	s.asker.limits.waiting = nil
	s.asker.limits.mu.Unlock()
	tellEach := func(event func(*replica.Replica, time.Time, replica.NameLimit)) {
		for _, l := range gathered {
			s.withUnit(l.Unit, func(r *replica.Replica) { event(r, time.Now(), l) })
		}
	}
	var q wire.Round
	for _, l := range gathered {
		q.Limits, q.Receipts = append(q.Limits, l.Limit), append(q.Receipts, wire.UnitReceipt{Unit: l.Unit})
	}
	late := time.AfterFunc(timing.QuorumRead, func() { s.spawn(func() { tellEach((*replica.Replica).LimitIsLate) }) })
	answers, answered := s.member.Exchange(s.ctx, q)
	late.Stop()
	if answered {
		s.weighAnswers(q, answers)
		tellEach((*replica.Replica).LimitNamed)
	}
}

// weighAnswers gives the copies the managers' answers to a round, and returns those that lack a write.
func (s *Server) weighAnswers(q wire.Round, answers []wire.RoundReply) (lacking map[cluster.UnitID]bool) {
	lacking = map[cluster.UnitID]bool{}
	for _, a := range answers {
		for i, kept := range a.Kept {
			id := q.Receipts[i].Unit
			s.withUnit(id, func(r *replica.Replica) {
				if !r.Weigh(time.Now(), kept.Receipt) {
					lacking[id] = true
				}
			})
		}
	}
	return lacking
}

// weighManagersReceipts has some copies weigh the managers' receipts, unless those are very late. It returns the copies that lack a write.
func (s *Server) weighManagersReceipts(units []cluster.UnitID) (lacking map[cluster.UnitID]bool) {
	if s.neverPutBack {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, timing.Retry)
	defer cancel()
	var q wire.Round
	for _, id := range units {
		q.Receipts = append(q.Receipts, wire.UnitReceipt{Unit: id})
	}
	answers, _ := s.member.Exchange(ctx, q)
	return s.weighAnswers(q, answers)
}

// withoutLacking returns the claims of those copies that have reached the managers' receipts.
func (s *Server) withoutLacking(claims []wire.Claim) []wire.Claim {
	var units []cluster.UnitID
	for _, claim := range claims {
		units = append(units, claim.Unit)
	}
	lacking := s.weighManagersReceipts(units)
	return slices.DeleteFunc(slices.Clone(claims), func(c wire.Claim) bool { return lacking[c.Unit] })
}
