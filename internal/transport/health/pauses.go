package health

import (
	"time"

	"causeway/internal/transport/timing"
)

// pauseHalfLife is short, so that one busy moment does not delay the next failover.
const pauseHalfLife = timing.MaxPatience / 2

// Pauses is how late this process's timers have been, on the node's clock. What starves it may starve
// its own readers and its peers too, so it is slower to accuse them.
type Pauses struct {
	longest  peak
	repeated repeated
	endedAt  time.Duration // of the last
}

// With returns the record after one more pause.
func (p Pauses) With(now, late time.Duration) Pauses {
	counted := min(late, timing.MaxPatience)
	p.longest.note(now, counted)
	if now-late >= p.endedAt { // or else another link has reported it
		p.repeated.note(now, pauseHalfLife, counted)
		p.endedAt = now
	}
	return p
}

// Lateness is the longest of the recent pauses.
func (p Pauses) Lateness(now time.Duration) time.Duration { return p.longest.read(now) }

// RepeatedLateness is how late the timers have been more than once in the last moment.
func (p Pauses) RepeatedLateness(now time.Duration) time.Duration {
	return p.repeated.read(now, pauseHalfLife)
}
