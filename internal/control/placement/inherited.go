package placement

import (
	"slices"

	"causeway/internal/cluster"
)

// InheritedBy returns the unit of its parent that a clone's unit reads from, or nil. The two volumes have one layout.
func (s *State) InheritedBy(u *Unit) *Unit {
	v := s.volumes[u.ID.Volume()]
	if !v.inherits(u) {
		return nil
	}
	if units := s.UnitsOf(v.Parent.Volume); u.ID.Index() < len(units) {
		return units[u.ID.Index()]
	}
	return nil
}

// inherits is false for the units that a clone has grown by.
func (v *volume) inherits(u *Unit) bool {
	if v.Parent == (cluster.Parent{}) {
		return false
	}
	asCloned := v.Volume
	asCloned.Size = v.Inherited
	return u.ID.Index() < asCloned.Units()
}

// LacksData reports whether part of a unit may give errors until it is written: a copy that lacked it was accepted, or it is inherited and lost.
func (s *State) LacksData(u *Unit) bool {
	if u.Incomplete {
		return true
	}
	for v := s.volumes[u.ID.Volume()]; v.inherits(u); v = s.volumes[u.ID.Volume()] {
		_, found := s.SnapshotsOf(v.Parent.Volume).Ready(v.Parent.Snapshot)
		u = s.InheritedBy(u)
		if !found || u == nil || u.Incomplete { // a snapshot from after the loss lacks what had not been written again
			return true
		}
	}
	return false
}

// WithClones adds to some volumes' sorted names those of all that read from them.
func (s *State) WithClones(names []string) []string {
	all := slices.Clip(names)
	for v := range s.EachVolume() {
		for a := s.volumes[v.Parent.Volume]; a != nil; a = s.volumes[a.Parent.Volume] {
			if _, named := slices.BinarySearch(names, a.Name); named {
				all = append(all, v.Name)
			}
		}
	}
	return distinct(all)
}
