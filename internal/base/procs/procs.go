//go:build linux

// Package procs runs a node on as few processors as its load needs.
//
// Go wakes an idle processor for every goroutine that becomes ready, and lets it
// spin before it sleeps again. For requests that take microseconds, that costs
// more than the work. On one processor nothing is woken, and the work falls into
// rounds: every ready socket is read, and only then is every reply written.
package procs

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"causeway/internal/base/rawio"
)

// A rest is restEach for each message just sent, which is about what one costs,
// so their answers are not all in much before it ends.
const (
	restEach    = 12 * time.Microsecond
	longestRest = 500 * time.Microsecond
	// leastBatch spares a client that has few requests in flight, and so waits for each.
	leastBatch = 8
)

// Governor sets the number of processors, and tells the code that writes to sockets and
// disks when to wait for a fuller batch. One that is nil, or not yet started, never waits.
type Governor struct {
	processors, least atomic.Int32
	gate              atomic.Pointer[gate]
	// rests is set while the process is busy on one processor.
	rests atomic.Pointer[alarm]
	short atomic.Bool
}

// Start adjusts the number of processors, up to the present GOMAXPROCS, and gives unused
// memory back, until ctx ends. It returns at once. A process should start only one Governor.
func (g *Governor) Start(ctx context.Context) error {
	look, err := newAlarm()
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, look.close)
	rest, err := newAlarm()
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, rest.close)
	gate, err := newGate()
	if err != nil {
		return err
	}
	g.gate.Store(gate)
	context.AfterFunc(ctx, gate.close)
	go g.run(look, rest)
	go release(ctx)
	return nil
}

func (g *Governor) run(look, rest *alarm) {
	s := sizer{most: runtime.GOMAXPROCS(0)}
	s.processors = s.most
	g.processors.Store(int32(s.most))
	at, used, wait := time.Now(), rawio.CPUTime(), idleLook
	var waits shortage
	for look.sleep(wait) == nil {
		over, total, before := time.Since(at), rawio.CPUTime(), s.processors
		cores := float64(total-used) / float64(over)
		s.least = int(g.least.Load())
		s.observe(cores, over, over-wait, g.gate.Load().look())
		if s.processors != before {
			runtime.GOMAXPROCS(s.processors)
			g.processors.Store(int32(s.processors))
		}
		waits.observe(cores, over-wait)
		g.short.Store(waits.lasts())
		if g.rests.Store(nil); s.processors == 1 && cores > restAt {
			g.rests.Store(rest)
		}
		if at, used, wait = time.Now(), total, idleLook; cores > busyAt {
			wait = busyLook
		}
	}
}

// KeepAtLeast sets the fewest processors, as far as there are so many. They are added only after tens of milliseconds of
// shortage, which is too late for the burst of work at a failover.
func (g *Governor) KeepAtLeast(processors int) { g.least.Store(int32(processors)) }

// Single reports whether the process is being kept to one processor.
func (g *Governor) Single() bool { return g != nil && g.processors.Load() == 1 }

// Yield lets the rest of the round run first, so that the caller finds a full
// batch. With several processors there are no rounds, and it does nothing.
func (g *Governor) Yield() {
	if g.Single() {
		runtime.Gosched()
	}
}

// Rest lets several rounds pass after a batch of messages, if the one processor
// is busy. A write to a socket costs as much as a small request, so writing less
// often gets more done. Only one goroutine may call it.
func (g *Governor) Rest(messages int) {
	if g == nil || messages < leastBatch {
		return
	}
	if a := g.rests.Load(); a != nil {
		_ = a.sleep(min(time.Duration(messages)*restEach, longestRest)) // fails only once the governor has stopped
	}
}
