package policy

import (
	"iter"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// The planner waits while the leader counts units, and it is asked to just when a rack is lost. So it looks only at those
// that the trouble may concern, which are a tenth of them then.

// concerned yields, once each, all the units that have a troubled current copy, or whose cause may not be everywhere.
func (e *serviceEvidence) concerned() iter.Seq[*placement.Unit] {
	return func(yield func(*placement.Unit) bool) {
		parentMayFail := len(e.unreadable) > 0
		for u := range e.directlyConcerned() {
			parentMayFail = parentMayFail || firstCause(e.ofCopies(u), e.units[u.ID], e.volumes[u.ID.Volume()]) != served
			if !yield(u) {
				return
			}
		}
		for v := range e.state.EachVolume() {
			if !parentMayFail || v.Parent == (cluster.Parent{}) || e.volumes[v.ID] != served {
				continue
			}
			for _, u := range e.state.UnitsOf(v.ID) {
				if e.firstTroubled(u) == 0 && e.units[u.ID] == served && !yield(u) {
					return
				}
			}
		}
	}
}

// directlyConcerned leaves out the units of clones that only a parent may hold up.
func (e *serviceEvidence) directlyConcerned() iter.Seq[*placement.Unit] {
	return func(yield func(*placement.Unit) bool) {
		for id, c := range e.copies {
			if c == served {
				continue
			}
			for u := range e.state.EachHeld(cluster.NodeID(id)) {
				if e.firstTroubled(u) == cluster.NodeID(id) && !yield(u) {
					return
				}
			}
		}
		for id := range e.units {
			if u := e.state.Unit(id); u != nil && e.firstTroubled(u) == 0 && !yield(u) {
				return
			}
		}
		for id := range e.volumes {
			for _, u := range e.state.UnitsOf(id) {
				if e.firstTroubled(u) == 0 && e.units[u.ID] == served && !yield(u) {
					return
				}
			}
		}
	}
}

// firstTroubled returns the first of a unit's current copies that cannot serve, or zero.
func (e *serviceEvidence) firstTroubled(u *placement.Unit) cluster.NodeID {
	for i := range u.CurrentCount() {
		if id := copyAt(u, i); e.copies[id] != served {
			return id
		}
	}
	return 0
}

// copyAt indexes a unit's Copies without making the list.
func copyAt(u *placement.Unit, i int) cluster.NodeID {
	switch i {
	case 0:
		return u.Primary
	case 1:
		return u.Secondary
	}
	return u.Further[i-cluster.MinCopies]
}
