package restore

import (
	"testing"

	"causeway/internal/control/placement"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func TestARestoreKeepsMovesPaused(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		backup := s.BackUpManagers()
		s.Command(placement.Command{PauseMoves: &placement.Switch{On: true}})
		s.CrashAndRestore(backup)
		known.Bug(s, known.Always, !s.Status().MovesPaused, "the restore forgot that moves were paused after its backup")
	})
}
