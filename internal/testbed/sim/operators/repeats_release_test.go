package operators

import (
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

func TestARepeatReleasesNoManagersAfterALaterPowerCut(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		release := s.Repeatable("release-managers", nil)
		for _, wantLeader := range []bool{true, false} {
			s.PowerCut("m3", func() {})
			if e := release(); e != nil {
				s.Fatal(e)
			}
			time.Sleep(10 * time.Second)
			if status := s.Status(); status.Stale == wantLeader {
				s.Fatalf("the leader is %q, and one is wanted: %v", status.Leader, wantLeader)
			}
			s.Must(s.Start("m3"))
			time.Sleep(10 * time.Second)
		}
	})
}

func TestARepeatReleasesNoManagersThoughTheFirstCallBroughtNoLeader(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		release := s.Repeatable("release-managers", nil)
		s.PowerCut("m3", func() {})
		s.Must(s.Stop("m2", true))
		first := release()
		s.Must(s.Start("m2"))
		s.Must(s.Start("m3"))
		time.Sleep(10 * time.Second)
		s.PowerCut("m3", func() {})
		again := release()
		time.Sleep(10 * time.Second)
		if status := s.Status(); first != nil || again != nil || !status.Stale {
			s.Fatalf("the calls gave %v and %v, and the leader is %q", first, again, status.Leader)
		}
	})
}

func TestARepeatReleasesNoManagersThoughTheFirstCallsManagerStopped(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		release := s.Repeatable("release-managers", nil)
		s.PowerCut("m3", func() {})
		s.Must(s.Stop("m2", true))
		first := release()
		s.Restart(s.Named("m")...)
		time.Sleep(10 * time.Second)
		s.PowerCut("m3", func() {})
		waited := s.Status().Stale
		again := release()
		if first != nil || again != nil || !waited {
			s.Fatalf("the calls gave %v and %v, and the managers waited between them: %v", first, again, waited)
		}
		time.Sleep(10 * time.Second)
		if !s.Status().Stale {
			s.Error("the repeat ended a later wait")
		}
	})
}

func TestARepeatReleasesNoManagersThoughThePowerFailedJustAfterTheFirstCall(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		release := s.Repeatable("release-managers", nil)
		s.PowerCut("m3", func() {})
		first := release()
		s.Restart("m1", "m2")
		again := release()
		time.Sleep(10 * time.Second)
		if status := s.Status(); first != nil || again != nil || !status.Stale {
			s.Fatalf("the calls gave %v and %v, and the leader is %q", first, again, status.Leader)
		}
	})
}
