package server

import (
	"sync/atomic"
	"time"
)

// batches lets the units that one event touches share a request, which leaves as soon as the last has had its turn.
// A sleep would do that too, but the shortest takes a millisecond, and a drop has two such requests in series.
type batches struct{ open atomic.Pointer[chan struct{}] }

// run gives an event to several units.
func (b *batches) run(event func()) {
	if ended := make(chan struct{}); b.open.CompareAndSwap(nil, &ended) {
		defer close(ended)
		defer b.open.Store(nil)
	}
	event()
}

// gatherer returns the wait for the rest of a request that has just been begun. Outside a batch that is a sleep.
func (b *batches) gatherer(sleep time.Duration) (gather func()) {
	if ended := b.open.Load(); ended != nil {
		return func() { <-*ended }
	}
	return func() { time.Sleep(sleep) }
}
