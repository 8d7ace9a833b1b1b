package gateway

import (
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// A re-read is a read that overlaps a stalled write. It may have to wait for that write, which no hedge can help, and so for a
// failover. Its unit's other reads need not. So it takes no room in a window, and re-reads leave half of a flow free.
// Those beyond that are parked: under way as far as deadlines go, but unsent.
//
// No right answer rests on this. Servers put reads and writes in order.

// stalledWrites has the ranges of the writes whose units had answered no write for a while, as of the last review.
type stalledWrites map[cluster.UnitID][]span

type span struct{ from, to int64 }

func (w stalledWrites) renew(pieces *pieceList, now time.Time) {
	clear(w)
	for p := range pieces.all() {
		if p.io.Op.Writes() && now.Sub(p.began) >= timing.LateRead && now.Sub(p.flow.movedAt) >= timing.LateRead {
			w[p.io.Unit] = append(w[p.io.Unit], span{p.io.Offset, p.io.Offset + p.io.Length})
		}
	}
}

// holdUp reports whether a piece is a re-read. A forwarded one is left to its sender.
func (w stalledWrites) holdUp(p *piece) bool {
	if len(w) == 0 || p.io.Op != wire.Read || p.forwarded {
		return false
	}
	return slices.ContainsFunc(w[p.io.Unit], func(s span) bool { return p.overlaps(s.from, s.to) })
}

// enter reports whether a piece is now under way. If not, it is in its flow's queue.
func (d *dispatcher) enter(p *piece) bool {
	p.flow = d.flows.of(p)
	if d.stalled.holdUp(p) {
		d.admission.release(p)
		p.parked = p.flow.halfFull()
	}
	return d.flows.enter(p)
}

// unpark lets a parked piece into its flow, if it is time to. It reports whether that has put it in the queue.
func (d *dispatcher) unpark(p *piece) (queued bool) {
	if !p.parked || p.flow.halfFull() && d.stalled.holdUp(p) {
		return false
	}
	d.flows.count(p, -1)
	p.parked = false
	if d.flows.enter(p) {
		return false
	}
	d.pieces.remove(p)
	return true
}
