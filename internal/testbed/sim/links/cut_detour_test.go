package links

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/sim"
)

// There is only one detour, so its answer waits out the cut, and is as late as one from behind a queue.
// That says nothing of the outage that follows.
func TestAShortCutOfADetourPutsOffNoLaterError(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("g1", "g1")
		s.Write(c, '1')
		leaveOneChain(s)
		s.Write(c, '2')
		s.CutBetween(true, []string{"m2"}, []string{"m3"})
		outcome := s.BeginRead(c, 0, 4096)
		time.Sleep(6 * time.Second)
		s.CutBetween(false, []string{"m2"}, []string{"m3"})
		s.Must(outcome())
		s.Isolate(true, s.A, s.B)
		began := time.Now()
		s.ExpectError("a read with no route", s.BeginRead(c, 0, 4096)(), nbd.EIO)
		if took := time.Since(began); took > sim.Deadline+time.Second {
			s.Errorf("a read with no route failed only after %v", took)
		}
	})
}
