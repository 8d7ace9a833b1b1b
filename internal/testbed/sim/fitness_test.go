package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
)

func TestASwapBehindALongQueueDropsNoCopy(t *testing.T) {
	const size = 24 << 20
	tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *story) {
		c := s.connect("w1", "g1")
		s.Net.Throttle(s.b, narrowLink)
		defer startHeavyLoad(s, size, c.Write).stop()
		time.Sleep(time.Second)
		_, err := s.Admin().Maintenance(s.Context(), s.a, true)
		s.must(err)
		time.Sleep(3 * time.Second)
		if u, dropped := s.unit(), s.decided("degrade"); u.Copies[0] != s.b || dropped > 0 {
			s.Errorf("%d decisions dropped a copy, and the unit is %+v", dropped, u)
		}
	})
}

// catchUpUnseen has a move's target catch up while no manager runs.
func (s *story) catchUpUnseen() (c *nbdclient.Client, target string) {
	c = s.connect("w1", "g1")
	s.fill(c, 4, '1')
	target = s.moveSlowly(s.b)
	s.awaitCopying()
	s.eachManager(s.kill)
	time.Sleep(10 * time.Second)
	return c, target
}

func TestATargetThatDiesWithNoLeaderStopsNothing(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, target := s.catchUpUnseen()
		s.must(s.kill(target))
		s.within(2*time.Second, "a write and a read", func() {
			s.write(c, '2')
			s.expect(c, '2')
		})
	})
}

// The leader keeps its office while its followers' disks hang.
func TestATargetThatDiesWhileTheLogHangsStopsNothing(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.fill(c, 4, '1')
		target := s.moveSlowly(s.b)
		s.awaitCopying()
		for _, name := range s.besides("m", s.status().Leader) {
			s.Disk(name).HangSyncs(true)
			defer s.Disk(name).HangSyncs(false)
		}
		time.Sleep(10 * time.Second)
		s.must(s.kill(target))
		s.within(2*time.Second, "a write and a read", func() {
			s.write(c, '2')
			s.expect(c, '2')
		})
	})
}

func TestAMoveThatCaughtUpWithNoLeaderEndsUnderTheNext(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, target := s.catchUpUnseen()
		s.pauseFor(target, time.Second)
		s.write(c, '2')
		s.eachManager(s.Start)
		time.Sleep(5 * time.Second)
		s.await("the move's end", func() bool { return s.unit().Copies[1] == target })
		s.whole()
	})
}
