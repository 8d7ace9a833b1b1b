package attach

import (
	"context"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// A gateway whose credential is revoked is cut off from the cluster, and never hears of that. Its
// workstations still reach it, and would go on handing it their data. So each also asks its spare gateway.
// That may be revoked too, so while those that answer hear no leader, it asks the others in turn.

// askSpares takes the revocations that the spare gateways know of, until ctx ends.
func (a *Attachment) askSpares(ctx context.Context) {
	for turn := 0; wait.Sleep(ctx, timing.Retry); {
		near := a.remote.Linked()
		spares, others := near[1:], a.others(near)
		led, unled := a.led.Swap(false), a.unled.Swap(false)
		if unled && !led && len(others) > 0 {
			spares = append(spares, others[turn%len(others)])
			turn++
		}
		for _, spare := range spares {
			a.remote.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, timing.Retry)
				defer cancel()
				_, _ = a.call(ctx, spare, wire.Attach{OnlyRevoked: true})
			})
		}
	}
}

// learnRevoked ends the links to revoked gateways, and refuses new ones. The caller holds a.mu.
func (a *Attachment) learnRevoked(revoked *cluster.Revocations) {
	if revoked == nil || revoked.Extent() <= a.revoked {
		return
	}
	a.revoked = revoked.Extent()
	a.cfg.Link.Revoke(*revoked)
}
