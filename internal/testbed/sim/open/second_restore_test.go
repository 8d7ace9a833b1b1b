package open

import (
	"testing"

	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func TestASecondRestoreServesTheDiskThatTheFirstWentWithout(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteAloneOnA()
		restore := s.BackUp()
		restore(true, s.A)
		s.FinishRestore(s.A)
		restore(true)
		s.FinishRestore()
		waits := s.Status().Waits
		if len(waits) > 0 {
			if waits[0].Command != "causeway node accept-loss "+s.A {
				s.Fatalf("the waits are %+v", waits)
			}
			s.AcceptLoss(s.A)
		}
		s.ExpectIn("v", map[int64]byte{0: '2'})
		known.Bug(s, known.Always, len(waits) > 0, "the unit waits, though every disk is there")
	})
}
