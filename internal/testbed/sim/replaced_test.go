package sim

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
)

// rotOnBoth spoils a block on both current copies, while they are stopped.
func (s *story) rotOnBoth(content byte) {
	copies := s.unit().Copies
	s.set("rebuild-after", "1h")
	time.Sleep(time.Minute) // for a checkpoint, so that no start mends the block from a journal
	for _, name := range copies {
		s.must(s.kill(name))
	}
	for _, name := range copies {
		s.rot(name, blockOf(content))
	}
	s.restart(copies...)
}

// returnAndDelete starts a, and expects it to delete its replaced copy.
func (s *story) returnAndDelete() {
	s.Helper()
	s.restart(s.a)
	time.Sleep(time.Minute)
	if s.hasData(s.a) {
		s.Error("the replaced copy is still there")
	}
}

func TestAReplacedCopyGivesUpABlockThatBothSuccessorsHaveLost(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		successors := s.replaceAway(func() { s.must(s.kill(s.a)) })
		s.writeTo("v", map[int64]byte{4096: '2'}) // so that only its checksum shows the block to be up to date
		s.rotOnBoth('1')
		s.expectIn("v", map[int64]byte{0: failing})
		s.returnAndDelete()
		s.must(s.kill(successors[0]))
		s.expectIn("v", map[int64]byte{0: '1', 4096: '2'})
	})
}

func TestAReplacedCopyNeverGivesABlockThatWasWrittenWithoutIt(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.replaceAway(func() { s.must(s.kill(s.a)) })
		s.writeTo("v", map[int64]byte{0: '2'})
		s.rotOnBoth('2')
		s.returnAndDelete()
		s.expectIn("v", map[int64]byte{0: failing})
		s.writeTo("v", map[int64]byte{0: '3'})
	})
}

func TestStatusNamesNoServerThatHasDeletedItsReplacedCopy(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		successors := s.replaceAway(func() { s.must(s.kill(s.a)) })
		s.set("rebuild-after", "1h")
		s.returnAndDelete()
		for _, name := range successors {
			s.must(s.kill(name))
		}
		time.Sleep(time.Minute)
		if s.noted("replaced copy") {
			s.Errorf("the notes are %q", s.status().Notes)
		}
		s.restart(successors...)
	})
}

// The unit fills over half of the room, and the returning server is the only place for its second copy.
func TestAReplacedCopyCountsAsRoomForItsUnit(t *testing.T) {
	const size = 8 << 20
	tellOn(t, Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 1}, admin.NewVolume{Size: size, UnitSize: size}, func(s *story) {
		c := s.connect("w1", "g1")
		s.fill(c, size>>20, 1)
		c.Disconnect(s.Context())
		successors := s.replaceAway(func() { s.must(s.kill(s.a)) })
		s.must(s.kill(successors[1]))
		s.await("one copy", func() bool { return s.unit().Degraded })
		s.Disk(s.a).SetCapacity(s.Disk(s.a).Used() + 128*mib)
		s.set("full-percent", "8") // about 11 MiB
		s.restart(s.a)
		s.await("a second copy on "+s.a, func() bool { u := s.unit(); return !u.Degraded && slices.Contains(u.Copies, s.a) })
	})
}
