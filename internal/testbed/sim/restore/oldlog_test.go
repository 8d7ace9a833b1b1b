package restore

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/sim"
)

// The log loses a handover, which wrote nothing, and every process that heard of it restarts.
func TestOldLogIsFoundOutByTheCatalogsAndKeepsTheBar(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Write(s.Connect("w1", "g1"), '1')
		rewind := s.CopyDisks(s.Named("m")...)
		s.Release(false)
		time.Sleep(3 * time.Second)
		members := slices.Concat(s.Named("s"), s.Named("g"))
		for _, name := range members {
			s.Must(s.Stop(name, true))
		}
		rewind()
		for _, name := range members {
			s.Must(s.Start(name))
		}
		time.Sleep(10 * time.Second)
		if s.Decided("restore") != 1 {
			s.Fatal("the old log goes on deciding")
		}
		s.Restart(s.Named("s")...)
		_, err := s.Admin().FinishRestore(s.Context(), nil)
		s.Must(err)
		s.Restart(s.Named("g")...)
		s.ExpectError("the barred workstation's write", s.Connect("w1", "g1").Write(sim.BlockOf('2'), 0), nbd.EPERM)
		s.Release(true) // a restore leaves a volume to its last writer
		s.Write(s.Connect("w2", "g2"), '3')
	})
}

func TestARestoreKeepsAnOwnerThatCameAfterTheBackup(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		restore := s.BackUp()
		s.Write(s.Connect("w1", "g1"), '1')
		time.Sleep(3 * time.Second)
		restore(true)
		s.FinishRestore()
		s.ExpectError("a rival's write", s.Connect("w2", "g2").Write(sim.BlockOf('2'), 0), nbd.EPERM)
		s.Write(s.Connect("w1", "g1"), '3')
	})
}
