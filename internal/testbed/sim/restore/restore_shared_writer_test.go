package restore

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestAnIdleAttachWritesToASharedVolumeAfterARestore(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		backup := s.BackUpManagers()
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		for _, b := range []byte("23") {
			s.CrashAndRestore(backup)
			s.Write(c, b)
			s.Expect(c, b)
		}
		generation := s.Ownership().Writers[0].Generation
		time.Sleep(5 * time.Second)
		s.Write(c, '4')
		if now := s.Ownership().Writers[0].Generation; now != generation {
			s.Errorf("its generation went from %d to %d with no restore", generation, now)
		}
	})
}

func TestAWriteToASharedVolumeOutwaitsARestore(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		backup := s.BackUpManagers()
		c, _, detach := s.AttachWatched(time.Hour)
		defer detach()
		s.Write(c, '1')
		s.Must(s.Kill(s.A))
		s.Must(s.Kill(s.B))
		outcome := s.BeginWrite(c, 0, 4096, '2')
		s.CrashAndRestore(backup)
		s.Must(outcome())
		s.Expect(c, '2')
		s.Write(c, '3')
		s.Expect(c, '3')
	})
}

func TestAWriteThatLandedOnASharedVolumeIsNotRepeatedAfterARestore(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		backup := s.BackUpManagers()
		c, _, detach := s.AttachWatched(time.Hour)
		defer detach()
		s.Write(c, '1')
		other := s.Connect("w2", "g2")
		var answers [][2]string
		for _, name := range s.Names {
			answers = append(answers, [2]string{name, "w1"})
		}
		s.Must(s.Cut(answers, true))
		outcome := s.BeginWrite(c, 0, 4096, '2')
		time.Sleep(time.Second)
		s.Expect(other, '2')
		s.Write(other, '3')
		s.CrashAndRestore(backup)
		s.Must(s.Cut(answers, false))
		s.Must(outcome())
		s.Expect(c, '3')
	})
}
