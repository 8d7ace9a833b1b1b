package links

import (
	"slices"
	"sync"
	"testing"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// The rack answers many pings in time, and carries next to no data.
func TestALossyRackCostsNoRequestAndGetsNoOnlyCopy(t *testing.T) {
	const units, size = 6, 256 << 10
	sim.Tell(t, admin.NewVolume{Size: units << 20, UnitSize: 1 << 20}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		rack := append(s.SameRack(s.A), s.A)
		for _, name := range rack {
			s.Net.Lose(name, 0.7)
		}
		var clients sync.WaitGroup
		for unit := range int64(units) {
			clients.Go(func() {
				for began, p := time.Now(), make([]byte, size); time.Since(began) < 30*time.Second; time.Sleep(500 * time.Millisecond) {
					sent := time.Now()
					if err := c.Write(p, unit<<20); err != nil {
						s.Errorf("a write to unit %d gave %v after %v", unit, err, time.Since(sent))
						return
					}
				}
			})
		}
		clients.Wait()
		placed, err := s.Admin().Placement(s.Context(), "v")
		s.Must(err)
		for _, u := range placed {
			if u.Degraded && slices.Contains(rack, u.Copies[0]) {
				s.Errorf("the only copy of unit %d is behind the fault, on %s", u.Index, u.Copies[0])
			}
		}
	})
}

// The first hiccup has the server tested, and the pause fails those tests.
func TestAServerThatWasPausedIsNotDroppedAsLossy(t *testing.T) {
	const hiccup = 250 * time.Millisecond
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(10 * time.Second)
		pause := func(d time.Duration) {
			s.Must(s.Pause(s.B, true))
			sim.StartWrite(s, c, '2')
			time.Sleep(d)
			s.Must(s.Pause(s.B, false))
		}
		pause(hiccup)
		time.Sleep(50 * time.Millisecond)
		pause(3600 * time.Millisecond)
		s.Whole()
		time.Sleep(hiccup)
		before := s.Decided("degrade")
		pause(hiccup)
		time.Sleep(time.Second)
		if s.Decided("degrade") > before {
			s.Error("a hiccup cost the server its copy")
		}
	})
}

// Among many narrow ports, the tests' bodies would cause the next hiccup, and so never end.
func TestAHiccupOnASoundLinkHasNoPortTested(t *testing.T) {
	const span = 4 * time.Second
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(10 * time.Second)
		sent := func() int64 { return int64(s.LinksOf(s.B).Stats().BytesSent) }
		began := sent()
		time.Sleep(span)
		paused := sent()
		s.Must(s.Pause(s.B, true))
		sim.StartWrite(s, c, '2')
		time.Sleep(span / 40)
		s.Must(s.Pause(s.B, false))
		time.Sleep(span - span/40)
		idle := paused - began
		if extra := sent() - paused - idle; idle == 0 || extra > 2*wire.LoadedProbe {
			s.Errorf("a hiccup cost %d bytes, beside the %d of an idle server", extra, idle)
		}
	})
}
