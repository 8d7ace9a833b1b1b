package open

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func TestABadBlockThatACloneHasOverwrittenFailsNoRead(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Must(s.Connect("w1", "g1").Write(slices.Concat(sim.BlockOf('B'), sim.BlockOf('a')), 0))
		takeSnapshot(s)
		cloneAs(s, "clone")
		s.Restart(s.A, s.B)
		s.Whole()
		s.Rot(s.A, sim.BlockOf('B'))
		s.Rot(s.B, sim.BlockOf('B'))
		clone := open(s, "w2", "g1", "clone/t")
		s.Write(clone, 'n')
		s.Expect(clone, 'n')
		known.Bug(s, known.Always, s.GaveEIO(clone.Read(make([]byte, 8192), 0)), "a read of that block and its neighbour failed")
	})
}

func TestARemovedServerFailsItsHealthCheck(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		empty := s.Besides("s", s.A, s.B)[0]
		_, err := s.Admin().Drain(s.Context(), empty, true)
		s.Must(err)
		_, err = s.Admin().Remove(s.Context(), empty)
		s.Must(err)
		time.Sleep(30 * time.Second)
		running := s.Server(empty)
		known.Bug(s, known.Always, running != nil && running.Healthy() == nil, "it still passes")
	})
}
