// Package median follows the median of a stream of durations, in one word of memory.
package median

import (
	"sync/atomic"
	"time"
)

const (
	// Each sample moves the estimate by this share, so about twenty in a row double or halve it.
	step = 32
	// least keeps the way up short.
	least = time.Millisecond
)

// Running is an estimate that outliers hardly move, however large they are. It is never below a millisecond, which is its zero value.
type Running struct{ aboveLeast time.Duration }

// Value returns the estimate.
func (r Running) Value() time.Duration { return least + r.aboveLeast }

// Add takes a sample.
func (r *Running) Add(sample time.Duration) {
	if value := r.Value(); sample > value {
		r.aboveLeast += value / step
	} else {
		r.aboveLeast = max(r.aboveLeast-value/step, 0)
	}
}

// Shared is a Running for many goroutines. Of two samples that are added at once, one may be lost.
type Shared struct{ aboveLeast atomic.Int64 }

func (s *Shared) load() Running { return Running{time.Duration(s.aboveLeast.Load())} }

// Value returns the estimate.
func (s *Shared) Value() time.Duration { return s.load().Value() }

// Add takes a sample.
func (s *Shared) Add(sample time.Duration) {
	was := s.load()
	now := was
	if now.Add(sample); now != was {
		s.aboveLeast.Store(int64(now.aboveLeast))
	}
}
