package copies

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// returnToDeadSuccessors leaves a with a replaced copy, which it keeps because nobody serves the unit.
func returnToDeadSuccessors(s *sim.Story) (successors []string) {
	successors = s.ReplaceAway(func() { s.Must(s.Kill(s.A)) })
	s.Set("rebuild-after", "1h")
	for _, name := range successors {
		s.Must(s.Kill(name))
	}
	s.Restart(s.A)
	time.Sleep(time.Minute)
	return successors
}

func TestAKeptCopyIsStillWholeAfterARestart(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		successors := returnToDeadSuccessors(s)
		s.Must(s.Kill(s.A))
		for _, name := range successors {
			s.ChangeDisk(name, nil)
		}
		s.AcceptLoss(s.Unit().Copies[0])
		s.Restart(s.A)
		s.ExpectQuarantinedOn(s.A, '1')
		s.ExpectIn("v", map[int64]byte{sim.MiB: 0})
	})
}

func TestStatusNamesAReplacedCopyThatIsTheLastInReach(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		returnToDeadSuccessors(s)
		named := s.Noted(s.A)
		for _, w := range s.Status().Waits {
			named = named || strings.Contains(w.Reason+w.Command, s.A)
		}
		if !named {
			s.Error("status does not name the server that has the last copy")
		}
	})
}

func TestAServerIsNotRemovedWithAReplacedCopyThatIsTheLastInReach(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		successors := returnToDeadSuccessors(s)
		_, err := s.Admin().Remove(s.Context(), s.A)
		s.ExpectRefusal(err, "may still have")
		s.Restart(successors...)
		time.Sleep(time.Minute)
		removeNode(s, s.A)
	})
}

// The server has had two disks, with a whole copy and an incomplete one. The record speaks of the whole one when the other returns.
func TestAnIncompleteCopyOnAnotherDiskIsAcceptedAsIncomplete(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		time.Sleep(time.Minute) // for the catalog
		s.Must(s.Kill(s.B))
		s.Must(s.Wipe(s.B))
		whole := s.ChangeDisk(s.A, nil)
		s.Restart(s.B)
		s.AcceptLoss(s.A)
		s.ReadmitW1()
		s.WriteTo("v", map[int64]byte{sim.MiB: '2'})
		s.Await("two copies", func() bool { return !s.Unit().Degraded })
		partial := s.ChangeDisk(s.A, whole)
		s.ExpectQuarantinedOn(s.A, '1')
		s.ExpectIn("v", map[int64]byte{sim.MiB: 0})
		for _, name := range s.Besides("s", s.A) {
			s.Must(s.Kill(name))
		}
		s.Readmit(s.Volume().Outdated[0])
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.ChangeDisk(s.A, partial)
		s.AcceptLoss(s.A)
		s.ExpectIn("v", map[int64]byte{0: sim.Failing, sim.MiB: '2'})
	})
}

// Nobody has met the bad block yet, and the returning server is the only place for a second copy.
func TestAReplacedCopyStaysWhileItsUnitIsOnOneCopy(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 1}, sim.OneUnit, func(s *sim.Story) {
		successors := s.ReplaceAway(func() { s.Must(s.Kill(s.A)) })
		restartRotten(s, successors[0])
		s.Must(s.Kill(successors[1]))
		s.GiveUpDisk(successors[1])
		s.Restart(s.A)
		s.AwaitRebuild(successors[1])
		s.ExpectIn("v", map[int64]byte{0: '1'})
	})
}
