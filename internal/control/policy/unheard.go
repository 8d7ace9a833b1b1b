package policy

import (
	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// Applied returns the last epoch that a node's process has reported applying.
// It is zero if there is no such report, or the epoch is not of this log.
func (b *Clerk) Applied(n *placement.Node) cluster.Epoch {
	if r, _ := b.matrix.Latest(n.ID); r != nil && r.Joined == n.Joined && b.state.Knows(r.Applied) {
		return r.Applied
	}
	return 0
}

// waitsForUnheard adds the units that would go on without a server, had it been heard since the last gap.
func (b *Planner) waitsForUnheard(groups waitGroups, n *placement.Node, out func(cluster.NodeID) bool) {
	if !n.Unheard {
		return
	}
	for _, u := range b.state.Held(n.ID) {
		other := b.survivor(u, n.ID)
		switch {
		case u.Degraded || !u.Current(n.ID) || b.state.MayDrop(u, other, n.ID) || out(other) || !out(n.ID) && !b.matrix.NoRoute(other, n.ID):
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

// addForPendingReplica adds a unit whose copy on n waits for a server that may have been counted in a lost end of the log.
func (b *Planner) addForPendingReplica(groups waitGroups, u *placement.Unit, n, pendingReplica *placement.Node) {
	switch {
	case pendingReplica == nil || !pendingReplica.MayBeAhead: // the report is out of date
	case b.addForAbsent(groups, u, pendingReplica):
	default:
		groups.addWhileHeard(u, n, pendingReplica)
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
	for _, u := range b.state.Held(n.ID) {
		switch {
		case !u.Contested() || !u.Current(n.ID):
		case len(behind) == 0:
			groups.add(u, Wait{Server: n.ID}, "After a restart, %s waits for the log to note that every gateway has heard of it: this ends by itself.", n.Name)
		default:
			b.addForGateways(groups, u, n, behind)
		}
	}
}

// addForGateways adds a unit whose restarted copy waits for some gateways: to hear of its new process, or to give it their receipts.
// Those that are silent hold up all such servers alike, which therefore share one group.
func (b *Planner) addForGateways(groups waitGroups, u *placement.Unit, n *placement.Node, awaited []cluster.NodeID) {
	var silent, running []cluster.NodeID
	for _, id := range awaited {
		switch g := b.state.Node(id); {
		case g == nil || g.Removed:
		case b.matrix.Fresh(id) && !b.matrix.NoRoute(n.ID, id):
			running = append(running, id)
		default:
			silent = append(silent, id)
		}
	}
	if len(silent) > 0 {
		groups.add(u, Wait{Server: n.ID, For: silent[0], Gateway: true},
			"After a restart, servers wait for %s, which may know of writes that they lack, or may still be served by an earlier process of theirs: bring back or remove those gateways. "+
				"Removing them loses nothing unless a server's disk was reverted to an earlier state, or a server was cloned while it ran.", words.Some(b.state.Names(silent), len(silent)))
	} else if len(running) > 0 {
		groups.addWhileHeard(u, n, b.state.Node(running[0]))
	} else if len(awaited) > 0 {
		groups.add(u, Wait{Server: n.ID}, "After a restart, %s has yet to hear that the gateways for which it waits were removed: this ends by itself.", n.Name)
	}
}

// addForManagers adds a unit whose restarted copy waits for the floors of some managers.
func (g waitGroups) addForManagers(u *placement.Unit, n *placement.Node, awaited []string) {
	if len(awaited) > 0 {
		g.add(u, Wait{Server: n.ID, Manager: awaited[0]},
			"After a restart, servers wait for %s, which may know of writes that they lack: bring back those managers, or go on without them. "+
				"That loses nothing unless a server's disk was reverted to an earlier state.", words.And(awaited))
	}
}

func (b *Planner) mayBeAhead(id cluster.NodeID) bool { return b.state.Node(id).MayBeAhead }
