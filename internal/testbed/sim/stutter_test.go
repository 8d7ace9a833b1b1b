package sim

import (
	"testing"
	"time"
)

// A server that has been stopping briefly is given longer when it stops again.
func TestAStutteringServerIsNotCalledDown(t *testing.T) {
	tell(t, busyVolume, func(s *story) {
		s.underLoad(func() {
			for _, stop := range []time.Duration{120 * ms, 120 * ms, 450 * ms, 120 * ms, 450 * ms} {
				s.pauseFor("s1", stop)
				time.Sleep(50 * ms)
			}
			time.Sleep(3 * time.Second)
		})
		if down, degraded := s.decided("mark-down"), s.decided("degrade"); down+degraded > 0 {
			s.Errorf("it was marked down %d times, with %d approvals", down, degraded)
		}
	})
}
