package tempo

import (
	"context"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	busyLook = 20 * time.Millisecond
	idleLook = 200 * time.Millisecond
	// The processors double when they are busier than growAt and work waits longer
	// than lateAfter for them. Being busy is not enough: one processor that
	// batches small requests is always busy, and has room for several times as many.
	growAt    = 0.85
	lateAfter = 2 * time.Millisecond
	// restAt is the load from which one processor counts as busy, for Rest.
	// After shrinkAfter, the processors are cut to what would have been under
	// shrinkAt, and by at least one if no work has waited.
	shrinkAt    = 0.65
	shrinkAfter = 500 * time.Millisecond
)

// Govern adjusts the number of processors, up to the present GOMAXPROCS, until ctx ends.
func Govern(ctx context.Context) error {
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
	go govern(look, rest)
	return nil
}

func govern(look, rest *alarm) {
	g := governor{most: runtime.GOMAXPROCS(0)}
	g.processors = g.most
	single.Store(g.most == 1)
	at, used, wait := time.Now(), cpuTime(), idleLook
	for look.sleep(wait) == nil {
		over, total, before := time.Since(at), cpuTime(), g.processors
		cores := float64(total-used) / float64(over)
		if g.observe(cores, over, over-wait); g.processors != before {
			runtime.GOMAXPROCS(g.processors)
			single.Store(g.processors == 1)
		}
		if rests.Store(nil); g.processors == 1 && cores > restAt {
			rests.Store(rest)
		}
		if at, used, wait = time.Now(), total, idleLook; cores > 0.1 {
			wait = busyLook
		}
	}
}

type governor struct {
	most, processors int
	// The time and the CPU seconds since the last decision, and whether work has waited.
	span   time.Duration
	used   float64
	waited bool
	short  bool // of processors, at the last look
}

// observe takes the cores used over some time, and how long the look itself had to wait.
func (g *governor) observe(cores float64, over, late time.Duration) {
	g.span, g.used = g.span+over, g.used+cores*over.Seconds()
	wasShort := g.short
	g.short = cores > growAt*float64(g.processors) && late > lateAfter
	switch g.waited = g.waited || g.short; {
	case g.short && wasShort:
		g.processors, g.short = min(2*g.processors, g.most), false
	case g.span >= shrinkAfter:
		if !g.waited {
			g.processors = max(g.processors-1, 1)
		}
		g.processors = min(g.processors, int(g.used/g.span.Seconds()/shrinkAt)+1)
	default:
		return
	}
	g.span, g.used, g.waited = 0, 0, false
}

func cpuTime() time.Duration {
	var t unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&t)), 0) // fails only for an unknown clock
	return time.Duration(t.Nano())
}
