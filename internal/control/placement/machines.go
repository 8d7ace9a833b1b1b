package placement

import (
	"slices"

	"causeway/internal/cluster"
)

// A server that the log has recorded is admitted on any machine, since it may have the only copy of some data. If that
// puts one machine in two racks, none of the machine's servers takes new copies, so no unit comes to have both there.
// Where a unit already has, one of its two servers is drained.

// separateMachines is called when servers have joined or left. It drains newcomer, if any, rather than its neighbour.
// It also weighs their file systems again (unfit.go).
func (t *txn) separateMachines(newcomer *Node) {
	if t.before(5) {
		return
	}
	servers := t.servers()
	t.drainUnfit(servers)
	byHost, byKernel := map[string][]*Node{}, map[uint64][]*Node{}
	for _, n := range servers {
		if host := machine(n.Addr); host != "" {
			byHost[host] = append(byHost[host], n)
			if n.Machine != 0 {
				byKernel[n.Machine] = append(byKernel[n.Machine], n)
			}
		}
	}
	for _, n := range servers {
		host := machine(n.Addr)
		n.Straddles = host != "" && slices.ContainsFunc(slices.Concat(byHost[host], byKernel[n.Machine]), func(o *Node) bool { return o.Rack != n.Rack })
	}
	if newcomer != nil {
		servers = []*Node{newcomer}
	}
	for _, n := range servers {
		// An address alone will not do here: the other server may have left it.
		paired := func(o *Node) bool { return !o.Draining && t.index.server(n.ID).partners[o.ID] > 0 }
		if n.Role == cluster.Server && n.Straddles && !n.Draining && slices.ContainsFunc(byKernel[n.Machine], paired) {
			n.Draining = true
			t.touchNode(n)
		}
	}
}
