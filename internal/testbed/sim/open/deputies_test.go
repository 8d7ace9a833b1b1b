package open

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func TestAtLevel8AReturningCopyRelievesItsPrimary(t *testing.T) {
	sim.TellOn(t, sim.Shapes[0].AtLevel(cluster.OldestLevel), sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.CopyRate("1MiB")
		s.Must(s.Stop(s.B, true))
		s.Fill(c, 16, '2')
		s.Deputy()
		s.Must(s.Start(s.B))
		s.Await("the return", func() bool { return s.CopiedByAll() > 2*sim.MiB })
		s.Must(s.Stop(s.A, true))
		time.Sleep(sim.Recovery)
		known.Bug(s, known.Always, s.ByteAt(c, 15*sim.MiB) == sim.Failing, "the refill has made the deputy's log useless")
	})
}

func TestAnOnlyCopyIsServedWithoutItsDeputyAndTheManagers(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Stop(s.B, true))
		s.Write(c, '2')
		deputy := s.Deputy()
		s.EachManager(s.Kill)
		s.Write(c, '3')
		s.Must(s.Stop(deputy, true))
		known.Bug(s, known.Always, s.GaveEIO(c.Write(sim.BlockOf('4'), 0)), "an only copy gives EIO though it reaches every gateway")
	})
}
