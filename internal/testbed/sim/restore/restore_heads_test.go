package restore

import (
	"testing"
	"time"

	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

func TestARestoreWeighsAHeadThoughItsServerNeverJoins(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		restore := s.BackUp()
		s.GoOnWithAnOldDisk(s.B, s.A)
		s.AwaitRebuild(s.A)
		restore(true)
		finishAndKill(s, s.A)
		s.ExpectStoppedFor(s.A)
	})
}

// The last write is of a term that a restart began, so its epoch does not name that term.
func TestARestoreServesBesideADeclaredDiskThatIsNotAhead(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		restore := s.BackUp()
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.PowerCut("", func() {})
		s.WriteTo("v", map[int64]byte{0: '2'})
		s.PowerCut(s.A, func() {})
		s.DiskLost(s.A)
		s.WriteTo("v", map[int64]byte{sim.MiB: '3'})
		s.AwaitRebuild(s.A)
		restore(true)
		finishAndKill(s, s.A)
		s.ExpectIn("v", map[int64]byte{0: '2', sim.MiB: '3'})
	})
}

// finishAndKill finishes the restore, and kills a server before it can hear of that.
func finishAndKill(s *sim.Story, server string) {
	finished := make(chan error, 1)
	go func() {
		_, err := s.Admin().FinishRestore(s.Context(), nil)
		finished <- err
	}()
	for restoring := true; restoring && len(finished) == 0; time.Sleep(20 * time.Microsecond) {
		for _, p := range s.RunningManagers() {
			p.Manager.View(func(state *placement.State) { restoring = restoring && state.Restoring() })
		}
	}
	s.Isolate(true, server)
	s.Must(s.Kill(server))
	s.Must(<-finished)
	time.Sleep(15 * time.Second)
}
