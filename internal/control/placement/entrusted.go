package placement

import (
	"slices"

	"causeway/internal/cluster"
)

// Only the servers that hold a volume keep its description. While they are all down, a deletion, a bar or a change
// of access would reach no disk, and a restore would undo it. So such a volume is entrusted to every server.

// entrusted returns the volumes whose servers are all down, of those that some epochs may have changed or left so.
func (s *State) entrusted(c *changed) (ids []cluster.VolumeID) {
	if !s.downInTwoRacks() {
		return nil
	}
	ids = slices.Concat(c.volumes, c.owners, c.fences, c.snapshots)
	// A change may have come between a server's end and the verdict on it.
	if slices.ContainsFunc(c.nodes, func(id cluster.NodeID) bool { return s.Node(id).Down }) {
		for _, v := range s.p.Volumes {
			ids = append(ids, v.ID)
		}
	}
	up := func(id cluster.NodeID) bool { return !s.Node(id).Down }
	told := func(u *Unit) bool { return up(u.Primary) || slices.ContainsFunc(u.Copies(), up) }
	return slices.DeleteFunc(distinct(ids), func(id cluster.VolumeID) bool {
		return s.volumes[id] == nil || slices.ContainsFunc(s.UnitsOf(id), told)
	})
}

// downInTwoRacks is false during most faults, and every unit then has a server that is up.
func (s *State) downInTwoRacks() bool {
	rack := ""
	for _, n := range s.p.Nodes {
		if !n.Down || n.Role != cluster.Server || n.Removed {
			continue
		}
		if rack != "" && rack != n.Rack {
			return true
		}
		rack = n.Rack
	}
	return false
}
