package sim

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"causeway/internal/testbed/nbdclient"
)

func TestAServerIsNotRemovedBeforeWhatWasGivenUpOnItIsSaved(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.loseAWriteThatBLacks(c)
		s.rebuildWithoutB()
		s.restart(s.b)
		s.drainAway(s.b)
		s.Disk(s.a).FailOpens(syscall.EMFILE)
		s.giveUpSource(s.b)
		for range 30 {
			if _, err := s.Admin().Remove(s.Context(), s.b); err == nil || !strings.Contains(err.Error(), "given up") {
				s.Fatalf("while no file can be written, the removal gives %v", err)
			}
			time.Sleep(time.Second)
		}
		s.Disk(s.a).FailOpens(nil)
		s.awaitWithin(2*time.Minute, "the deletion", func() bool { return !s.hasData(s.b) })
		if files := s.keptFiles(s.a); len(files) != 1 {
			s.Fatalf("the primary keeps %v", files)
		}
		time.Sleep(10 * time.Second)
		s.must(s.kill(s.b)) // the log knows by now
		time.Sleep(10 * time.Second)
		_, err := s.Admin().Remove(s.Context(), s.b)
		s.must(err)
	})
}
