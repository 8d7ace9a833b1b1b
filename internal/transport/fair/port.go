package fair

import "time"

// ownPort bounds a sender's bytes on all its paths together, to twice what it has lately been seen to carry.
// Each path's first window is harmless, but all of them at once would fill a port that has narrowed for many seconds.
type ownPort struct {
	underWay int64
	// proven is the most that was under way as a piece left which has since been answered. It fades.
	proven     float64
	answeredAt time.Duration
	// silentAt is when every path last proved silent at once. Windows from before then are void.
	silentAt time.Duration
	// refused is set if some path has had to wait for it.
	refused bool
}

func (o *ownPort) open(now time.Duration) bool {
	return float64(o.underWay) < max(firstBurst, 2*o.proven*fade(now-o.answeredAt, useSpan))
}

func (o *ownPort) answered(now time.Duration, ahead int64) {
	o.proven, o.answeredAt = max(o.proven*fade(now-o.answeredAt, useSpan), float64(ahead)), now
}
