package gateway

import (
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// A re-read is a read that overlaps a stalled write. It may have to wait for that write, which no hedge can help, and so for a
// failover. Its unit's other reads need not. So it takes no room in a window, and re-reads leave half of a flow free.
// Those beyond that are parked: under way as far as deadlines go, but unsent.
//
// Another gateway's writes are not known here. So a read that a copy keeps waiting while its partner is silent is taken for a re-read too.
//
// No right answer rests on this. Servers put reads and writes in order.

// stalledWrites has the ranges of the writes whose units had answered no write for a while, and of the re-reads
// that stand for other gateways' writes, as of the last review.
type stalledWrites map[cluster.UnitID][]span

type span struct{ from, to int64 }

func (w stalledWrites) renew(pieces *pieceList, now time.Time) {
	clear(w)
	for p := range pieces.all() {
		stalled := p.io.Op.Writes() && now.Sub(p.began) >= timing.LateRead && now.Sub(p.flow.movedAt) >= timing.LateRead
		if stalled || p.reread && p.stage != parked {
			w[p.io.Unit] = append(w[p.io.Unit], span{p.io.Offset, p.io.Offset + p.io.Length})
		}
	}
}

// holdUp reports whether a piece is a re-read. A forwarded one is left to its sender.
func (w stalledWrites) holdUp(p *piece) bool {
	if len(w) == 0 || p.io.Op != wire.Read || p.forwarded() {
		return false
	}
	return slices.ContainsFunc(w[p.io.Unit], func(s span) bool { return p.overlaps(s.from, s.to) })
}

// enter reports whether a piece is now under way. If not, it is in its flow's queue.
func (d *dispatcher) enter(p *piece) bool {
	p.flow, p.stage = d.flows.of(p), dispatched
	if d.stalled.holdUp(p) {
		d.admission.release(p)
		if p.flow.halfFull() {
			p.stage = parked
		}
	}
	return d.flows.enter(p)
}

// findReread reports whether a read that is under way has turned out to be a re-read, and parks it if it must.
func (d *dispatcher) findReread(p *piece, now time.Time) bool {
	if !d.hedger.isKeptForAWrite(p, now) {
		return false
	}
	p.reread = true
	if !p.forwarded() && p.flow.halfFull() {
		d.recall(p)
		p.hedging.end()
		d.leave(p)
		p.stage = parked
		d.flows.count(p, 1)
	}
	return true
}

// usualFailover is longer than one takes by default. A sender that is given a piece back changes gateways, which a shorter wait is not worth.
const usualFailover = timing.Retry / 2

// isKeptForAWrite reports whether one copy is silent, and another has long had a read or keeps refusing it.
func (h *hedger) isKeptForAWrite(p *piece, now time.Time) bool {
	state, hasData := &p.hedging, p.parallel.named != (wire.Sessions{})
	if !state.late || hasData || now.Sub(state.since) < max(timing.Queue, h.policy.Patience()) {
		return false
	}
	switch silent := h.silentCopy(p); {
	case silent == nil, p.forwarded() && silent.Silent() < usualFailover:
		return false
	case silent == p.to.peer:
		return state.tries >= hedgeTries && state.call == nil
	}
	return p.to.peer != nil && !p.lane.BehindQueue()
}

// silentCopy returns the first current copy of a piece's unit whose silence nothing explains, or nil.
func (h *hedger) silentCopy(p *piece) *link.Peer {
	unit := h.routes.units[p.io.Unit]
	if unit == nil {
		return nil
	}
	for _, id := range unit.currentCopies() {
		if peer := h.routes.peer(id); peer != nil && suspect(peer) && !peer.BehindQueue() {
			return peer
		}
	}
	return nil
}

// unpark lets a parked piece into its flow, if it is time to. It reports whether that has put it in the queue.
func (d *dispatcher) unpark(p *piece) (queued bool) {
	if p.stage != parked || p.flow.halfFull() && (p.reread && d.hedger.silentCopy(p) != nil || d.stalled.holdUp(p)) {
		return false
	}
	d.flows.count(p, -1)
	p.stage = dispatched
	if d.flows.enter(p) {
		return false
	}
	d.pieces.remove(p)
	return true
}
