package health

import (
	"time"

	"causeway/internal/transport/timing"
)

// pauseHalfLife is short, so that one busy moment does not delay the next failover.
const pauseHalfLife = timing.MaxPatience / 2

// A process is starved once its pauses add up to starvedAfter, where each counts half as much every starvedHalfLife.
// That takes at least three long ones in a row, or losing a sixth of its time for some seconds.
const starvedAfter, starvedHalfLife = 2 * timing.MaxPatience, 2 * time.Second

// Pauses is how late this process's timers have been, on the node's clock. What starves it may starve
// its own readers and its peers too, so it is slower to accuse them.
type Pauses struct {
	longest  peak
	repeated repeated
	endedAt  time.Duration // of the last
	total    time.Duration // as of then
}

// With returns the record after one more pause.
func (p Pauses) With(now, late time.Duration) Pauses {
	counted := min(late, timing.MaxPatience)
	p.longest.note(now, counted)
	if now-late >= p.endedAt { // or else another link has reported it
		p.repeated.note(now, pauseHalfLife, counted)
		p.total, p.endedAt = p.totalAt(now)+counted, now
	}
	return p
}

func (p Pauses) totalAt(now time.Duration) time.Duration {
	return peak{p.total, p.endedAt}.faded(now, starvedHalfLife)
}

// Starved reports whether the process keeps having to wait for a processor.
func (p Pauses) Starved(now time.Duration) bool {
	return p.Lateness(now) >= timing.DelayedAck && p.totalAt(now) > starvedAfter
}

// Lateness is the longest of the recent pauses.
func (p Pauses) Lateness(now time.Duration) time.Duration { return p.longest.read(now) }

// RepeatedLateness is how late the timers have been more than once in the last moment.
func (p Pauses) RepeatedLateness(now time.Duration) time.Duration {
	return p.repeated.read(now, pauseHalfLife)
}
