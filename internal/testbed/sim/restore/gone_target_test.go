package restore

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/sim"
)

// loseTheTargetOfAnUnsavedMove stops both of the unit's servers before their catalogs have any of a move, and returns
// a read after a restore without its target, which has gone on alone. The other servers see that only if witnessed.
func loseTheTargetOfAnUnsavedMove(s *sim.Story, witnessed bool) error {
	c := s.Connect("w1", "g1")
	s.Write(c, '1')
	time.Sleep(30 * time.Second)
	backup := s.BackUpManagers()
	for _, name := range []string{s.A, s.B} {
		s.Disk(name).FailOpens(syscall.EMFILE)
	}
	_, err := s.Admin().Drain(s.Context(), s.B, true)
	s.Must(err)
	s.Await("the move", func() bool { return !slices.Contains(s.Unit().Copies, s.B) })
	target := slices.DeleteFunc(s.Unit().Copies, func(name string) bool { return name == s.A })[0]
	stopping := []string{s.B, s.A}
	if !witnessed {
		stopping = append(s.Besides("s", s.A, s.B, target), stopping...)
	}
	for _, name := range stopping {
		s.Must(s.Stop(name, true))
		s.Disk(name).FailOpens(nil)
	}
	s.Write(c, '2')
	time.Sleep(10 * time.Second)
	s.CrashAndRestore(backup, target)
	return s.Connect("w1", "g1").Read(sim.BlockOf(0), 0)
}

func TestARestoreDoubtsAPairThatWasDownWhileAServerThatIsGoneRan(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.ExpectError("a read of what only the target had", loseTheTargetOfAnUnsavedMove(s, true), nbd.EIO)
	})
}

func TestARestoreKnowsOfAMoveThatOnlyAServerThatIsGoneOutlived(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.ExpectError("a read of what only the target had", loseTheTargetOfAnUnsavedMove(s, false), nbd.EIO)
	})
}

func TestAfterARestoreNoCopyIsSaidToHaveFallenBehind(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.Write(s.Connect("w1", "g1"), '1')
		time.Sleep(10 * time.Second)
		s.CrashAndRestore(s.BackUpManagers(), s.A)
		risks, err := s.Admin().Stuck(s.Context(), s.B)
		s.ExpectRisk(risks, err, s.B+"'s copy is whole, but may be old")
	})
}
