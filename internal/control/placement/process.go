package placement

import (
	"fmt"
	"slices"

	"causeway/internal/cluster"
)

// recordProcess makes a node's record speak of a new process, and of the disk that it runs on.
// A Join and a restore both come through here, so neither leaves behind what was true of an earlier one.
func (t *txn) recordProcess(n *Node, j *Join) {
	last := n.Boot
	n.Reracked = n.Reracked || last != 0 && n.Rack != j.Rack && !t.before(3)
	n.Address = j.site().Address
	t.moveProcess(n)
	n.Joined, n.Boot, n.Capacity, n.DiskLost = t.p.Epoch, j.Boot, max(0, j.Capacity), false
	n.Failed, n.Unheard, n.Directory = false, false, j.Directory // the leader has checked the epochs on its disk
	n.Kernel, n.System = j.Kernel, j.System                      // no entry before format 5 has these
	n.Unfit = j.Unfit
	n.Release, n.Portal = j.Release, j.Portal
	var over []cluster.Nonce
	for _, b := range slices.Concat(n.Over, j.Earlier[max(0, len(j.Earlier)-keptBoots):], []cluster.Nonce{last}) {
		if b != 0 && b != j.Boot {
			over = append(slices.DeleteFunc(over, func(o cluster.Nonce) bool { return o == b }), b)
		}
	}
	n.Over = over[max(0, len(over)-keptBoots):]
}

// namesManager reports whether a name is a manager's. Nodes find each other by name, so no other node may have it.
func (t *txn) namesManager(name string) bool {
	return !t.before(5) && slices.ContainsFunc(t.p.Managers, func(a cluster.Address) bool { return a.Name == name })
}

func errManagersName(name string) error {
	return fmt.Errorf("%s is already the name of a manager: stop this node, and give it a credential with another name", name)
}
