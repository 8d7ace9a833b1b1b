package policy

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// watchRebuilds notes the servers whose copies are being rebuilt elsewhere, because they were away or lost their disks.
func (b *Planner) watchRebuilds() {
	for _, u := range b.state.Moves() {
		wasGone := u.Cause == placement.MoveRebuild || u.Cause == placement.MoveLost || u.Cause == placement.MoveApproved
		if wasGone && !u.Paused && u.Stale(u.Leaving) {
			b.rebuilding[u.Leaving] = true
		}
	}
}

// restOfRebuild returns what a server gives up though it has come back during its rebuild, or nil. Those are
// the copies that it has come back without: the whole fleet makes them far sooner than its one disk takes them.
// It is refilled meanwhile, and the first to finish counts.
func (b *Planner) restOfRebuild(n *placement.Node) *departure {
	if !b.rebuilding[n.ID] {
		return nil
	}
	units := slices.DeleteFunc(b.state.Held(n.ID), func(u *placement.Unit) bool { return !b.lacksMost(u, n.ID) })
	if len(units) == 0 {
		delete(b.rebuilding, n.ID)
		return nil
	}
	units = slices.DeleteFunc(units, func(u *placement.Unit) bool { _, known := b.size(u); return !known })
	measured := b.measurement(n.ID).bytes != nil
	return &departure{
		Node: n, cause: placement.MoveRebuild, emptied: true, units: units, due: measured && len(units) > 0,
		why: "it has come back without their data",
	}
}

// lacksMost reports whether a server's copy is stale, and is not known to hold half of the unit's bytes.
func (b *Planner) lacksMost(u *placement.Unit, server cluster.NodeID) bool {
	if !u.Stale(server) {
		return false
	}
	size, _ := b.size(u)
	return b.measurement(server).bytes[u.ID] < size/2
}
