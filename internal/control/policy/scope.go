package policy

import (
	"iter"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// scope is the units that a question is about. The zero scope has them all.
// A question about one volume must not cost a look at each unit of a lost rack.
type scope struct {
	volumes []cluster.VolumeID
	led     map[cluster.NodeID][]*placement.Unit
}

// scopeOf has a volume's units, and those of the volumes that it reads from.
func (b *Planner) scopeOf(id cluster.VolumeID) scope {
	in := scope{volumes: []cluster.VolumeID{id}, led: map[cluster.NodeID][]*placement.Unit{}}
	for ancestor := range b.state.Ancestors(id) {
		in.volumes = append(in.volumes, ancestor)
	}
	for _, v := range in.volumes {
		for _, u := range b.state.UnitsOf(v) {
			in.led[u.Primary] = append(in.led[u.Primary], u)
		}
	}
	return in
}

func (in scope) has(id cluster.UnitID) bool {
	return in.volumes == nil || slices.Contains(in.volumes, id.Volume())
}

// mayBeLedBy yields, in no order, some of a server's units. Those include all in the scope that it leads.
func (in scope) mayBeLedBy(s *placement.State, server cluster.NodeID) iter.Seq[*placement.Unit] {
	if in.volumes == nil {
		return s.EachHeld(server)
	}
	return slices.Values(in.led[server])
}
