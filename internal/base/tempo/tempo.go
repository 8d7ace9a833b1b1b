// Package tempo runs a node on as few processors as its load needs.
//
// Go wakes an idle processor for every goroutine that becomes ready, and lets it
// spin before it sleeps again. For requests that take microseconds, that costs
// more than the work. On one processor nothing is woken, and the work falls into
// rounds: every ready socket is read, and only then is every reply written.
//
// Until Govern runs, the package does nothing.
package tempo

import (
	"runtime"
	"sync/atomic"
	"time"
)

// A rest is restEach for each message just sent, which is about what one costs,
// so their answers are not all in much before it ends.
const (
	restEach    = 12 * time.Microsecond
	longestRest = 500 * time.Microsecond
	// leastBatch spares a client that has few requests in flight, and so waits for each.
	leastBatch = 8
)

var (
	single atomic.Bool
	// rests is set while the process is busy on one processor.
	rests atomic.Pointer[alarm]
)

// Single reports whether the process is being kept to one processor.
func Single() bool { return single.Load() }

// Yield lets the rest of the round run first, so that the caller finds a full
// batch. With several processors there are no rounds, and it does nothing.
func Yield() {
	if Single() {
		runtime.Gosched()
	}
}

// Rest lets several rounds pass after a batch of messages, if the one processor
// is busy. A write to a socket costs as much as a small request, so writing less
// often gets more done. Only one goroutine may call it.
func Rest(messages int) {
	if a := rests.Load(); a != nil && messages >= leastBatch {
		_ = a.sleep(min(time.Duration(messages)*restEach, longestRest)) // fails only when Govern has ended
	}
}
