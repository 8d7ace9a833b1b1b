package health

import "time"

// peak is the highest of recent durations. It halves each second.
type peak struct{ value, at time.Duration }

func (k peak) read(now time.Duration) time.Duration { return k.decayed(now, time.Second) }

func (k peak) decayed(now, halfLife time.Duration) time.Duration {
	return k.value >> (max(now-k.at, 0) / halfLife)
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
