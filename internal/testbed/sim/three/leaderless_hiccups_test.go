package three

import (
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// The primary has asked the managers to count a copy that has returned, and so cannot let it go until they answer.
// That copy takes the primary's hiccup for a reason to relieve it.
func TestAPrimarysHiccupStopsNoUnitWhoseManagersDiedAsItsCopyReturned(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 3}, sim.OneUnit, func(s *sim.Story) {
		w := startWriters(s)
		s.PauseFor(s.B, 100*time.Millisecond)
		time.Sleep(3 * time.Millisecond)
		s.EachManager(s.Kill)
		for range 5 {
			time.Sleep(600 * time.Millisecond)
			s.PauseFor(s.A, 100*time.Millisecond)
		}
		w.end(1500 * time.Millisecond) // an only copy waits 1 s for the managers' kernels
	})
}
