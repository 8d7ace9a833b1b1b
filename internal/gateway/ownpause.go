package gateway

import "time"

// ownPauses notices, from a gap between two looks at waiting requests, that this process was paused. They could
// try nothing meanwhile, so each gets grace, whatever its deadline. That only puts an error off, and safety rests on no deadline.
type ownPauses struct{ lookedAt, sparedUntil time.Time }

// begin says that nothing has waited before a time.
func (o *ownPauses) begin(at time.Time) { o.lookedAt = later(o.lookedAt, at) }

// look is due at most rest after the last. It returns the time until which no request may fail for its deadline.
func (o *ownPauses) look(now time.Time, rest time.Duration) (sparedUntil time.Time) {
	if now.Sub(o.lookedAt) >= rest+grace/3 {
		o.sparedUntil = now.Add(grace)
	}
	o.lookedAt = now
	return o.sparedUntil
}
