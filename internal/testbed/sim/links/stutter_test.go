package links

import (
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// A server that has been stopping briefly is given longer when it stops again.
func TestAStutteringServerIsNotCalledDown(t *testing.T) {
	sim.Tell(t, busyVolume, func(s *sim.Story) {
		underLoad(s, func() {
			for _, stop := range []time.Duration{120 * time.Millisecond, 120 * time.Millisecond, 450 * time.Millisecond, 120 * time.Millisecond, 450 * time.Millisecond} {
				s.PauseFor("s1", stop)
				time.Sleep(50 * time.Millisecond)
			}
			time.Sleep(3 * time.Second)
		})
		if down, degraded := s.Decided("mark-down"), s.Decided("degrade"); down+degraded > 0 {
			s.Errorf("it was marked down %d times, with %d approvals", down, degraded)
		}
	})
}
