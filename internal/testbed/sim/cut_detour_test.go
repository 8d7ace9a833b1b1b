package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
)

// There is only one detour, so its answer waits out the cut, and is as late as one from behind a queue.
// That says nothing of the outage that follows.
func TestAShortCutOfADetourPutsOffNoLaterError(t *testing.T) {
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{}, func(s *story) {
		c := s.connect("g1", "g1")
		s.write(c, '1')
		s.leaveOneChain()
		s.write(c, '2')
		s.cutBetween(true, []string{"m2"}, []string{"m3"})
		outcome := s.beginRead(c, 0, 4096)
		time.Sleep(6 * time.Second)
		s.cutBetween(false, []string{"m2"}, []string{"m3"})
		s.must(outcome())
		s.isolate(true, s.a, s.b)
		began := time.Now()
		s.expectError("a read with no route", s.beginRead(c, 0, 4096)(), nbd.EIO)
		if took := time.Since(began); took > deadline+time.Second {
			s.Errorf("a read with no route failed only after %v", took)
		}
	})
}
