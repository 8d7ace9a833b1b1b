package placement

import (
	"fmt"

	"causeway/internal/cluster"
)

// Nodes find the servers of one process by its name (cluster.Bay), so that name must lead to one place.
// No log from before cluster.BaysLevel has such a server, and these rules do nothing without one.

// InProcess returns the nodes whose credential has a name.
func (s *State) InProcess(process string) (nodes []*Node) {
	for _, n := range s.p.Nodes {
		if !n.Removed && len(n.Name) >= len(process) && cluster.ProcessOf(n.Name) == process {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// checkProcessName refuses a name that would be both a node's and that of a process with bays.
func (s *State) checkProcessName(name string) error {
	process, bay := cluster.SplitName(name)
	for _, other := range s.InProcess(process) {
		if _, othersBay := cluster.SplitName(other.Name); bay != 0 && othersBay == 0 {
			return fmt.Errorf("%s is already the name of a %s: give this machine a credential with another name, or remove that node", process, other.Role)
		} else if bay == 0 && othersBay != 0 {
			return fmt.Errorf("%s is already the name of a machine with the server %s: list its disks in the settings, or use a credential with another name", name, other.Name)
		}
	}
	return nil
}

// moveProcess gives a server's address to the others of its process. One whose disk is dead never joins, and must not keep the old one.
func (t *txn) moveProcess(joined *Node) {
	process, bay := cluster.SplitName(joined.Name)
	if bay == 0 {
		return
	}
	for _, n := range t.InProcess(process) {
		if n.Addr != joined.Addr {
			t.touchNode(n)
			n.Addr = joined.Addr
		}
	}
}
