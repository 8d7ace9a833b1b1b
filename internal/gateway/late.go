package gateway

import (
	"maps"
	"slices"
	"time"

	"causeway/internal/base/median"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/transport/timing"
)

// lateWrites finds the late writes to units that can do without a copy. Only their gateway sees those that wait
// before a narrow port. The copies then find out among themselves whether one of them is to blame.
type lateWrites struct {
	usual median.Running
	// named has when each unit's copies were last told.
	named map[cluster.UnitID]time.Time
	// Writes have been late from since until last, and none has been prompt meanwhile.
	since, last time.Time
	share       member.Share
}

// fleetLateHints is the fleet's budget of late writes to name in a second. Each costs its copies 3 MiB of echoes.
const fleetLateHints = 1000

// age includes the wait for its turn.
func (p *piece) age(now time.Time) time.Duration { return p.io.Waited + now.Sub(p.stampedAt) }

func (l *lateWrites) patience() time.Duration {
	return max(timing.Stall, timing.LateTimes*l.usual.Value())
}

// answered takes how long a write took.
func (l *lateWrites) answered(took time.Duration) {
	if took < l.patience() {
		l.last = time.Time{}
	}
	l.usual.Add(took)
}

// haveLasted takes the finding that some write is late. It reports whether all have been for a while.
func (l *lateWrites) haveLasted(now time.Time) bool {
	if now.Sub(l.last) > timing.Retry {
		l.since = now
	}
	l.last = now
	return now.Sub(l.since) >= timing.Recent
}

// dropsLateCopies reports whether a unit could go on without one, and still have its writes on two disks.
func (r *routes) dropsLateCopies(u *route) bool {
	return u.hasSpare() || u != nil && u.current == cluster.MinCopies && r.view.Level >= cluster.LateCopyLevel
}

// lateUnits has the age of each unit's oldest late write.
type lateUnits map[cluster.UnitID]time.Duration

// commonServers returns the servers that have a copy of most of some units. If there is none, no one server is to blame.
func (r *routes) commonServers(late lateUnits) map[cluster.NodeID]int {
	copies := map[cluster.NodeID]int{}
	for id := range late {
		for _, server := range r.units[id].currentCopies() {
			copies[server]++
		}
	}
	maps.DeleteFunc(copies, func(_ cluster.NodeID, n int) bool { return 2*n <= len(late) })
	return copies
}

func (r *routes) hintLate(slow []*piece, now time.Time) {
	l := &r.lateWrites
	patience, units := l.patience(), lateUnits{}
	for _, p := range slow {
		if p.io.Op.Writes() && p.to.kind == wire.KindIO && p.age(now) >= patience && r.dropsLateCopies(r.units[p.io.Unit]) {
			units[p.io.Unit] = max(units[p.io.Unit], p.age(now))
		}
	}
	if len(units) == 0 {
		return
	}
	// Races only add load if this gateway's own port is the cause, or an overload.
	var suspects map[cluster.NodeID]int
	if crawling := l.usual.Value() >= timing.Recent; !l.haveLasted(now) && !crawling {
		suspects = r.commonServers(units)
	}
	late := map[cluster.NodeID][]cluster.UnitID{}
	for id, age := range units {
		unit := r.units[id]
		if now.Sub(l.named[id]) < max(patience, age/2) || overdue(r.peer(unit.primary)) { // which has a hint of its own
			continue
		}
		isSuspect := func(server cluster.NodeID) bool { return suspects[server] > 0 }
		if !unit.hasSpare() && !slices.ContainsFunc(unit.currentCopies(), isSuspect) {
			continue
		}
		if !r.view.Spend(&l.share, fleetLateHints) {
			break
		}
		if l.named == nil {
			l.named = map[cluster.UnitID]time.Time{}
		}
		maps.DeleteFunc(l.named, func(_ cluster.UnitID, at time.Time) bool { return now.Sub(at) > timing.Retry })
		l.named[id] = now
		for _, server := range unit.currentCopies() {
			late[server] = append(late[server], id)
		}
	}
	for id, units := range late {
		if peer := r.peer(id); peer != nil && !overdue(peer) {
			go r.sendHint(id, peer, &wire.FailoverHint{Late: units})
		}
	}
}
