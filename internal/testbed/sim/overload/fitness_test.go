package overload

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestASwapBehindALongQueueDropsNoCopy(t *testing.T) {
	const size = 24 << 20
	sim.Tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
		s.WithoutDeputies() // or one would take the narrow server's place, and there would be no queue
		c := s.Connect("w1", "g1")
		s.Net.Throttle(s.B, narrowLink)
		defer startHeavyLoad(s, size, c.Write).stop()
		time.Sleep(time.Second)
		_, err := s.Admin().Maintenance(s.Context(), s.A, true)
		s.Must(err)
		time.Sleep(3 * time.Second)
		if u, dropped := s.Unit(), s.Decided("degrade"); u.Copies[0] != s.B || dropped > 0 {
			s.Errorf("%d decisions dropped a copy, and the unit is %+v", dropped, u)
		}
	})
}

// catchUpUnseen has a move's target catch up while no manager runs.
func catchUpUnseen(s *sim.Story) (c *nbdclient.Client, target string) {
	c = s.Connect("w1", "g1")
	s.Fill(c, 4, '1')
	target = s.MoveSlowly(s.B)
	awaitCopying(s)
	s.EachManager(s.Kill)
	time.Sleep(10 * time.Second)
	return c, target
}

func TestATargetThatDiesWithNoLeaderStopsNothing(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, target := catchUpUnseen(s)
		s.Must(s.Kill(target))
		s.Within(2*time.Second, "a write and a read", func() {
			s.Write(c, '2')
			s.Expect(c, '2')
		})
	})
}

// The leader keeps its office while its followers' disks hang.
func TestATargetThatDiesWhileTheLogHangsStopsNothing(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Fill(c, 4, '1')
		target := s.MoveSlowly(s.B)
		awaitCopying(s)
		for _, name := range s.Besides("m", s.Status().Leader) {
			s.Disk(name).HangSyncs(true)
			defer s.Disk(name).HangSyncs(false)
		}
		time.Sleep(10 * time.Second)
		s.Must(s.Kill(target))
		s.Within(2*time.Second, "a write and a read", func() {
			s.Write(c, '2')
			s.Expect(c, '2')
		})
	})
}

func TestAMoveThatCaughtUpWithNoLeaderEndsUnderTheNext(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, target := catchUpUnseen(s)
		s.PauseFor(target, time.Second)
		s.Write(c, '2')
		s.EachManager(s.Start)
		time.Sleep(5 * time.Second)
		s.Await("the move's end", func() bool { return s.Unit().Copies[1] == target })
		s.Whole()
	})
}
