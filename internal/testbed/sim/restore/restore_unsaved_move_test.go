package restore

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/sim"
)

func TestARestoreDoubtsAPairWhoseCatalogsLackTheEndOfAMove(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name                   string
		savesStart, leaverRuns bool
	}{
		{"they lack its start too, and the leaver runs on", false, true},
		{"they have its start, and the leaver runs on", true, true},
		{"they have its start, and all stop", true, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				client := s.Connect("w1", "g1")
				s.Fill(client, 4, '1')
				time.Sleep(30 * time.Second)
				backup := s.BackUpManagers()
				failOpens := func(err error) {
					s.Disk(s.A).FailOpens(err)
					s.Disk(s.B).FailOpens(err)
				}
				s.Set("copy-rate-server", "1MiB")
				if !c.savesStart {
					failOpens(syscall.EMFILE)
				}
				_, err := s.Admin().Drain(s.Context(), s.B, true)
				s.Must(err)
				s.Await("the move's start", func() bool { return s.Status().CopyCount > 0 })
				time.Sleep(time.Second)
				if !slices.Contains(s.Unit().Copies, s.B) {
					s.Fatal("the move ended too soon for this test to show anything")
				}
				failOpens(syscall.EMFILE)
				s.Await("the move's end", func() bool { return !slices.Contains(s.Unit().Copies, s.B) })
				target := slices.DeleteFunc(s.Unit().Copies, func(name string) bool { return name == s.A })[0]
				stopping := []string{s.A}
				if !c.leaverRuns {
					stopping = s.Besides("s", target)
				}
				for _, name := range stopping {
					s.Must(s.Stop(name, true))
				}
				s.Write(client, '2')
				time.Sleep(6 * time.Second)
				s.Must(s.Stop(s.B, true))
				failOpens(nil)
				s.CrashAndRestore(backup, target)
				s.ExpectError("a read of what only the target had", s.Connect("w1", "g1").Read(sim.BlockOf(0), 0), nbd.EIO)
			})
		})
	}
}
