package route

import (
	"slices"
	"time"

	"causeway/internal/transport/timing"
)

// Trips is how long a round trip over one link takes from this node.
type Trips struct {
	// Usual is the upper quartile of the last few, to any peer, so one slow or cut peer does not move it.
	Usual time.Duration
	// Floor is what Usual is when nothing is crowded.
	Floor time.Duration
}

// Patience is how long to wait for an answer over so many links. Distance counts
// little more than once, and crowding several times: when everybody is slow, pings
// and probes are spaced out, so that they cannot be what keeps everybody slow.
func (t Trips) Patience(hops int) time.Duration {
	distance := t.Uncrowded().Usual
	hop := distance*3/2 + 3*(t.Usual-distance)
	return min(max(time.Duration(hops)*hop, timing.MinPatience), timing.MaxPatience)
}

// Uncrowded leaves out what is more than distance and its jitter.
func (t Trips) Uncrowded() Trips { return Trips{Usual: min(t.Usual, 2*t.Floor), Floor: t.Floor} }

// Crowding is by how much, from 1 to 8, to slow the work that no call waits for.
// It counts the extra delay in milliseconds, or in floors if those are longer.
func (t Trips) Crowding() float64 {
	return min(max(float64(t.Usual-t.Floor)/float64(max(t.Floor, time.Millisecond)), 1), 8)
}

// tripLog holds the last round trips. One that is no longer recent counts as the floor.
type tripLog struct {
	samples [16]struct{ trip, at time.Duration }
	count   int

	trips     Trips
	goodUntil time.Duration // for trips.Usual
}

// note lets the floor fall quickly and rise slowly.
func (l *tripLog) note(now, trip time.Duration) {
	s := &l.samples[l.count%len(l.samples)]
	s.trip, s.at = trip, now
	l.count++
	floor := &l.trips.Floor
	if l.count == 1 || trip < *floor {
		*floor -= (*floor - trip) / time.Duration(min(l.count, 4))
	} else {
		*floor += min(trip-*floor, max(*floor, time.Millisecond/10)) / 32
	}
	l.goodUntil = 0
}

func (l *tripLog) read(now time.Duration) Trips {
	if now >= l.goodUntil {
		l.trips, l.goodUntil = l.since(now-timing.Recent), now+2*timing.Tick
	}
	return l.trips
}

// since takes the round trips that ended before a time as the floor.
func (l *tripLog) since(from time.Duration) Trips {
	var sorted [len(l.samples)]time.Duration
	for i, s := range l.samples {
		sorted[i] = s.trip
		if i >= l.count || s.at < from {
			sorted[i] = l.trips.Floor
		}
	}
	slices.Sort(sorted[:])
	return Trips{Usual: sorted[len(sorted)*3/4-1], Floor: l.trips.Floor}
}
