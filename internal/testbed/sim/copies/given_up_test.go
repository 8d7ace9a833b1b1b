package copies

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestAServerIsNotRemovedBeforeWhatWasGivenUpOnItIsSaved(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		loseAWriteThatBLacks(s, c)
		rebuildWithoutB(s)
		s.Restart(s.B)
		s.DrainAway(s.B)
		s.Disk(s.A).FailOpens(syscall.EMFILE)
		giveUpSource(s, s.B)
		for range 30 {
			if _, err := s.Admin().Remove(s.Context(), s.B); err == nil || !strings.Contains(err.Error(), "given up") {
				s.Fatalf("while no file can be written, the removal gives %v", err)
			}
			time.Sleep(time.Second)
		}
		s.Disk(s.A).FailOpens(nil)
		s.AwaitWithin(2*time.Minute, "the deletion", func() bool { return !s.HasData(s.B) })
		if files := s.KeptFiles(s.A); len(files) != 1 {
			s.Fatalf("the primary keeps %v", files)
		}
		time.Sleep(10 * time.Second)
		s.Must(s.Kill(s.B)) // the log knows by now
		time.Sleep(10 * time.Second)
		_, err := s.Admin().Remove(s.Context(), s.B)
		s.Must(err)
	})
}
