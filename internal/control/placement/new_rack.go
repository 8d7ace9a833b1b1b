package placement

import (
	"fmt"
	"slices"

	"causeway/internal/cluster"
)

// checkNewRack refuses a change of rack after which the loss of that rack would take more than it may.
// Formats before 9 looked only at copies. A deputy needs no check, since its term ends with its process.
func (s *State) checkNewRack(n *Node, rack string, format byte) error {
	if rack == n.Rack {
		return nil
	}
	refuse := func(what string, args ...any) error {
		return fmt.Errorf("in rack %s, %s would share a rack with %s: start it in rack %s and drain it first",
			rack, n.Name, fmt.Sprintf(what, args...), n.Rack)
	}
	isThere := func(id cluster.NodeID) bool { return s.Node(id).Rack == rack }
	for _, u := range s.UnitsWith(n.ID, Holding) {
		apart := u.keptApartFrom(n.ID)
		if at := slices.IndexFunc(apart, isThere); at >= 0 {
			return refuse("%s, which has the other copy of some units", s.Name(apart[at]))
		}
		if format >= 9 && u.Current(n.ID) && u.HasDeputy() && isThere(u.Deputy.Server) {
			return refuse("%s, which is the deputy of some of its units", s.Name(u.Deputy.Server))
		}
	}
	if format < 9 {
		return nil
	}
	for _, set := range s.SetsWith([]cluster.NodeID{n.ID}, AnyShard) {
		if there := s.shardsBeside(set, n.ID, isThere); len(there) >= cluster.Parity {
			return refuse("%s, which have as many shards of an archive as it can do without", s.List(there))
		}
	}
	return nil
}

// shardsBeside returns a server for each shard that is in a rack, or is moving there. It leaves out lost disks, and a server's own shard.
func (s *State) shardsBeside(set *cluster.ShardSet, server cluster.NodeID, isThere func(cluster.NodeID) bool) (there []cluster.NodeID) {
	counts := func(id cluster.NodeID) bool { return id != 0 && isThere(id) && !s.Node(id).DiskLost }
	for shard, keeper := range set.Servers {
		switch move, _ := set.MoveOf(shard); {
		case keeper == server || move.Server == server:
		case counts(keeper):
			there = append(there, keeper)
		case counts(move.Server):
			there = append(there, move.Server)
		}
	}
	return there
}

// keptApartFrom lists the holders that may not share a server's rack. Only a move's target and the copy that it replaces may.
func (u *Unit) keptApartFrom(id cluster.NodeID) []cluster.NodeID {
	switch {
	case id == u.Target:
		return u.OtherCopies(u.Leaving)
	case id == u.Leaving || u.Target == 0:
		return u.OtherCopies(id)
	}
	return append(u.OtherCopies(id), u.Target)
}
