package policy

import (
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// Absentees are the absent nodes that keep restarted copies from serving.
type Absentees struct {
	Managers          []string
	Gateways, Servers []cluster.NodeID
	// Units are those that wait for them.
	Units []cluster.UnitID
}

// ForAbsentNode reports whether going on without some absent node would end the wait.
func (w Wait) ForAbsentNode() bool { return w.Absent || w.Gateway || w.Manager != "" }

// Absentees returns every node that must return, or be given up, before the restarted copies can serve.
// A copy reports one wait at a time, so this also names the nodes that it would wait for next.
func (b *Planner) Absentees() (a Absentees) {
	units, servers := map[cluster.UnitID]bool{}, map[cluster.NodeID]bool{}
	for _, w := range b.waits() {
		if !w.ForAbsentNode() {
			continue
		}
		if w.Absent {
			servers[w.For] = true
		}
		for _, id := range w.Units {
			units[id] = true
		}
	}
	if len(units) == 0 {
		return a
	}
	for id := range units {
		u := b.state.Unit(id)
		for server, duty := range u.Duties() {
			if n := b.state.Node(server); b.Absent(n) && isAwaited(u, n, duty) {
				servers[server] = true
			}
		}
	}
	a.Units, a.Servers = slices.Sorted(maps.Keys(units)), slices.Sorted(maps.Keys(servers))
	for _, g := range b.state.Gateways() {
		if !b.matrix.Fresh(g.ID) {
			a.Gateways = append(a.Gateways, g.ID)
		}
	}
	for _, n := range b.nodes(cluster.Server) {
		a.Managers = append(a.Managers, b.said(n).AwaitedManagers...)
	}
	a.Managers = slices.Compact(slices.Sorted(slices.Values(a.Managers)))
	return a
}

// isAwaited reports whether a unit's restarted copies wait for a server that has one of its duties.
func isAwaited(u *placement.Unit, n *placement.Node, duty placement.Duty) bool {
	if duty == placement.DeputyLog {
		return !u.Deputy.GivenUp && !n.Removed
	}
	return !n.DiskLost && (duty == placement.CurrentCopy || duty.Has(placement.Holding) && n.MayBeAhead)
}

// waitingUnits returns the units of some waits, as a set.
func waitingUnits(waits []Wait) map[cluster.UnitID]bool {
	waiting := map[cluster.UnitID]bool{}
	for _, w := range waits {
		for _, id := range w.Units {
			waiting[id] = true
		}
	}
	return waiting
}

// canMoveOff reports whether any unit would leave a server once its time had come. A unit that waits has no copy
// that may send it, and any unit needs a working server outside the racks of its other copies.
func (b *Planner) canMoveOff(server cluster.NodeID, waiting map[cluster.UnitID]bool) bool {
	if b.state.Switches().MovesPaused {
		return false
	}
	racks := map[string]bool{}
	for _, n := range b.nodes(cluster.Server) {
		if n.ID != server && !n.Draining && !n.DiskLost && !b.Absent(n) {
			racks[n.Rack] = true
		}
	}
	for u := range b.state.EachHeld(server) {
		for rack := range racks {
			if !waiting[u.ID] && !b.state.InRack(u.OtherCopies(server), rack) {
				return true
			}
		}
	}
	return false
}
