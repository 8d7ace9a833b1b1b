package gateway

import (
	"time"

	"causeway/internal/base/median"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// lateWrites finds the late writes to units that can spare a copy. Only their gateway sees those that wait
// before a narrow port. The copies then find out among themselves whether one of them is to blame.
type lateWrites struct {
	usual median.Running
	// named has the units whose copies have been told since a time.
	named map[cluster.UnitID]bool
	since time.Time
}

// age includes the wait for its turn.
func (p *piece) age(now time.Time) time.Duration { return p.io.Waited + now.Sub(p.stampedAt) }

func (r *routes) hintLate(slow []*piece, now time.Time) {
	l := &r.lateWrites
	patience := max(timing.Stall, timing.LateTimes*l.usual.Value())
	late := map[cluster.NodeID][]cluster.UnitID{}
	for _, p := range slow {
		unit := r.units[p.io.Unit]
		if !unit.hasSpare() || !p.io.Op.Writes() || p.to.kind != wire.KindIO || p.age(now) < patience {
			continue
		}
		if now.Sub(l.since) >= patience {
			l.named, l.since = map[cluster.UnitID]bool{}, now
		}
		if l.named[p.io.Unit] {
			continue
		}
		l.named[p.io.Unit] = true
		for _, id := range unit.currentCopies() {
			late[id] = append(late[id], p.io.Unit)
		}
	}
	for id, units := range late {
		if peer := r.peer(id); peer != nil && !overdue(peer) {
			go r.sendHint(id, peer, &wire.FailoverHint{Late: units})
		}
	}
}
