package restore

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func TestASilentReaderKeepsItsVolumeOpenThroughARestore(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		backup := s.BackUpManagers()
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Expect(c, 0)
		s.Unplug(true, "w1")
		s.CrashAndRestore(backup)
		time.Sleep(10 * time.Second)
		_, err := s.Admin().DeleteVolume(s.Context(), s.Volume(), admin.DeleteOptions{})
		if err != nil {
			s.ExpectRefusal(err, "in use by w1")
		}
		known.Bug(s, known.Always, err == nil, "a volume is deleted while a silent attach has it open")
	})
}
