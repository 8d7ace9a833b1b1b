package admin

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/consensus"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

// remainder is the nodes that would be left if some servers were stopped. Only a fresh report shows that one of them has a link.
type remainder struct {
	manager.Evidence
	nodes []*placement.Node
}

func remainderOf(e manager.Evidence, stopped []cluster.NodeID) remainder {
	r := remainder{Evidence: e}
	for _, n := range e.State.Nodes() {
		if !n.Removed && !n.Maintenance && !slices.Contains(stopped, n.ID) {
			r.nodes = append(r.nodes, n)
		}
	}
	return r
}

func isGateway(n *placement.Node) bool { return n.Role == cluster.Gateway }

// reachGateways returns the nodes that are joined to a gateway. With no gateway in service it returns all, since no stop could cut a client off.
func (r remainder) reachGateways() map[cluster.NodeID]bool {
	none := !slices.ContainsFunc(r.nodes, isGateway)
	return r.joinedTo(func(n *placement.Node) bool { return none || isGateway(n) && r.Matrix.Fresh(n.ID) })
}

// reachManagers returns the nodes that are joined to most managers, whose approval a server needs to write alone.
func (r remainder) reachManagers(members []consensus.Member) map[cluster.NodeID]bool {
	voters := slices.DeleteFunc(slices.Clone(members), func(m consensus.Member) bool { return m.Learner })
	counts, most := map[cluster.NodeID]int{}, map[cluster.NodeID]bool{}
	for _, m := range voters {
		for id := range r.joinedTo(r.linkedToManager(m.Name)) {
			counts[id]++
			most[id] = 2*counts[id] > len(voters)
		}
	}
	return most
}

// linkedToManager returns a test of whether a node has a direct link to a manager.
func (r remainder) linkedToManager(name string) func(*placement.Node) bool {
	return func(n *placement.Node) bool {
		if !r.Matrix.Fresh(n.ID) {
			return false
		}
		report := r.Matrix.Node(n.ID).Report
		return !slices.Contains(report.CutManagers, name) && !slices.Contains(report.UntriedManagers, name)
	}
}

// joinedTo returns the nodes that are goals, and those that a chain of links joins to one.
func (r remainder) joinedTo(isGoal func(*placement.Node) bool) map[cluster.NodeID]bool {
	joined, rest := map[cluster.NodeID]bool{}, slices.Clone(r.nodes)
	var frontier []*placement.Node
	join := func(fits func(*placement.Node) bool) {
		rest = slices.DeleteFunc(rest, func(n *placement.Node) bool {
			if fits(n) {
				joined[n.ID], frontier = true, append(frontier, n)
			}
			return joined[n.ID]
		})
	}
	for join(isGoal); len(frontier) > 0; frontier = frontier[1:] {
		join(func(n *placement.Node) bool { return r.linked(frontier[0], n) })
	}
	return joined
}

func (r remainder) linked(from, to *placement.Node) bool {
	if cell := r.Matrix.Cell(from.ID, to.ID); cell != cluster.Unknown {
		return cell != cluster.Cut
	}
	// A gateway that reports would name a server that it has failed to reach. Servers watch only their partners.
	return isGateway(from) && !isGateway(to) && r.Matrix.Fresh(from.ID)
}
