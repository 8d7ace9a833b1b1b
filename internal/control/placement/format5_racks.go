package placement

import (
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// checkRack5 is CheckRack as entries of formats 3 to 5 met it. A system's ID counted only while its
// server was down, and unless servers of several racks already had it.
func (t *txn) checkRack5(a wire.Site) error {
	servers := t.servers()
	err := t.checkRackAmong(a, servers)
	if err != nil || t.named[a.Name] != nil {
		return err
	}
	for _, other := range servers {
		cloned := slices.ContainsFunc(servers, func(n *Node) bool { return n.System == a.System && n.Rack != other.Rack })
		sameSystem := a.System != 0 && a.System == other.System && cluster.Host(a.Addr) != "" && cluster.Host(other.Addr) != ""
		if sameSystem && other.Rack != a.Rack && other.Down && !cloned {
			return fmt.Errorf("%s names the rack %s, but has the /etc/machine-id of %s of rack %s, which is down", a.Name, a.Rack, other.Name, other.Rack)
		}
	}
	return nil
}
