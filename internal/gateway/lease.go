package gateway

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// answerLease is this gateway's part in the quorum of replica/lease.go. The view shows a later process before
// any report says that the gateway has heard of it. A retired gateway hears of none, and so grants nothing.
func (g *Gateway) answerLease(ctx context.Context, from cluster.Identity, q wire.Lease) (wire.Granted, wire.Code) {
	server := g.member.View().Named(from.Name)
	replaced := server != nil && (server.Joined > q.Joined || server.Removed)
	if replaced || g.retired.Load() || q.Cluster != g.member.Joined().Cluster {
		return wire.Granted{}, wire.Busy
	}
	_, code := g.answerLodge(ctx, from, q.Receipts)
	return wire.Granted{}, code
}
