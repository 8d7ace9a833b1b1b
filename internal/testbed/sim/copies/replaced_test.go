package copies

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// rotOnBoth spoils a block on both current copies, while they are stopped.
func rotOnBoth(s *sim.Story, content byte) {
	copies := s.Unit().Copies
	s.Set("rebuild-after", "1h")
	time.Sleep(time.Minute) // for a checkpoint, so that no start repairs the block from a journal
	for _, name := range copies {
		s.Must(s.Kill(name))
	}
	for _, name := range copies {
		s.Rot(name, sim.BlockOf(content))
	}
	s.Restart(copies...)
}

// returnAndDelete starts a, and expects it to delete its replaced copy.
func returnAndDelete(s *sim.Story) {
	s.Helper()
	s.Restart(s.A)
	time.Sleep(time.Minute)
	if s.HasData(s.A) {
		s.Error("the replaced copy is still there")
	}
}

func TestAReplacedCopyGivesUpABlockThatBothSuccessorsHaveLost(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		successors := s.ReplaceAway(func() { s.Must(s.Kill(s.A)) })
		s.WriteTo("v", map[int64]byte{4096: '2'}) // so that only its checksum shows the block to be up to date
		rotOnBoth(s, '1')
		s.ExpectIn("v", map[int64]byte{0: sim.Failing})
		returnAndDelete(s)
		s.Must(s.Kill(successors[0]))
		s.ExpectIn("v", map[int64]byte{0: '1', 4096: '2'})
	})
}

func TestAReplacedCopyNeverGivesABlockThatWasWrittenWithoutIt(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.ReplaceAway(func() { s.Must(s.Kill(s.A)) })
		s.WriteTo("v", map[int64]byte{0: '2'})
		rotOnBoth(s, '2')
		returnAndDelete(s)
		s.ExpectIn("v", map[int64]byte{0: sim.Failing})
		s.WriteTo("v", map[int64]byte{0: '3'})
	})
}

func TestStatusNamesNoServerThatHasDeletedItsReplacedCopy(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		successors := s.ReplaceAway(func() { s.Must(s.Kill(s.A)) })
		s.Set("rebuild-after", "1h")
		returnAndDelete(s)
		for _, name := range successors {
			s.Must(s.Kill(name))
		}
		time.Sleep(time.Minute)
		if s.Noted("replaced copy") {
			s.Errorf("the notes are %q", s.Status().Notes)
		}
		s.Restart(successors...)
	})
}

// The unit fills over half of the room, and the returning server is the only place for its second copy.
func TestAReplacedCopyCountsAsRoomForItsUnit(t *testing.T) {
	const size = 8 << 20
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 1}, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Fill(c, size>>20, 1)
		c.Disconnect(s.Context())
		successors := s.ReplaceAway(func() { s.Must(s.Kill(s.A)) })
		s.Must(s.Kill(successors[1]))
		s.Await("one copy", func() bool { return s.Unit().Degraded })
		s.Disk(s.A).SetCapacity(s.Disk(s.A).Used() + 128*sim.MiB)
		s.SetWithOneRack("full-percent", "8") // about 11 MiB
		s.Restart(s.A)
		s.Await("a second copy on "+s.A, func() bool { u := s.Unit(); return !u.Degraded && slices.Contains(u.Copies, s.A) })
	})
}
