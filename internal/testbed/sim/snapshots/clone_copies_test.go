package snapshots

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestACloneIsSaidToBeOnOneCopyWithWhatItInherits(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		f, snapshot, child := withClone(s)
		grandchild, flat := f.clone(f.snapshot(child)), f.clone(snapshot)
		s.Must(f.tryFlatten(flat))
		clones := []string{child, grandchild}
		holdsAClone := func(server string) bool {
			return slices.Contains(f.firstCopies(child), server) || slices.Contains(f.firstCopies(grandchild), server)
		}
		victims := slices.DeleteFunc(f.firstCopies("v"), holdsAClone)
		if len(victims) == 0 {
			s.Fatal("each of the parent's servers holds a clone too")
		}
		expect := func(name string, want int) {
			v, err := s.Admin().Volume(s.Context(), name)
			if s.Must(err); v.Units.OnOneCopy() != want || v.Units.TwoOfThree != 0 {
				s.Errorf("the units of %s are %+v, but %d are on one copy", name, v.Units, want)
			}
		}

		s.Must(s.Kill(victims[0]))
		s.Await("the parent's drop", func() bool { return s.Volume().Units.OnOneCopy() > 0 })
		time.Sleep(3 * time.Second)
		for _, name := range clones {
			expect(name, 1)
			units, err := s.Admin().NotableUnits(s.Context(), name)
			if s.Must(err); len(units) != 1 || units[0].InheritedCurrent != 1 || units[0].Degraded {
				s.Errorf("the notable units of %s are %+v", name, units)
			}
			incidents, err := s.Admin().Incidents(s.Context(), admin.IncidentFilter{Search: "volume=" + name})
			if s.Must(err); len(incidents) != 1 {
				s.Errorf("the incidents of %s are %+v", name, incidents)
			}
		}
		if !slices.Contains(f.firstCopies(flat), victims[0]) {
			expect(flat, 0)
		}

		s.Must(s.Start(victims[0]))
		s.Whole()
		for _, name := range clones {
			expect(name, 0)
		}
	})
}
