package snapshots

import (
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

func TestAClonesCloneIsSaidToLackWhatTheFirstParentLost(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		f, _, clone := withClone(s)
		second := f.clone(f.snapshot(clone))
		for _, name := range []string{s.A, s.B} {
			s.Must(s.Kill(name))
		}
		time.Sleep(10 * time.Second)
		v, err := s.Admin().Volume(s.Context(), second)
		if s.Must(err); v.Units.Unavailable != 1 || v.Units.Incomplete != 0 {
			s.Errorf("in the outage its units are %+v", v.Units)
		}
		s.GiveUpDisk(s.A)
		s.GiveUpDisk(s.B)
		s.AcceptLoss(s.Bystander())
		v, err = s.Admin().Volume(s.Context(), second)
		if s.Must(err); v.Units.Incomplete != 1 || !s.Noted("A parent's data was lost for 2 units") {
			s.Errorf("its units are %+v, and status says %q", v.Units, s.Status().Notes)
		}
	})
}
