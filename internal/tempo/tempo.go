// Package tempo runs a node on as few processors as its load needs.
//
// Go wakes an idle processor for every goroutine that becomes ready, and lets it
// spin before it sleeps again. For requests that take microseconds, that costs
// more than the work. On one processor nothing is woken, and the work falls into
// rounds: every ready socket is read, and only then is every reply written.
package tempo

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	busyLook = 20 * time.Millisecond
	idleLook = 200 * time.Millisecond
	// The processors double when they are busier than growAt, and one is given up
	// when the rest would have been under shrinkAt for shrinkAfter.
	growAt      = 0.85
	shrinkAt    = 0.65
	shrinkAfter = 500 * time.Millisecond
)

var single atomic.Bool

// Single reports whether the process is being kept to one processor.
func Single() bool { return single.Load() }

// Yield lets the rest of the round run first, so that the caller finds a full
// batch. With several processors there are no rounds, and it does nothing.
func Yield() {
	if Single() {
		runtime.Gosched()
	}
}

// Govern adjusts the number of processors, up to the present GOMAXPROCS, until ctx ends.
func Govern(ctx context.Context) {
	g := governor{most: runtime.GOMAXPROCS(0)}
	g.processors = g.most
	single.Store(g.most == 1)
	at, used, wait := time.Now(), cpuTime(), idleLook
	for {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return
		}
		now, total, before := time.Now(), cpuTime(), g.processors
		cores := float64(total-used) / float64(now.Sub(at))
		busy.Store(cores > busyAt)
		if g.observe(cores, now.Sub(at)); g.processors != before {
			runtime.GOMAXPROCS(g.processors)
			single.Store(g.processors == 1)
		}
		if at, used, wait = now, total, idleLook; cores > 0.1 {
			wait = busyLook
		}
	}
}

type governor struct {
	most, processors int
	// The time and the CPU seconds since the last decision.
	span time.Duration
	used float64
	hot  bool // at the last look
}

func (g *governor) observe(cores float64, over time.Duration) {
	g.span, g.used = g.span+over, g.used+cores*over.Seconds()
	wasHot := g.hot
	switch g.hot = cores > growAt*float64(g.processors); {
	case g.hot && wasHot:
		g.processors, g.hot = min(2*g.processors, g.most), false
	case g.span >= shrinkAfter:
		g.processors = min(g.processors, int(g.used/g.span.Seconds()/shrinkAt)+1)
	default:
		return
	}
	g.span, g.used = 0, 0
}

func cpuTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t) // fails only for an unknown clock
	return time.Duration(t.Nano())
}
