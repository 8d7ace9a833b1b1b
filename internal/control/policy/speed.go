package policy

import "time"

const (
	// measurable is how long a copy must be watched for its speed to mean anything, given that its sender reports each second.
	measurable = 3 * time.Second
	// speedOver is how far back a speed reaches: between once and twice this.
	speedOver = 30 * time.Second
)

// speedometer follows how much of a copy its sender says is left.
type speedometer struct{ older, newer, last reading }

type reading struct {
	at   time.Duration
	left int64
}

// with returns the speedometer after one more reading. It begins anew when the copy does.
func (s speedometer) with(r reading) speedometer {
	switch {
	case s == speedometer{} || r.left > s.older.left:
		s.older, s.newer = r, r
	case r.at-s.newer.at >= speedOver:
		s.older, s.newer = s.newer, r
	}
	s.last = r
	return s
}

// speed is in bytes a second, and zero if it is not known.
func (s speedometer) speed() float64 {
	watched := s.last.at - s.older.at
	if watched < measurable {
		return 0
	}
	return float64(s.older.left-s.last.left) / watched.Seconds()
}
