package restore

import (
	"testing"
	"time"

	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

// Servers hear of a new owner 0.1 s late, so that a burst of first writes is served first.
func TestARestoreKnowsAnOwnerFromJustBeforeTheEnd(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		time.Sleep(3 * time.Second)
		backup := s.BackUpManagers()
		s.Write(s.Connect("w1", "g1"), '1')
		s.CrashAndRestore(backup)
		c := s.Connect("w1", "g1")
		s.Expect(c, '1')
		known.Bug(s, known.Sometimes, c.Write(sim.BlockOf('2'), 0) != nil, "a volume's only writer is refused after a restore")
	})
}
