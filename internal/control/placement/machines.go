package placement

import (
	"fmt"
	"slices"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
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
		if host := cluster.Host(n.Addr); host != "" {
			byHost[host] = append(byHost[host], n)
			if n.Kernel != 0 {
				byKernel[n.Kernel] = append(byKernel[n.Kernel], n)
			}
		}
	}
	for _, n := range servers {
		host := cluster.Host(n.Addr)
		n.Straddles = host != "" && slices.ContainsFunc(slices.Concat(byHost[host], byKernel[n.Kernel]), func(o *Node) bool { return o.Rack != n.Rack })
	}
	if newcomer != nil {
		servers = []*Node{newcomer}
	}
	for _, n := range servers {
		// An address alone will not do here: the other server may have left it.
		paired := func(o *Node) bool { return !o.Draining && t.index.server(n.ID).partners[o.ID] > 0 }
		if n.Role == cluster.Server && n.Straddles && !n.Draining && slices.ContainsFunc(byKernel[n.Kernel], paired) {
			n.Draining = true
			t.touchNode(n)
		}
	}
}

// checkMachineName refuses a new server that names another rack's machine.
func (s *State) checkMachineName(a wire.Site, servers []*Node) error {
	if a.MachineName == "" || s.named[a.Name] != nil {
		return nil
	}
	for _, other := range servers {
		if other.MachineName == a.MachineName && other.Rack != a.Rack {
			return fmt.Errorf("%s names the rack %s, but its machine %s has %s of rack %s: correct its rack or its machine",
				a.Name, a.Rack, a.MachineName, other.Name, other.Rack)
		}
	}
	return nil
}

// MachineWarnings checks the names of machines against the kernels that their servers run on.
func (s *State) MachineWarnings() (sentences []string) {
	type kernel struct {
		rack string // a machine in two racks has a warning of its own
		id   uint64
	}
	sharing, names := map[kernel][]string{}, map[kernel][]string{}
	for _, n := range s.servers() {
		if n.Kernel != 0 && cluster.Host(n.Addr) != "" {
			k := kernel{n.Rack, n.Kernel}
			sharing[k], names[k] = append(sharing[k], n.Name), append(names[k], n.Machine().Name)
		}
	}
	for k := range sharing {
		if count := len(distinct(names[k])); count > 1 {
			sentences = append(sentences, fmt.Sprintf("%s run on one machine, whose faults count as those of %d: "+
				"give them one `machine` in their settings, and restart them.", words.Ranges(sharing[k]), count))
		}
	}
	return distinct(sentences)
}
