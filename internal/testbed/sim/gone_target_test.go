package sim

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"causeway/internal/frontend/nbd"
)

// loseTheTargetOfAnUnsavedMove stops both of the unit's servers before their catalogs have any of a move, and returns
// a read after a restore without its target, which has gone on alone. The other servers see that only if witnessed.
func (s *story) loseTheTargetOfAnUnsavedMove(witnessed bool) error {
	c := s.connect("w1", "g1")
	s.write(c, '1')
	time.Sleep(30 * time.Second)
	backup := s.backUpManagers()
	for _, name := range []string{s.a, s.b} {
		s.Disk(name).FailOpens(syscall.EMFILE)
	}
	_, err := s.Admin().Drain(s.Context(), s.b, true)
	s.must(err)
	s.await("the move", func() bool { return !slices.Contains(s.unit().Copies, s.b) })
	target := slices.DeleteFunc(s.unit().Copies, func(name string) bool { return name == s.a })[0]
	stopping := []string{s.b, s.a}
	if !witnessed {
		stopping = append(s.besides("s", s.a, s.b, target), stopping...)
	}
	for _, name := range stopping {
		s.must(s.Stop(name, true))
		s.Disk(name).FailOpens(nil)
	}
	s.write(c, '2')
	time.Sleep(10 * time.Second)
	s.crashAndRestore(backup, target)
	return s.connect("w1", "g1").Read(blockOf(0), 0)
}

func TestARestoreDoubtsAPairThatWasDownWhileAServerThatIsGoneRan(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.expectError("a read of what only the target had", s.loseTheTargetOfAnUnsavedMove(true), nbd.EIO)
	})
}

func TestARestoreKnowsOfAMoveThatOnlyAServerThatIsGoneOutlived(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.expectError("a read of what only the target had", s.loseTheTargetOfAnUnsavedMove(false), nbd.EIO)
	})
}

func TestAfterARestoreNoCopyIsSaidToHaveFallenBehind(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.write(s.connect("w1", "g1"), '1')
		time.Sleep(10 * time.Second)
		s.crashAndRestore(s.backUpManagers(), s.a)
		risks, err := s.Admin().Stuck(s.Context(), s.b)
		s.expectRisk(risks, err, s.b+"'s copy is whole, but may be old")
	})
}
