package gateway

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// answerLatest is this gateway's part in the quorum of replica/quorum.go.
// It looks for a later process again once it has the receipts. So if it agrees, that process has yet to ask for them.
func (g *Gateway) answerLatest(ctx context.Context, from cluster.Identity, q wire.Latest) (wire.Granted, wire.Code) {
	code := g.agreeToLatest(from, q)
	if code != wire.OK || len(q.Receipts) == 0 {
		return wire.Granted{}, code
	}
	_, code = g.answerStoreReceipts(ctx, from, q.Receipts)
	if code != wire.OK {
		return wire.Granted{}, code
	}
	return wire.Granted{}, g.agreeToLatest(from, q)
}

// agreeToLatest goes by the view, which shows a later process before any report says that
// the gateway has heard of it. A retired gateway hears of none, and so agrees to nothing.
func (g *Gateway) agreeToLatest(from cluster.Identity, q wire.Latest) wire.Code {
	server := g.member.View().Named(from.Name)
	replaced := server != nil && (server.Joined > q.Joined || server.Removed)
	if replaced || g.retired.Load() || q.Cluster != g.member.Joined().Cluster {
		return wire.Busy
	}
	return wire.OK
}
