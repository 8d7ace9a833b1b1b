package policy

import (
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// lostHeads is how far the copies of lost units have come, by server. Only advice rests on it.
type lostHeads map[cluster.NodeID]map[cluster.UnitID]cluster.Head

// lostHeads leaves out the servers that have no fresh report.
func (b *Planner) lostHeads() lostHeads {
	heads := lostHeads{}
	for _, n := range b.nodes(cluster.Server) {
		status, fresh := b.report(n)
		if !fresh || n.DiskLost {
			continue
		}
		heads[n.ID] = map[cluster.UnitID]cluster.Head{}
		for _, c := range status.Lost {
			heads[n.ID][c.Unit] = c.Head()
		}
	}
	return heads
}

// hasOldCopy reports whether the disk on which a unit's primary has come back has a copy of it, to which a log could be added.
func (h lostHeads) hasOldCopy(u *placement.Unit) bool { return h[u.Primary][u.ID] != cluster.Head{} }

// isOldSpare reports whether a spare is behind a stale copy, and so on an old or empty disk.
// A server that names no head has an empty copy only if it has heard of the unit.
func (b *Planner) isOldSpare(h lostHeads, u *placement.Unit, spare, stale cluster.NodeID) bool {
	n, own, other := b.state.Node(spare), h[spare][u.ID], h[stale][u.ID]
	hasHeard := func() bool { return b.Applied(n) >= u.Epoch || b.state.KnowsItsUnits(&n.Node, b.Applied(n)) }
	return h[spare] != nil && u.Counts(other) && own.Compare(other) < 0 && (own != cluster.Head{} || hasHeard())
}

// favourPrimary reports whether the other disk on which a unit's primary has come back is ahead of a stale copy.
// A head from before an accepted loss is of a history that was passed over.
func (h lostHeads) favourPrimary(u *placement.Unit, stale cluster.NodeID) bool {
	own := h[u.Primary][u.ID]
	return !u.LostInRestore() && h[stale] != nil && u.Counts(own) && own.Compare(h[stale][u.ID]) > 0
}

// unweighed returns a server that is back with a copy which the unit went on without, or zero.
// No copy of a lost unit serves, so none has compared its head with that one's.
func (b *Planner) unweighed(u *placement.Unit, stale cluster.NodeID) cluster.NodeID {
	for _, a := range u.Quarantined {
		mayBeAhead := a.Declared && !a.Stale || a.Head != cluster.Head{}
		if n := b.state.Node(a.Server); mayBeAhead && a.Server != stale && !n.DiskLost && !n.Down {
			return a.Server
		}
	}
	return 0
}
