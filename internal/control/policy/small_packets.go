package policy

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// findSmallOnly finds the servers that some gateway is not known to reach with packets as large as a request's.
// Where either has links that drop those, their reports prove no route. Only a chain of direct links does, since their probes are padded.
func (b *Planner) findSmallOnly(e *serviceEvidence, inService map[cluster.NodeID]wire.Survey) {
	smallOnly := func(n *placement.Node) bool {
		last, _ := b.matrix.Latest(n.ID)
		return last != nil && last.SmallOnly && b.matrix.Fresh(n.ID)
	}
	servers, gateways := b.nodes(cluster.Server), b.nodes(cluster.Gateway)
	if !slices.ContainsFunc(servers, smallOnly) && !slices.ContainsFunc(gateways, smallOnly) {
		return
	}
	island := b.islands(servers, gateways)
	for _, s := range servers {
		for _, g := range gateways {
			_, serves := inService[g.ID]
			if serves && e.copies[s.ID] == served && island[s.ID] != island[g.ID] && (smallOnly(s) || smallOnly(g)) {
				e.copies[s.ID], e.troubled = smallPackets, true
			}
		}
	}
}

// islands gives the same number, by NodeID, to nodes that a chain of working direct links joins.
func (b *Planner) islands(servers, gateways []*placement.Node) []cluster.NodeID {
	island := make([]cluster.NodeID, len(b.state.Nodes())+1)
	var spread func(n *placement.Node, number cluster.NodeID)
	spread = func(n *placement.Node, number cluster.NodeID) {
		if island[n.ID] != 0 {
			return
		}
		island[n.ID] = number
		others := gateways
		if n.Role == cluster.Gateway {
			others = servers
		}
		for _, other := range others {
			server, gateway := n.ID, other.ID
			if n.Role == cluster.Gateway {
				server, gateway = gateway, server
			}
			if cell := b.matrix.Cell(server, gateway); cell == cluster.Up || cell == cluster.Impaired {
				spread(other, number)
			}
		}
	}
	for _, n := range slices.Concat(servers, gateways) {
		spread(n, n.ID)
	}
	return island
}
