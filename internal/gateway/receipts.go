package gateway

import (
	"context"
	"maps"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// receipts holds the highest wire.Receipt that each unit has given a gateway or
// an attachment. The dispatcher's lock guards it.
type receipts map[cluster.UnitID]wire.Receipt

// keep takes the header of a good reply.
func (rs receipts) keep(io *wire.IO, header []byte) {
	if io.Op.HasReceipt() {
		rs.raise(io.Unit, wire.ParseReceipt(header))
	}
}

func (rs receipts) raise(id cluster.UnitID, r wire.Receipt) { wire.Receipts(rs).Raise(id, r) }

// dropDestroyed forgets the volumes that are gone for good. One in the trash
// may come back, and its receipts may be all that shows its copies to be old.
func (rs receipts) dropDestroyed(d *cluster.Delta) {
	if !d.Full && len(d.DeletedVolumes) == len(d.Trashed) {
		return
	}
	exists := map[cluster.VolumeID]bool{}
	for _, id := range d.DeletedVolumes {
		exists[id] = false
	}
	for _, id := range d.Trashed {
		exists[id] = true
	}
	for _, v := range d.Volumes {
		exists[v.ID] = true
	}
	maps.DeleteFunc(rs, func(id cluster.UnitID, _ wire.Receipt) bool {
		kept, named := exists[id.Volume()]
		return !kept && (named || d.Full)
	})
}

// of returns the receipt that a piece's sender has. A forwarded piece keeps its sender's, since
// this gateway's may be higher and yet from copies that lack the sender's writes.
func (rs receipts) of(p *piece) wire.Receipt {
	if p.forwarded() && p.io.Seen != (wire.Receipt{}) {
		return p.io.Seen
	}
	return rs[p.io.Unit]
}

// show puts that in the piece, or the managers' if that is as high. Only theirs is sure to have a salt.
func (rs receipts) show(p *piece) {
	p.io.Seen = rs.of(p)
	if asked := p.round.asked; asked.Head.Compare(p.io.Seen.Head) > 0 || asked.Covers(p.io.Seen) {
		p.io.Seen = asked
	}
}

func (g *Gateway) answerSeen(ctx context.Context, from cluster.Identity, q wire.Seen) (receipts, wire.Code) {
	if young := attachReceiptsWait - time.Since(g.started); young > 0 && !wait.Sleep(ctx, young) {
		return nil, wire.Busy
	}
	return g.receiptsFor(from, q), wire.OK
}

// answerPoll is this gateway's part in member/canvass.go.
func (g *Gateway) answerPoll(_ context.Context, from cluster.Identity, q wire.Seen) (wire.Polled, wire.Code) {
	newest := max(g.member.View().NewestGateway(), g.member.Joined().Epoch)
	return wire.Polled{Receipts: wire.Receipts(g.receiptsFor(from, q)), NewestGateway: newest}, wire.OK
}

func (g *Gateway) receiptsFor(from cluster.Identity, q wire.Seen) receipts {
	found := receipts{}
	g.dispatcher.mu.Lock()
	defer g.dispatcher.mu.Unlock()
	for _, id := range q.Units {
		if r, ok := g.dispatcher.receipts[id]; ok {
			found[id] = r
		}
		if r, ok := g.trash.stored[from.Name][id]; ok {
			found.raise(id, r)
		}
	}
	return found
}

// answerStoreReceipts keeps the receipts of a server's only copies. A made-up one would stop its unit, so a server
// is believed only about those that it holds. A gateway that is too far behind the log to tell says Busy.
func (g *Gateway) answerStoreReceipts(_ context.Context, from cluster.Identity, stored wire.Receipts) (struct{}, wire.Code) {
	code, applied := wire.OK, cluster.Epoch(g.applied.Load())
	g.dispatcher.mu.Lock()
	defer g.dispatcher.mu.Unlock()
	server := g.routes.view.Named(from.Name)
	for id, r := range stored {
		switch unit := g.routes.units[id]; {
		case unit != nil && server != nil && slices.Contains(unit.currentCopies(), server.ID):
			g.dispatcher.receipts.raise(id, r)
		case g.trash.has(id):
			if !g.trash.storeReceipts(from.Name, id, r) {
				code = wire.Busy // so that the server asks another gateway
			}
		case r.Head.Epoch > applied:
			code = wire.Busy
		}
	}
	return struct{}{}, code
}
