package tempo

import (
	"context"
	"runtime"
	"time"

	"causeway/internal/base/rawio"
)

const (
	busyLook = 20 * time.Millisecond
	idleLook = 200 * time.Millisecond
	// The processors double when they are busier than growAt and work waits longer
	// than lateAfter for them. Being busy is not enough: one processor that
	// batches small requests is always busy, and has room for several times as many.
	growAt    = 0.85
	lateAfter = time.Millisecond
	// restAt is the load from which one processor counts as busy, for Rest.
	restAt = 0.6
	// After shrinkAfter, the processors are cut to what would have been under
	// shrinkAt.
	shrinkAt    = 0.65
	shrinkAfter = 500 * time.Millisecond
	// Small requests keep any number of processors busy, so only trying shows that
	// fewer would do. Each time that more were needed, the next try comes later.
	mostPatience = 10 * time.Second
)

// Govern adjusts the number of processors, up to the present GOMAXPROCS, and gives
// unused memory back, until ctx ends. It returns at once.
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
	go release(ctx)
	return nil
}

func govern(look, rest *alarm) {
	g := governor{most: runtime.GOMAXPROCS(0)}
	g.processors = g.most
	single.Store(g.most == 1)
	at, used, wait := time.Now(), rawio.CPUTime(), idleLook
	for look.sleep(wait) == nil {
		over, total, before := time.Since(at), rawio.CPUTime(), g.processors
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
	// The time and the CPU seconds since the last decision.
	span  time.Duration
	used  float64
	short bool // of processors, at the last look
	// No work has waited for calm. At patience, one processor fewer is tried.
	calm, patience time.Duration
}

// observe takes the cores used over some time, and how long the look itself had to wait.
func (g *governor) observe(cores float64, over, late time.Duration) {
	g.span, g.used, g.calm = g.span+over, g.used+cores*over.Seconds(), g.calm+over
	wasShort := g.short
	if g.short = cores > growAt*float64(g.processors) && late > lateAfter; g.short {
		g.calm = 0
	}
	switch {
	case g.short && wasShort:
		g.processors, g.short = min(2*g.processors, g.most), false
		g.patience = min(4*g.patience+shrinkAfter, mostPatience)
	case g.span < shrinkAfter:
		return
	case g.processors == 1:
		g.patience = 0
	default:
		if g.calm >= g.patience {
			g.processors--
		}
		g.processors = min(g.processors, int(g.used/g.span.Seconds()/shrinkAt)+1)
	}
	g.span, g.used = 0, 0
}
