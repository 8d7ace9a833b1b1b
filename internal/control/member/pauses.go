package member

import (
	"context"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// CountPauses returns how often this process is woken at least so late in the next wire.PauseWatch.
func CountPauses(ctx context.Context, least time.Duration) (pauses int) {
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < wire.PauseWatch; {
		if wait.Oversleep(ctx, 2*timing.Tick) >= least {
			pauses++
		}
	}
	return pauses
}

func answerPauses(ctx context.Context, _ cluster.Identity, least time.Duration) (int, wire.Code) {
	return CountPauses(ctx, least), wire.OK
}
