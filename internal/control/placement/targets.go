package placement

import (
	"slices"

	"causeway/internal/cluster"
)

// A running move may have ended in a lost end of the log (gap.go), and its target have gone on alone. The old copies
// show nothing of that if they stopped, or were cut off, before they heard. So after a gap the unit's record names the target
// until it has been heard or given up, and the copies wait for it (replica/targets.go).
//
// A move that began or was resumed in the lost end needs nothing here: before it can end, the old copies' heads are in that epoch.

// awaitTargets runs in the gap's epoch.
func (t *txn) awaitTargets() {
	for _, n := range t.p.Nodes {
		if !n.Unheard || n.DiskLost {
			continue
		}
		for _, u := range t.Held(n.ID) {
			if u.Target == n.ID && !u.Paused && !slices.Contains(u.UnheardTargets, n.ID) {
				t.edit(u, func() { u.UnheardTargets = append(slices.Clone(u.UnheardTargets), n.ID) })
				n.AwaitedBy = append(n.AwaitedBy, u.ID)
			}
		}
	}
}

// stopAwaiting lets the units go on that wait for a server as their target, even if the move has been cancelled since.
func (t *txn) stopAwaiting(n *Node) {
	for _, id := range n.AwaitedBy {
		u := t.Unit(id)
		if u == nil || !slices.Contains(u.UnheardTargets, n.ID) {
			continue
		}
		var rest []cluster.NodeID
		for _, other := range u.UnheardTargets {
			if other != n.ID {
				rest = append(rest, other)
			}
		}
		t.edit(u, func() { u.UnheardTargets = rest })
	}
	n.AwaitedBy = nil
}
