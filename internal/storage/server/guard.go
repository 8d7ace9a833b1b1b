package server

import (
	"slices"

	"causeway/internal/cluster/wire"
)

// guard keeps a copy that was reverted from serving a request. The replica decides whether the other copies consent
// (replica/consent.go), and the guard adds whatever the managers must say or hear. Each request has one, from its arrival.
type guard interface {
	// admit calls u.begin or u.s.answer, now or later. The unit is locked for this call, and must be for those.
	admit(u *unit, q *request)
	// release takes the replica's answer, which is a success, and calls u.s.answer in the same way.
	release(u *unit, q *request)
}

// guardFor chooses the guard of a request that has just arrived.
func (u *unit) guardFor(q *request) guard {
	if q.IO.Rounds == wire.ByGateway || u.neverReverted() {
		return noGuard{}
	}
	return receiptGuard{}
}

// neverReverted reports whether this server has never_put_back, and each that it leads too.
// The managers' receipts are then what finds out a reverted secondary.
func (u *unit) neverReverted() bool {
	mayBeReverted := func(st *stream) bool { return !st.peer.neverReverted.Load() }
	return u.s.neverPutBack && !slices.ContainsFunc(u.streams, mayBeReverted)
}

// take runs a request that has been parsed.
func (u *unit) take(q *request) {
	q.trace = u.s.phases.Begin(q.IO.Op.Writes(), q.IO.Length)
	u.mu.Lock()
	defer u.unlock()
	u.usedAt, q.guard = q.call.Arrived, u.guardFor(q)
	q.Unguarded = q.guard == noGuard{}
	q.traceGuard()
	q.guard.admit(u, q)
}

// begin gives the replica a request that its guard has admitted.
func (u *unit) begin(q *request) {
	u.traced.add(q)
	if q.hedge {
		u.replica.Hedge(&q.Request, wire.ParseHead(q.call.Header[wire.IOSize:]))
		return
	}
	if q.IO.Op.Writes() {
		q.Access, u.need = &u.s.access, q.IO.Demand.Need
		q.Wakes = u.s.countWakes()
	}
	u.hurry() // first, since no change may be on its way to a copy whose drop is deferred (replica/meeting.go)
	u.replica.Request(&q.Request)
}

// finish takes the replica's answer. A refusal shows no data, and so needs no guard.
func (u *unit) finish(q *request) {
	u.traced.remove(q)
	if q.Code == wire.OK {
		q.traceGuard()
		q.guard.release(u, q)
	} else {
		u.s.answer(u, q)
	}
}

// noGuard makes no round.
type noGuard struct{}

func (noGuard) admit(u *unit, q *request) {
	u.unheard.isLate = false
	u.begin(q)
}

func (noGuard) release(u *unit, q *request) { u.s.answer(u, q) }
