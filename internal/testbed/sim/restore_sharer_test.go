package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
)

func TestAnIdleAttachWritesToASharedVolumeAfterARestore(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		backup := s.backUpManagers()
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '1')
		for _, b := range []byte("23") {
			s.crashAndRestore(backup)
			s.write(c, b)
			s.expect(c, b)
		}
		generation := s.ownership().Writers[0].Generation
		time.Sleep(5 * time.Second)
		s.write(c, '4')
		if now := s.ownership().Writers[0].Generation; now != generation {
			s.Errorf("its generation went from %d to %d with no restore", generation, now)
		}
	})
}

// A write that had landed before the servers stopped would get the same refusal.
func TestAWriteToASharedVolumeOutwaitsARestore(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		backup := s.backUpManagers()
		c, _, detach := s.attachWatched(time.Hour)
		defer detach()
		s.write(c, '1')
		s.must(s.kill(s.a))
		s.must(s.kill(s.b))
		outcome := s.beginWrite(c, 0, 4096, '2')
		s.crashAndRestore(backup)
		failed := s.gaveEIO(outcome())
		s.write(c, '3')
		s.expect(c, '3')
		known.Bug(s, known.Always, failed, "a write got EIO long before its deadline")
	})
}

func TestAWriteThatLandedOnASharedVolumeIsNotRepeatedAfterARestore(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		backup := s.backUpManagers()
		c, _, detach := s.attachWatched(time.Hour)
		defer detach()
		s.write(c, '1')
		other := s.connect("w2", "g2")
		var answers [][2]string
		for _, name := range s.names {
			answers = append(answers, [2]string{name, "w1"})
		}
		s.must(s.Cut(answers, true))
		outcome := s.beginWrite(c, 0, 4096, '2')
		time.Sleep(time.Second)
		s.expect(other, '2')
		s.write(other, '3')
		s.crashAndRestore(backup)
		s.must(s.Cut(answers, false))
		s.gaveEIO(outcome())
		s.expect(c, '3')
	})
}
