package gateway

import (
	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// A gateway reads a sender's pieces in order, and only as it has memory for them. Those with no route must not hold
// that memory, or the pieces behind them would wait too. Nor can they just be given back, since they would come again at once.
//
// So such a piece gives its memory up, and a read of its first byte stands in for it. That looks for a route, prompts a failover
// and uses up the gateway's turn as the piece would have. If it is answered, the sender hears Stale, and sends the piece here again.
//
// The sender never gets the stand-in's own answer. To it this is one more attempt that may or may not have taken effect.
// And that answer ends both signs of a missing route, so the next attempt is made in full.
//
// A read that awaits an absent copy has a route, so its stand-in would be answered at once, and the read would come again and again.
// That stand-in goes only if the placement changes. Otherwise the gateway's turn runs out, and the sender hears the refusal.

// hasNoRoute reports whether a piece's unit is refusing requests or its peer is silent, and no queue explains that.
func (ds *deadlines) hasNoRoute(p *piece) bool {
	silent := p.to.peer != nil && p.to.peer.Silent() >= ds.stallAfter
	return (silent || p.flow.refused) && (p.lane == nil || !p.lane.BehindQueue())
}

// makeWay replaces a forwarded piece with its stand-in, if it cannot be served and holds its sender's other pieces up.
func (d *dispatcher) makeWay(p *piece) {
	if p.request == nil || !p.awaitsCopy && !d.deadlines.hasNoRoute(p) || !p.request.HoldsUpOthers() {
		return
	}
	d.recall(p)
	p.useStandIn()
	if p.awaitsCopy {
		p.retryAt = p.deadline
	}
}

// wouldPileUp reports whether a large piece that has just come may be in a late peer's queue already. A queue that is
// new looks like a cut until something comes through it. Meanwhile a piece goes round the gateways, and would leave a copy at each turn.
func (ds *deadlines) wouldPileUp(p *piece, to *link.Peer) bool {
	return p.request != nil && p.again && p.attempt == 0 && p.size() > wire.ParallelLimit && overdue(to) && !to.BehindQueue()
}

func (p *piece) useStandIn() {
	p.io, p.probing, p.seeksRoute = p.firstByte(), false, true
	p.request.DropBody()
	p.request, p.body = nil, buf.Buf{}
	done := p.done
	p.done = func(code wire.Code, _ []byte, _ buf.Buf) {
		if code != wire.TimedOut && !retriable(code) {
			code = wire.Stale
		}
		done(code, nil, buf.Buf{})
	}
}

func (p *piece) firstByte() wire.IO {
	return wire.IO{Op: wire.Read, Unit: p.io.Unit, Epoch: p.io.Epoch, Offset: p.io.Offset, Length: min(p.io.Length, 1),
		Snapshot: p.io.Snapshot, Joined: p.io.Joined, Swapped: p.io.Swapped, Seen: p.io.Seen}
}
