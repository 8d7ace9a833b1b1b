package fair

import (
	"time"

	"causeway/internal/base/median"
)

// Machines that wait for their processors delay every piece, however few there are. A window takes that for a queue, and
// shrinks for nothing until its clients fall behind for good. So a sender follows the usual delay of its small requests, and
// allows for it. Where that is short, nothing here has any effect. See journal/bugs/overload/windows-starved-clients-among-hiccups.md.
const (
	// Once small requests usually wait for smallApartFrom, they have windows of their own with smallTarget. They seldom fill
	// a port, so that is as long as links put up with: just under timing.MaxPatience.
	smallApartFrom, smallTarget = lightTarget / 4, 200 * time.Millisecond
	// Streams that share a port can make a usual delay of harmless. Heavy clients' targets grow by jitterTimes the rest,
	// since hiccups have a long tail.
	harmless, jitterTimes = 2 * time.Millisecond, 4
	// A sample counts every calmEvery, so that a flood's first second, in which nobody is heavy yet, does not pass for hiccups.
	// Beside heavy clients one counts every floodedEvery, and only if it is short.
	calmEvery, floodedEvery = 50 * time.Millisecond, time.Second
)

// jitter is what light clients' small requests meet on all of a sender's paths, beyond the base of a round trip.
type jitter struct {
	usual median.Running
	// calm is the usual delay at servers that have no heavy client. No yielding can shorten that.
	calm      median.Running
	sampledAt time.Duration
}

func (j *jitter) note(now, delay time.Duration, flooded bool) {
	j.usual.Add(delay)
	since := now - j.sampledAt
	if !flooded && since >= calmEvery || since >= floodedEvery && delay < j.calm.Value() {
		j.calm.Add(delay)
		j.sampledAt = now
	}
}

// keepsSmallApart goes by the path's own delay too, since only one of its servers may hiccup.
func (p *path[T]) keepsSmallApart() bool {
	return max(p.jitter.usual.Value(), p.smallWait.Value()) >= smallApartFrom
}

// allowance is added to heavy clients' targets. Otherwise a stream that one hiccup had made heavy would never catch up.
func (j *jitter) allowance() time.Duration { return jitterTimes * max(j.calm.Value()-harmless, 0) }

// longestTarget is that of light clients' large requests, which no heavy client's exceeds.
func (j *jitter) longestTarget() time.Duration {
	return min(max(2*j.calm.Value(), lightTarget), smallTarget)
}
