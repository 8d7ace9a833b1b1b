// Package median follows the median of a stream of durations, in one word of memory.
package median

import (
	"sync/atomic"
	"time"
)

const (
	// Each sample moves the estimate by this share, so about twenty in a row double or halve it.
	step = 32
	// A Steady takes a calmStep instead for a sample that is within nearTimes of it.
	calmStep, nearTimes = 8 * step, 3
	// least keeps the way up short.
	least = time.Millisecond
)

// Running is an estimate that outliers hardly move, however large they are. It is never below a millisecond, which is its zero value.
type Running struct{ aboveLeast time.Duration }

// Value returns the estimate.
func (r Running) Value() time.Duration { return least + r.aboveLeast }

// Add takes a sample.
func (r *Running) Add(sample time.Duration) { r.move(sample, r.Value()/step) }

func (r *Running) move(towards, by time.Duration) {
	if towards > r.Value() {
		r.aboveLeast += by
	} else {
		r.aboveLeast = max(r.aboveLeast-by, 0)
	}
}

// Steady is a Running that a batch of ordinary samples hardly moves, for a user who multiplies it. It follows a large change as quickly.
// Many goroutines may use it. Of two samples that are added at once, one may be lost.
type Steady struct{ aboveLeast atomic.Int64 }

func (s *Steady) load() Running { return Running{time.Duration(s.aboveLeast.Load())} }

// Value returns the estimate.
func (s *Steady) Value() time.Duration { return s.load().Value() }

// Add takes a sample.
func (s *Steady) Add(sample time.Duration) {
	was := s.load()
	now, value := was, was.Value()
	if near := sample > value/nearTimes && sample < value*nearTimes; near {
		now.move(sample, value/calmStep)
	} else {
		now.Add(sample)
	}
	if now != was {
		s.aboveLeast.Store(int64(now.aboveLeast))
	}
}
