package gateway

import (
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

const (
	// hintAfter is how long a primary may be silent before its secondary is told.
	hintAfter = 40 * time.Millisecond
	hintEvery = 100 * time.Millisecond
)

// sentHint is the last hint to one secondary.
type sentHint struct {
	at    time.Time
	units int
	call  link.CallID
}

// waiting sends hints to the secondaries of units whose primaries are silent or stuck.
// A secondary has no other way to learn that it is needed.
func (r *routes) waiting(slow []*piece, now time.Time) {
	hints := map[cluster.NodeID]*wire.FailoverHint{}
	named := map[cluster.UnitID]bool{}
	for _, p := range slow {
		unit := r.units[p.io.Unit]
		if unit == nil || unit.secondary == 0 || named[p.io.Unit] || r.handingOver() {
			continue
		}
		if peer := r.peer(unit.secondary); p.forwarded && peer != nil && p.to.peer != nil && p.to.peer.Stalled() && !peer.Stalled() {
			peer.Probe() // so that, if this gateway is the one cut off, both copies fall silent together
		}
		stalled := p.busyIn == unit.epoch && p.busyAt.Sub(p.stampedAt) >= r.view.Settings.StallAfter
		if !stalled && r.silent(unit.primary) < hintAfter {
			continue
		}
		n := hints[unit.secondary]
		if n == nil {
			n = &wire.FailoverHint{}
			hints[unit.secondary] = n
		}
		if named[p.io.Unit] = true; stalled {
			n.Stalled = append(n.Stalled, p.io.Unit)
		} else {
			n.Silent = append(n.Silent, p.io.Unit)
		}
	}
	for id, n := range hints {
		peer, last := r.peer(id), r.hints[id]
		units := len(n.Silent) + 2*len(n.Stalled)
		if peer == nil || last != nil && now.Sub(last.at) < hintEvery && units <= last.units {
			continue
		}
		call := peer.Call(wire.KindFailoverHint, wire.Marshal(n), buf.Buf{}, nil)
		if last != nil {
			peer.Cancel(last.call)
		}
		r.hints[id] = &sentHint{at: now, units: units, call: call}
	}
}
