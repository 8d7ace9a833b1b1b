package snapshots

import (
	"testing"
	"time"

	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/known"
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
		flagged := v.Units.Incomplete > 0 || s.Noted("A parent's data was lost")
		known.Bug(s, known.Always, !flagged, "the clone gives EIO, and is shown as well")
	})
}

func TestAParentsLostClientLeavesItsCloneKnownToBeServed(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		_, _, clone := withClone(s)
		s.Write(s.Connect("w9", "g3"), 'x')
		s.Must(s.Kill("g3"))
		time.Sleep(10 * time.Second)
		s.ExpectIn(clone, map[int64]byte{0: 'a'})
		v, err := s.Admin().Volume(s.Context(), clone)
		s.Must(err)
		known.Bug(s, known.Always, v.Units.Unknown > 0, "the clone reads well, and is called unknown")
	})
}
