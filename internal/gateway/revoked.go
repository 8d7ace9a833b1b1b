package gateway

import (
	"context"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// A gateway whose credential is revoked is cut off from the cluster, and never hears of that. Its
// workstations still reach it, and would go on handing it their data. So each also asks its spare gateway.

// askSpares takes the revocations that the spare gateways know of, until ctx ends.
func (a *Attachment) askSpares(ctx context.Context) {
	for wait.Sleep(ctx, timing.Retry) {
		for _, spare := range a.gateways()[1:] {
			a.pipeline.tasks.Go(func() {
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
	for i := range revoked.Names { // a gateway that has been revoked and issued again since may be the only one that can say so
		revoked.Names[i].Exact = false
	}
	a.cfg.Link.Revoke(*revoked)
}

// Renewed tells the log that the attach's writers have a new certificate, once its links
// show that. The old one can then be revoked without fencing them.
func (a *Attachment) Renewed() { a.recordGateway(a.pipeline.ctx) }
