package sim

import (
	"slices"
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
)

// The rack answers many pings in time, and carries next to no data.
func TestALossyRackCostsNoRequestAndGetsNoOnlyCopy(t *testing.T) {
	const units, size = 6, 256 << 10
	tell(t, admin.NewVolume{Size: units << 20, UnitSize: 1 << 20}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		rack := append(s.sameRack(s.a), s.a)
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
		s.must(err)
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
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		time.Sleep(10 * time.Second)
		pause := func(d time.Duration) {
			s.must(s.Pause(s.b, true))
			startWrite(s, c, '2')
			time.Sleep(d)
			s.must(s.Pause(s.b, false))
		}
		pause(hiccup)
		time.Sleep(50 * time.Millisecond)
		pause(3600 * time.Millisecond)
		s.whole()
		time.Sleep(hiccup)
		before := s.decided("degrade")
		pause(hiccup)
		time.Sleep(time.Second)
		if s.decided("degrade") > before {
			s.Error("a hiccup cost the server its copy")
		}
	})
}
