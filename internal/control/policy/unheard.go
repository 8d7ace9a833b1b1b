package policy

import (
	"slices"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// Applied returns the last epoch that a node's process has reported applying.
// It is zero if there is no such report, or the epoch is not of this log.
func (b *Planner) Applied(n *placement.Node) cluster.Epoch {
	if r, _ := b.matrix.Latest(n.ID); r != nil && r.Joined == n.Joined && b.state.Knows(r.Applied) {
		return r.Applied
	}
	return 0
}

// waitsForUnheard adds the pairs that would go on without a server, had it been heard since the last gap.
func (b *Planner) waitsForUnheard(groups waitGroups, n *placement.Node, out func(cluster.NodeID) bool) {
	if !n.Unheard {
		return
	}
	for _, u := range b.state.Held(n.ID) {
		other := u.Other(n.ID)
		switch {
		case u.Degraded || !u.Current(n.ID) || out(other) || !out(n.ID) && !b.matrix.NoRoute(other, n.ID):
		case b.addForAbsent(groups, u, n):
		case b.inTouch(n, other):
			groups.addWhileHeard(u, b.state.Node(other), n)
		default:
			groups.add(u, Wait{Server: other, For: n.ID, Offer: other},
				"%s may not go on alone, because most managers restarted together and have not heard %s since, which could show that their disks are old: bring %[2]s back, or accept %[1]s's copy.",
				b.state.Name(other), n.Name)
		}
	}
}

// waitsForGateways adds the units that a server's earlier process may still be serving.
func (b *Planner) waitsForGateways(groups waitGroups, n *placement.Node) {
	if !n.Contests {
		return
	}
	var behind []cluster.NodeID
	for _, g := range b.state.Gateways() {
		if b.Applied(g) < n.Overlap {
			behind = append(behind, g.ID)
		}
	}
	if len(behind) == 0 {
		return
	}
	gateways := words.Some(b.state.Names(behind), len(behind))
	silent := slices.ContainsFunc(behind, func(id cluster.NodeID) bool { return !b.matrix.Fresh(id) })
	for _, u := range b.state.Held(n.ID) {
		switch {
		case !u.Contested() || !u.Current(n.ID):
		case !silent:
			groups.addWhileHeard(u, n, b.state.Node(behind[0]))
		default:
			groups.add(u, Wait{Server: n.ID, For: behind[0], Offer: n.ID},
				"%s has started in another place, and its earlier process may still answer %s: bring back or remove those gateways, or make sure that the earlier process has ended and accept %[1]s's copy.",
				n.Name, gateways)
		}
	}
}
