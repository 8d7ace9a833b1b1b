package placement

import (
	"iter"
	"slices"

	"causeway/internal/cluster"
)

// InheritedBy returns the unit of its parent that a clone's unit reads from, or nil. The two volumes have one layout.
func (s *State) InheritedBy(u *Unit) *Unit {
	v := s.volumes[u.ID.Volume()]
	if !v.inherits(u) || v.readsArchive() {
		return nil
	}
	if units := s.UnitsOf(v.Parent.Volume); u.ID.Index() < len(units) {
		return units[u.ID.Index()]
	}
	return nil
}

// inherits is false for the units that a clone has grown by.
func (v *volume) inherits(u *Unit) bool { return u.ID.Index() < v.inheritedUnits() }

func (v *volume) inheritedUnits() int {
	if v.Parent == (cluster.Parent{}) {
		return 0
	}
	asCloned := v.Volume
	asCloned.Size = v.Inherited
	return asCloned.Units()
}

// Ancestors yields each volume that a clone reads from, and how many of that volume's first units it reads.
func (s *State) Ancestors(id cluster.VolumeID) iter.Seq2[cluster.VolumeID, int] {
	return func(yield func(cluster.VolumeID, int) bool) {
		reach := len(s.UnitsOf(id))
		for v := s.volumes[id]; v != nil; v = s.volumes[v.Parent.Volume] {
			reach = min(reach, v.inheritedUnits())
			if reach == 0 || v.readsArchive() || !yield(v.Parent.Volume, reach) {
				return
			}
		}
	}
}

// FewestCopies returns the lowest number of current copies among a unit and the units that it inherits from.
// No report says what a clone has overwritten, so it is taken to need its ancestors until it is flattened.
func (s *State) FewestCopies(u *Unit) int {
	fewest := u.CurrentCount()
	for a := s.InheritedBy(u); a != nil; a = s.InheritedBy(a) {
		fewest = min(fewest, a.CurrentCount())
	}
	return fewest
}

// LacksData reports whether part of a unit may give errors until it is written: a copy that lacked it was accepted, or it is inherited and lost.
func (s *State) LacksData(u *Unit) bool {
	if u.Incomplete {
		return true
	}
	for v := s.volumes[u.ID.Volume()]; v.inherits(u); v = s.volumes[u.ID.Volume()] {
		_, found := s.ParentSnapshot(v.Parent)
		if v.readsArchive() {
			return !found
		}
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
		for c := s.volumes[v.ID]; s.volumes[c.Parent.Volume] != nil && !c.readsArchive(); c = s.volumes[c.Parent.Volume] {
			if _, named := slices.BinarySearch(names, s.volumes[c.Parent.Volume].Name); named {
				all = append(all, v.Name)
			}
		}
	}
	return distinct(all)
}
