package sim

import (
	"strings"
	"testing"
	"time"
)

// returnToDeadSuccessors leaves a with a replaced copy, which it keeps because nobody serves the unit.
func (s *story) returnToDeadSuccessors() (successors []string) {
	successors = s.replaceAway(func() { s.must(s.kill(s.a)) })
	s.set("rebuild-after", "1h")
	for _, name := range successors {
		s.must(s.kill(name))
	}
	s.restart(s.a)
	time.Sleep(time.Minute)
	return successors
}

func TestAKeptCopyIsStillWholeAfterARestart(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		successors := s.returnToDeadSuccessors()
		s.must(s.kill(s.a))
		for _, name := range successors {
			s.changeDisk(name, nil)
		}
		s.acceptLoss(s.unit().Copies[0])
		s.restart(s.a)
		s.expectAsideOn(s.a, '1')
		s.expectIn("v", map[int64]byte{mib: 0})
	})
}

func TestStatusNamesAReplacedCopyThatIsTheLastInReach(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.returnToDeadSuccessors()
		named := s.noted(s.a)
		for _, w := range s.status().Waits {
			named = named || strings.Contains(w.Reason+w.Command, s.a)
		}
		if !named {
			s.Error("status does not name the server that has the last copy")
		}
	})
}

func TestAServerIsNotRemovedWithAReplacedCopyThatIsTheLastInReach(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		successors := s.returnToDeadSuccessors()
		_, err := s.Admin().Remove(s.Context(), s.a)
		s.expectRefusal(err, "may still have")
		s.restart(successors...)
		time.Sleep(time.Minute)
		s.removeNode(s.a)
	})
}

// The server has had two disks, with a whole copy and an incomplete one. The record speaks of the whole one when the other returns.
func TestAnIncompleteCopyOnAnotherDiskIsAcceptedAsIncomplete(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.writeTo("v", map[int64]byte{0: '1'})
		time.Sleep(time.Minute) // for the catalog
		s.must(s.kill(s.b))
		s.must(s.Wipe(s.b))
		whole := s.changeDisk(s.a, nil)
		s.restart(s.b)
		s.acceptLoss(s.a)
		s.writeTo("v", map[int64]byte{mib: '2'})
		s.await("two copies", func() bool { return !s.unit().Degraded })
		partial := s.changeDisk(s.a, whole)
		s.expectAsideOn(s.a, '1')
		s.expectIn("v", map[int64]byte{mib: 0})
		for _, name := range s.besides("s", s.a) {
			s.must(s.kill(name))
		}
		s.writeTo("v", map[int64]byte{0: '1'})
		s.changeDisk(s.a, partial)
		s.acceptLoss(s.a)
		s.expectIn("v", map[int64]byte{0: failing, mib: '2'})
	})
}

// Nobody has met the bad block yet, and the returning server is the only place for a second copy.
func TestAReplacedCopyStaysWhileItsUnitIsOnOneCopy(t *testing.T) {
	tellOn(t, Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 1}, oneUnit, func(s *story) {
		successors := s.replaceAway(func() { s.must(s.kill(s.a)) })
		s.restartRotten(successors[0])
		s.must(s.kill(successors[1]))
		s.giveUpDisk(successors[1])
		s.restart(s.a)
		s.awaitRebuild(successors[1])
		s.expectIn("v", map[int64]byte{0: '1'})
	})
}
