package speed

import (
	"context"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

const (
	// leastPause is just over a frame of film.
	leastPause = 50 * time.Millisecond
	// A gateway stutters if it has so many pauses in each of so many watches in a row. As many watches without that clear it.
	pausesInWatch, watches = 2, 2
	// OldQueue is how long most requests wait in a gateway that is behind. Slow servers can do that too. So the gateway
	// is to blame only if it also loses a quarter of each watch, in pauses as short as briefPause.
	OldQueue, briefPause = time.Second, 2 * time.Millisecond
)

func (j *Judge) checkPauses(ctx context.Context) (found *wire.Slowness) {
	for range watches {
		found = j.watch(ctx)
		if found == nil {
			break
		}
	}
	return found
}

func (j *Judge) awaitNoPauses(ctx context.Context) {
	for calm := 0; calm < watches; calm++ {
		if j.watch(ctx) != nil {
			calm = -1
		}
	}
}

// watch returns a finding if this process pauses again and again while most of a panel never do.
func (j *Judge) watch(ctx context.Context) *wire.Slowness {
	ctx, cancel := context.WithTimeout(ctx, wire.PauseWatch+timing.Retry)
	defer cancel()
	own := make(chan wakeUps, 1)
	go func() { own <- watchWakeUps(ctx) }()
	calm := j.most(j.panel(cluster.Server), func(server *link.Peer) bool {
		pauses, err := link.Ask[time.Duration, int](ctx, server, wire.KindPauses, timing.Stall)
		return err == nil && pauses == 0
	})
	found := (<-own).finding(j.behind.Load())
	if found == nil || calm == nil {
		return nil
	}
	found.Quicker = calm
	return found
}

// wakeUps is how late this process was woken in one watch.
type wakeUps struct {
	pauses, brief int
	lost          time.Duration // in those of at least briefPause
}

func watchWakeUps(ctx context.Context) (w wakeUps) {
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < wire.PauseWatch; {
		w.note(wait.Oversleep(ctx, 2*timing.Tick))
	}
	return w
}

func (w *wakeUps) note(late time.Duration) {
	if late >= leastPause {
		w.pauses++
	}
	if late >= briefPause {
		w.brief, w.lost = w.brief+1, w.lost+late
	}
}

func (w wakeUps) finding(behind bool) *wire.Slowness {
	work := wire.Work{Took: wire.PauseWatch}
	switch {
	case behind && w.lost >= wire.PauseWatch/4 && w.brief >= pausesInWatch:
		return &wire.Slowness{Pauses: w.brief, Behind: true, Work: work}
	case w.pauses >= pausesInWatch:
		return &wire.Slowness{Pauses: w.pauses, Work: work}
	}
	return nil
}
