package gateway

import (
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Servers ask only gateways for receipts, and a gateway forgets its own when it stops. So an
// attach leaves its receipts with the gateway that takes its heartbeats, and again with each new one.

// attachReceiptsWait is how long a new gateway keeps servers waiting, so that attaches can find it first.
const attachReceiptsWait = 3 * beatEvery

// storeAttachReceipts keeps the receipts of an attach that may write to a volume. The unit's
// copies may have asked this gateway already, so it shows them any that is news to it.
func (g *Gateway) storeAttachReceipts(v *cluster.Volume, left receipts) {
	d := g.dispatcher
	for id, r := range left {
		r = g.member.View().ReceiptKey.Open(id, r)
		if r == (wire.Receipt{}) || id.Volume() != v.ID || id.Index() >= v.Units() {
			continue
		}
		d.mu.Lock()
		known := d.receipts[id]
		d.receipts.raise(id, r)
		d.mu.Unlock()
		if known.Since != r.Since || known.Head.Compare(r.Head) < 0 {
			g.showCopies(id, r)
		}
	}
}

// showCopies has a unit's primary weigh a receipt.
func (g *Gateway) showCopies(id cluster.UnitID, r wire.Receipt) {
	cheapest := wire.IO{Op: wire.Map, Unit: id, Length: cluster.BlockSize, Seen: r} // it reads nothing from the disk
	p := newPiece(cheapest, terms{}.lasting(time.Now(), g.pipeline.deadline()))
	p.source, p.done = forwarder, func(wire.Code, []byte, buf.Buf) {}
	g.dispatcher.submit(p)
}
