package sim

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
)

// The log loses a handover, which wrote nothing, and every process that heard of it restarts.
func TestOldLogIsFoundOutByTheCatalogsAndKeepsTheBar(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.write(s.connect("w1", "g1"), '1')
		rewind := s.copyDisks(s.named("m")...)
		s.release(false)
		time.Sleep(3 * time.Second)
		members := slices.Concat(s.named("s"), s.named("g"))
		for _, name := range members {
			s.must(s.Stop(name, true))
		}
		rewind()
		for _, name := range members {
			s.must(s.Start(name))
		}
		time.Sleep(10 * time.Second)
		if s.decided("restore") != 1 {
			s.Fatal("the old log goes on deciding")
		}
		s.restart(s.named("s")...)
		_, err := s.Admin().FinishRestore(s.Context(), nil)
		s.must(err)
		s.restart(s.named("g")...)
		s.expectError("the barred workstation's write", s.connect("w1", "g1").Write(blockOf('2'), 0), nbd.EPERM)
		s.release(true) // a restore leaves a volume to its last writer
		s.write(s.connect("w2", "g2"), '3')
	})
}

func TestARestoreKeepsAnOwnerThatCameAfterTheBackup(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		restore := s.backUp()
		s.write(s.connect("w1", "g1"), '1')
		time.Sleep(3 * time.Second)
		restore(true)
		s.finishRestore()
		s.expectError("a rival's write", s.connect("w2", "g2").Write(blockOf('2'), 0), nbd.EPERM)
		s.write(s.connect("w1", "g1"), '3')
	})
}
