package sim

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"causeway/internal/frontend/nbd"
)

func TestARestoreDoubtsAPairWhoseCatalogsLackTheEndOfAMove(t *testing.T) {
	for _, c := range []struct {
		name                   string
		savesStart, leaverRuns bool
	}{
		{"they lack its start too, and the leaver runs on", false, true},
		{"they have its start, and the leaver runs on", true, true},
		{"they have its start, and all stop", true, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			tell(t, oneUnit, func(s *story) {
				client := s.connect("w1", "g1")
				s.fill(client, 4, '1')
				time.Sleep(30 * time.Second)
				backup := s.backUpManagers()
				failOpens := func(err error) {
					s.Disk(s.a).FailOpens(err)
					s.Disk(s.b).FailOpens(err)
				}
				s.set("copy-rate-server", "1MiB")
				if !c.savesStart {
					failOpens(syscall.EMFILE)
				}
				_, err := s.Admin().Drain(s.Context(), s.b, true)
				s.must(err)
				s.await("the move's start", func() bool { return s.status().CopyCount > 0 })
				time.Sleep(time.Second)
				if !slices.Contains(s.unit().Copies, s.b) {
					s.Fatal("the move ended too soon for this test to show anything")
				}
				failOpens(syscall.EMFILE)
				s.await("the move's end", func() bool { return !slices.Contains(s.unit().Copies, s.b) })
				target := slices.DeleteFunc(s.unit().Copies, func(name string) bool { return name == s.a })[0]
				stopping := []string{s.a}
				if !c.leaverRuns {
					stopping = s.besides("s", target)
				}
				for _, name := range stopping {
					s.must(s.Stop(name, true))
				}
				s.write(client, '2')
				time.Sleep(6 * time.Second)
				s.must(s.Stop(s.b, true))
				failOpens(nil)
				s.crashAndRestore(backup, target)
				s.expectError("a read of what only the target had", s.connect("w1", "g1").Read(blockOf(0), 0), nbd.EIO)
			})
		})
	}
}
