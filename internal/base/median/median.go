// Package median follows the median of a stream of durations, in one word of memory.
package median

import "time"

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
