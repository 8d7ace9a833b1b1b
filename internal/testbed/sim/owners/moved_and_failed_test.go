package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func TestAnOutdatedClientWithNoTagIsKnownAtANewAddress(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		runTool(s, s.Dial("w1", "g1"), '1')
		s.TakeTurn('2')
		moved := s.Untagged(s.Dial("w3", "g1"))
		known.Bug(s.T, known.Always, !moved.Info().ReadOnly, "it passed for a machine that had never had the volume")
	})
}

func TestAWriteThatFailedBehindACutIsNotSentOnceThatHeals(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		c, other := s.Connect("w1", "g1"), s.Connect("w2", "g2")
		s.Write(c, '1')
		s.Isolate(true, "g1")
		s.ExpectError("the write", c.Write(sim.BlockOf('!'), 0), nbd.EIO)
		s.Write(other, '2')
		s.Isolate(false, "g1")
		time.Sleep(time.Minute)
		s.Expect(other, '2')
	})
}
