package placement

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// A unit gains a copy by a move that replaces none, so the moves' caps, pauses and checks for room all apply.
// It loses one only while two others are current. The server then deletes it on the same terms as after a move (dropped.go).

// SetCopies changes how many copies a volume asks for. The leader then adds or removes them, unit by unit.
type SetCopies struct {
	Name   string
	Copies int
}

// storedCopies checks a number of copies, and returns it as cluster.Volume keeps it.
func storedCopies(n int) (int, error) {
	switch {
	case n < cluster.MinCopies || n > cluster.MaxCopies:
		return 0, fmt.Errorf("a volume's number of copies cannot be %d: choose %d to %d", n, cluster.MinCopies, cluster.MaxCopies)
	case n == cluster.MinCopies:
		return 0, nil
	}
	return n, nil
}

// HasRacksFor reports whether the working servers can keep so many copies apart.
func (s *State) HasRacksFor(copies int) bool {
	racks := map[string]bool{}
	for _, n := range s.p.Nodes {
		if n.Takes() {
			racks[n.Rack] = true
		}
	}
	return len(racks) >= copies
}

func (s *State) needsRacks(volume string, copies int) error {
	if s.HasRacksFor(copies) {
		return nil
	}
	return fmt.Errorf("volume %s needs working servers in %s racks: start more, or see `causeway status` for what keeps them out",
		volume, [cluster.MaxCopies + 1]string{2: "two", 3: "three"}[copies])
}

// copiesFor is storedCopies for a new volume.
func (s *State) copiesFor(c *CreateVolume) (int, error) {
	return storedCopies(cmp.Or(c.Copies, s.p.Settings.Copies, cluster.MinCopies))
}

func (t *txn) setCopies(c *SetCopies) error {
	v, err := t.volume(c.Name)
	if err != nil {
		return err
	}
	t.result.Volume = v.Volume
	stored, err := storedCopies(c.Copies)
	if err != nil || stored == v.Copies {
		return err
	}
	if stored > v.Copies {
		if err := t.needsRacks(v.Name, c.Copies); err != nil {
			return err
		}
	}
	v.Copies = stored
	t.decideVolume(v, ActionCopies, fact.Fact{Kind: fact.CopiesSet, Value: fmt.Sprint(c.Copies)})
	return nil
}

// CopiesLacking returns how many more copies a unit's volume asks for than it lists. It is negative if it has too many.
func (s *State) CopiesLacking(u *Unit) int {
	return s.volumes[u.ID.Volume()].CopyCount() - u.CopyCount()
}

// Miscounted yields the units whose CopiesLacking is not zero, in the order of their IDs and from one on.
// It looks at no other volume's units.
func (s *State) Miscounted(from cluster.UnitID) iter.Seq[*Unit] {
	return func(yield func(*Unit) bool) {
		for _, v := range s.p.Volumes {
			if s.index.further[v.ID] == (v.CopyCount()-cluster.MinCopies)*len(v.Records) {
				continue
			}
			for _, u := range v.Records {
				if u.ID >= from && u.CopyCount() != v.CopyCount() && !yield(u) {
					return
				}
			}
		}
	}
}

// TwoOfThree reports whether a unit has fewer current copies than its volume asks for, but more than one.
func (s *State) TwoOfThree(u *Unit) bool {
	return !u.Degraded && u.CurrentCount() < s.volumes[u.ID.Volume()].CopyCount()
}

// CountTwoOfThree counts those units.
func (s *State) CountTwoOfThree() (n int) {
	for u := range s.EachBehind() {
		if s.TwoOfThree(u) {
			n++
		}
	}
	for u := range s.Miscounted(0) {
		if u.AllCurrent() && s.TwoOfThree(u) {
			n++
		}
	}
	return n
}

// Removable reports whether a unit has too many copies, and can do without a server's now.
// While a copy's server is Unheard, or the unit is contested, the log may not know which copies have every write.
func (s *State) Removable(u *Unit, id cluster.NodeID) bool {
	unheard := slices.ContainsFunc(u.Copies(), s.isUnheard)
	twoStay := len(u.OtherCurrent(id)) >= cluster.MinCopies
	return s.CopiesLacking(u) < 0 && u.HasCopy(id) && twoStay && u.Target == 0 && !unheard && !u.Contested()
}

func (t *txn) removeCopy(c Copy) {
	if u := t.at(c.Ref); u != nil && t.Removable(u, c.Server) {
		t.editDropping(u, func() { u.RemoveCopy(c.Server) })
	}
}
