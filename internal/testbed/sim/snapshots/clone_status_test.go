package snapshots

import (
	"testing"
	"time"

	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/sim"
)

func TestACloneMadeAfterALossIsSaidToLackData(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		f := newFamily(s)
		s.AcceptNothing()
		clone := f.clone(f.snapshot("v"))
		c, err := s.TryToOpen(clone)
		s.Must(err)
		defer c.Close()
		s.ExpectError("a read of the clone", c.Read(make([]byte, block), 0), nbd.EIO)
		time.Sleep(5 * time.Second)
		v, err := s.Admin().Volume(s.Context(), clone)
		s.Must(err)
		if v.Units.Incomplete != 1 || !s.Noted("A parent's data was lost for 1 unit of "+clone) {
			s.Errorf("the clone gives EIO, and is shown as %+v, with the notes %q", v.Units, s.Status().Notes)
		}
		list, err := s.Admin().Snapshots(s.Context(), "v")
		s.Must(err)
		if len(list) != 1 || list[0].IncompleteUnits != 1 {
			s.Errorf("the snapshots are shown as %+v", list)
		}
	})
}

func TestAParentsLostClientLeavesItsCloneKnownToBeServed(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		_, _, clone := withClone(s)
		s.Write(s.Connect("w9", "g3"), 'x')
		s.Must(s.Kill("g3"))
		time.Sleep(10 * time.Second)
		s.ExpectIn(clone, map[int64]byte{0: 'a'})
		for name, unknown := range map[string]int{"v": 1, clone: 0} {
			v, err := s.Admin().Volume(s.Context(), name)
			s.Must(err)
			if v.Units.Unknown != unknown {
				s.Errorf("%d units of %s are called unknown, not %d", v.Units.Unknown, name, unknown)
			}
		}
	})
}
