package server

import (
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/storage/replica"
)

// receiptGuard makes the two rounds of a request whose gateway has not. member/rounds.go has the rule.
type receiptGuard struct{}

func (receiptGuard) admit(u *unit, q *request) {
	isStale := q.IO.Epoch < u.replica.Record().Epoch // its refusal has the record, whatever this copy lacks
	if isStale || !u.s.member.Rounds().Ask(u.id, member.Terms{Read: !q.IO.Op.Writes()}, u.afterRound(q, u.begin)) {
		u.unheard.isLate = u.unheard.isLate || !isStale
		u.begin(q)
	}
}

func (receiptGuard) release(u *unit, q *request) {
	if q.Receipt.Head == (cluster.Head{}) || u.told.Covers(q.Receipt) {
		u.s.answer(u, q)
		return
	}
	w := u.afterRound(q, func(q *request) { u.s.answer(u, q) })
	terms := member.Terms{Write: q.IO.Op.Writes(), OnlyCopy: u.replica.Record().Alone()}
	if !u.s.member.Rounds().Tell(wire.UnitReceipt{Unit: u.id, Receipt: q.Receipt}, terms, w) {
		u.s.answer(u, q)
	}
}

// afterRound goes on with a request, unless the round shows that the copy must not serve it.
// Nothing happens once the server stops, since it may have been found reverted.
func (u *unit) afterRound(q *request, goOn func(*request)) member.Waiter {
	return member.WaiterFunc(func(o member.Outcome) {
		if u.s.ctx.Err() != nil {
			return
		}
		u.do(func(r *replica.Replica) {
			now := time.Now()
			lacks := slices.ContainsFunc(o.Kept, func(kept wire.Receipt) bool { return !r.Weigh(now, kept) })
			if lacks || o.Verdict >= member.Refused {
				q.Code = wire.Busy
				u.s.answer(u, q)
				return
			}
			u.unheard.isLate = o.Verdict == member.Late
			if o.Verdict == member.Heard && q.Receipt.Supersedes(u.told) {
				u.told = q.Receipt
			}
			goOn(q)
		})
	})
}

// weigh takes a manager's receipt for which no request has waited. While managers are slow, that is what stops a reverted copy.
func (s *Server) weigh(id cluster.UnitID, kept wire.Receipt) {
	s.withUnit(id, func(r *replica.Replica) { r.Weigh(time.Now(), kept) })
}
