package gateway

import (
	"maps"
	"time"

	"causeway/internal/base/median"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/transport/timing"
)

// lateWrites finds the late writes to units that can spare a copy. Only their gateway sees those that wait
// before a narrow port. The copies then find out among themselves whether one of them is to blame.
type lateWrites struct {
	usual median.Running
	// named has when each unit's copies were last told.
	named map[cluster.UnitID]time.Time
	share member.Share
}

// fleetLateHints is the fleet's budget of late writes to name in a second. Each costs its copies 3 MiB of echoes.
const fleetLateHints = 1000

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
		if now.Sub(l.named[p.io.Unit]) < max(patience, p.age(now)/2) || overdue(r.peer(unit.primary)) { // which has a hint of its own
			continue
		}
		if !r.view.Spend(&l.share, fleetLateHints) {
			break
		}
		if l.named == nil {
			l.named = map[cluster.UnitID]time.Time{}
		}
		maps.DeleteFunc(l.named, func(_ cluster.UnitID, at time.Time) bool { return now.Sub(at) > timing.Retry })
		l.named[p.io.Unit] = now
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
