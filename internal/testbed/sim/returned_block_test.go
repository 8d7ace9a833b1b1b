package sim

import (
	"testing"

	"causeway/internal/cluster"
)

func TestAReplacedCopyIsKeptForABlockThatHasGoneMissingSince(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		successors := s.replaceAway(func() { s.must(s.kill(s.a)) })
		s.restartRotten(successors[0])
		s.must(s.kill(successors[1]))
		s.giveUpDisk(successors[1])
		s.awaitMissing(cluster.BlockSize)
		s.await("two copies", func() bool { return !s.unit().Degraded })

		s.restart(s.a)
		s.await("the missing block", func() bool { return s.status().Units.Missing == 0 })
		s.expectIn("v", map[int64]byte{0: '1'})
	})
}
