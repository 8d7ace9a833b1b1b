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
