package restore

import (
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

func TestARestoreKnowsAnOwnerFromJustBeforeTheEnd(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		time.Sleep(3 * time.Second)
		backup := s.BackUpManagers()
		s.Write(s.Connect("w1", "g1"), '1')
		s.CrashAndRestore(backup)
		c := s.Connect("w1", "g1")
		s.Expect(c, '1')
		s.Write(c, '2')
	})
}
