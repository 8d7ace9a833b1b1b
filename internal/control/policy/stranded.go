package policy

import (
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// A gateway that is down may be dead, or may be cut off with its clients and giving
// them errors. So nobody knows that they are served until they turn up at another, which only an
// attach can be seen to do: one host may have plain connections through several gateways.
// The log lists its plain writers, and its last report the other clients. A manager that has
// restarted since has no such report, and so cannot tell which volumes are concerned.

// late reports whether a node has missed a report.
func (b *Planner) late(n *placement.Node) bool {
	last, at := b.matrix.Latest(n.ID)
	return last == nil || b.now-at > wire.ReportEvery*3/2
}

// gone reports whether a node is down, and has not been heard from since. The
// verdict can come before its last report is stale, and outlasts its return.
func (b *Planner) gone(n *placement.Node) bool { return n.Down && b.late(n) }

// watchStranded follows the clients of the gateways that have fallen silent.
func (b *Planner) watchStranded() {
	earlier, sought := b.stranded, map[wire.User]bool{}
	b.stranded = map[cluster.NodeID][]wire.User{}
	var reporting [][]wire.User
	for _, g := range b.nodes(cluster.Gateway) {
		last, _ := b.matrix.Latest(g.ID)
		if !b.late(g) {
			reporting = append(reporting, last.Status.Reachability.Users)
			continue
		}
		users, known := earlier[g.ID]
		if !known && last != nil {
			users = slices.Clone(last.Status.Reachability.Users)
		}
		b.stranded[g.ID] = users
		for _, u := range users {
			sought[u] = true
		}
	}
	if len(sought) == 0 {
		return
	}
	for _, users := range reporting {
		for _, u := range users {
			if u.Process != 0 {
				delete(sought, u)
			}
		}
	}
	for g, users := range b.stranded {
		b.stranded[g] = slices.DeleteFunc(users, func(u wire.User) bool { return !sought[u] })
	}
}

// findStranded finds the volumes with a client on a gateway that is gone.
func (b *Planner) findStranded(e *serviceEvidence) {
	gone, named := map[cluster.NodeID]*placement.Node{}, map[cluster.NodeID]bool{}
	for _, g := range b.nodes(cluster.Gateway) {
		if !b.gone(g) {
			continue
		}
		gone[g.ID] = g
		if last, _ := b.matrix.Latest(g.ID); last == nil && !g.Draining {
			e.everywhere = firstCause(e.everywhere, forgottenGateway)
			e.gateways[forgottenGateway] = append(e.gateways[forgottenGateway], g.ID)
		}
		for _, u := range b.stranded[g.ID] {
			e.volumes[u.Volume], named[g.ID] = strandedClient, true
		}
	}
	if len(gone) == 0 {
		return
	}
	for g, v := range b.plainWriters() {
		if gone[g] != nil {
			e.volumes[v.ID], named[g] = strandedClient, true
		}
	}
	e.gateways[strandedClient] = slices.Collect(maps.Keys(named))
}
