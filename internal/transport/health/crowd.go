package health

import (
	"slices"
	"time"

	"causeway/internal/transport/timing"
)

// A link learns only its own peer's delays, and in a large fleet each link is seldom used. So where CPU is short, each of
// thousands would take its first delay for a fault, and the remedies would keep the fleet late. A node therefore pools them.

// A delay counts half as much after each crowdHalfLife.
const crowdHalfLife = timing.Retry / 2

// Crowd has the longest recent silences that servers of three racks have come back from. A fault in one or two racks makes no crowd.
type Crowd [3]rackDelay

type rackDelay struct {
	rack string
	peak
}

func (d rackDelay) recent(now time.Duration) time.Duration { return d.decayed(now, crowdHalfLife) }

// With returns the record after one more silence.
func (c Crowd) With(now time.Duration, rack string, silence time.Duration) Crowd {
	at := slices.IndexFunc(c[:], func(d rackDelay) bool { return d.rack == rack })
	if at < 0 {
		least := c.least(now)
		at = slices.IndexFunc(c[:], func(d rackDelay) bool { return d.recent(now) == least })
	}
	silence = min(silence, timing.Retry)
	if silence >= c[at].recent(now) {
		c[at] = rackDelay{rack, peak{silence, now}}
	}
	return c
}

func (c Crowd) least(now time.Duration) time.Duration {
	return min(c[0].recent(now), c[1].recent(now), c[2].recent(now))
}

// Excuse returns the longest silence that it explains.
func (c Crowd) Excuse(now time.Duration) time.Duration {
	return min(ExcuseTimes*c.least(now), timing.Retry)
}
