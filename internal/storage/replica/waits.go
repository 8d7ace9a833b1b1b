package replica

// Wait is what holds a request up. It is only for measuring.
type Wait uint8

// A request that could use this disk and another copy at once counts as waiting for the disk first.
const (
	// ForTurn is the wait of one that is parked or throttled, or behind another to the same bytes.
	ForTurn Wait = iota
	ForDisk
	// ForCopies is the wait for secondaries, a deputy, or the quorum that stands in for them.
	ForCopies
)

// Waits says what a request waits for, if it is unanswered.
func (r *Replica) Waits(q *Request) (_ Wait, waits bool) {
	switch {
	case q.answered:
		return 0, false
	case r.local.gate.holds(q.op):
		return ForCopies, true
	case q.op > r.local.durable, q.unread && q.hold.blockers == 0:
		return ForDisk, true
	case q.op != 0, q.number != 0 && !q.unread, q.Hedged:
		return ForCopies, true
	}
	return ForTurn, true
}
