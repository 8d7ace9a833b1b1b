package manager

import (
	"causeway/internal/cluster"
	"causeway/internal/control/incident"
	"causeway/internal/control/placement"
)

// exposure has, for each volume, the lowest index of a unit that each fault has left on one copy.
// A clone inherits the first units of its ancestors, so that index shows whether the fault exposes the clone too.
type exposure map[cluster.VolumeID]map[*incident.Fault]int

func (x exposure) count(f *incident.Fault, s *placement.State, id cluster.UnitID) {
	countUnit(f, s, id)
	if x[id.Volume()] == nil {
		x[id.Volume()] = map[*incident.Fault]int{}
	}
	if lowest, found := x[id.Volume()][f]; !found || id.Index() < lowest {
		x[id.Volume()][f] = id.Index()
	}
}

// nameClones adds to each fault the clones that inherit from its units. One pass over the volumes serves all faults.
func (x exposure) nameClones(s *placement.State) {
	if len(x) == 0 {
		return
	}
	for v := range s.EachVolume() {
		for ancestor, reach := range s.Ancestors(v.ID) {
			for f, lowest := range x[ancestor] {
				if lowest < reach {
					nameVolume(f, s, v.ID)
				}
			}
		}
	}
}
