package speed

import (
	"context"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

const (
	// leastPause is just over a frame of film.
	leastPause = 50 * time.Millisecond
	// A gateway stutters if it has so many pauses in each of so many watches in a row. As many watches without that clear it.
	pausesInWatch, watches = 2, 2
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
	own := make(chan int, 1)
	go func() { own <- member.CountPauses(ctx, leastPause) }()
	calm := j.most(j.panel(cluster.Server), func(server *link.Peer) bool {
		pauses, err := link.Ask[time.Duration, int](ctx, server, wire.KindPauses, timing.Stall)
		return err == nil && pauses == 0
	})
	pauses := <-own
	if pauses < pausesInWatch || calm == nil {
		return nil
	}
	return &wire.Slowness{Pauses: pauses, Work: wire.Work{Took: wire.PauseWatch}, Quicker: calm}
}
