package health

import (
	"math"
	"time"
)

// peak is the highest of recent durations. It halves each second.
type peak struct{ value, at time.Duration }

func (k peak) read(now time.Duration) time.Duration { return k.decayed(now, time.Second) }

func (k peak) decayed(now, halfLife time.Duration) time.Duration {
	return k.value >> (max(now-k.at, 0) / halfLife)
}

// faded halves smoothly, where decayed does so in steps. So it is never the higher, and never under half of that.
func (k peak) faded(now, halfLife time.Duration) time.Duration {
	return time.Duration(float64(k.value) * math.Exp2(-float64(max(now-k.at, 0))/float64(halfLife)))
}

func (k *peak) note(now, d time.Duration) {
	if d >= k.read(now) {
		*k = peak{d, now}
	}
}

// repeated is the second highest of recent durations, so that one pause or outage does not count.
type repeated struct{ highest, second peak }

func (r repeated) read(now, halfLife time.Duration) time.Duration {
	return r.second.decayed(now, halfLife)
}

func (r *repeated) note(now, halfLife, d time.Duration) {
	highest := r.highest.decayed(now, halfLife)
	if d >= highest {
		r.highest = peak{d, now}
	}
	if lower := min(d, highest); lower >= r.read(now, halfLife) {
		r.second = peak{lower, now}
	}
}

// renew is note, but a record also gives way to a later duration that is nearly as long. With note, a record that
// steady delays have just failed to beat is halved, as if they had stopped. That needs a margin of more than two.
func (r *repeated) renew(now, halfLife, d time.Duration) {
	lower := min(d, r.highest.decayed(now, halfLife))
	if d >= r.highest.faded(now, halfLife) {
		r.highest = peak{d, now}
	}
	if lower >= r.second.faded(now, halfLife) {
		r.second = peak{lower, now}
	}
}
