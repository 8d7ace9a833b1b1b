package copies

import (
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

func TestAStalledCopyIsRebuiltThoughTheLeaderKeepsRestarting(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.Set("rebuild-after", "40s")
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Kill(s.B))
		s.Fill(c, 16, '2')
		s.Disk(s.B).SetCapacity(s.Disk(s.B).Used() + 8*sim.MiB)
		s.Must(s.Start(s.B))
		for began := time.Now(); s.Record().Degraded; {
			if time.Since(began) > 3*time.Minute {
				s.Fatal("the unit is still on one copy")
			}
			leader := s.Leader()
			s.Must(s.Kill(leader))
			s.Must(s.Start(leader))
			s.Await("a leader", func() bool { return s.Leader() != "" })
			time.Sleep(4 * time.Second)
		}
		s.Expect(c, '2')
	})
}
