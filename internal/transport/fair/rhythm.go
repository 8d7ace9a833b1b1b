package fair

import (
	"math"
	"time"
)

const (
	// A client is at ease if its mean depth is under easyShare of its greatest.
	easyShare = 0.8
	// It is paced if the gaps between its last pacedOver requests differ by under pacedWithin of their mean.
	pacedOver, pacedWithin = 16, 0.33
	leastPaced             = 4
)

// rhythm tells a stream's pauses from those of a greedy client that works on each answer before it asks again, as a renderer does.
// That one stays near its greatest depth however slow the answers are, and its requests are as uneven as they.
type rhythm struct {
	// used and had are its depth and its deepest, summed over time. All three fade.
	used, had, deepest float64
	// gap is the mean of the last few times between two requests, and jitter their mean distance from it.
	gap, jitter float64
	requests    int
	lastAt      time.Duration
}

func (r *rhythm) advance(elapsed time.Duration, left, depth float64) {
	r.deepest = max(depth, r.deepest*left)
	r.used = r.used*left + depth*elapsed.Seconds()
	r.had = r.had*left + r.deepest*elapsed.Seconds()
}

func (r *rhythm) begin(now time.Duration) {
	gap, gaps := float64(now-r.lastAt), float64(r.requests)
	if gaps > 1 {
		r.jitter += (math.Abs(gap-r.gap) - r.jitter) / min(gaps-1, pacedOver)
	}
	if gaps > 0 {
		r.gap += (gap - r.gap) / min(gaps, pacedOver)
	}
	r.requests, r.lastAt = r.requests+1, now
}

func (r *rhythm) streams() bool {
	overlaps := r.deepest > 1 // one request at a time is as even as its answers, whoever sends it
	paced := overlaps && r.requests > leastPaced && r.jitter < pacedWithin*r.gap
	return paced || r.used < easyShare*r.had
}
