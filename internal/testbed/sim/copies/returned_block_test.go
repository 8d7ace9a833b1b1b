package copies

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/testbed/sim"
)

func TestAReplacedCopyIsKeptForABlockThatHasGoneMissingSince(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		successors := s.ReplaceAway(func() { s.Must(s.Kill(s.A)) })
		restartRotten(s, successors[0])
		s.Must(s.Kill(successors[1]))
		s.GiveUpDisk(successors[1])
		s.AwaitMissing(cluster.BlockSize)
		s.Await("two copies", func() bool { return !s.Unit().Degraded })

		s.Restart(s.A)
		s.Await("the missing block", func() bool { return s.Status().Units.Missing == 0 })
		s.ExpectIn("v", map[int64]byte{0: '1'})
	})
}
