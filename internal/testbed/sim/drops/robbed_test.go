package drops

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

// Its port is narrow, and it stands still for most of the time, but never for as long as a hiccup. The leader's pings are prompt.
func TestARobbedServerDoesNotLoseItsCopiesAgainAndAgain(t *testing.T) {
	sim.TellOn(t, twelveServers, sim.OneUnit, func(s *sim.Story) {
		c := startCrowd(s, 30, 2, 100*time.Millisecond)
		defer c.end()
		time.Sleep(200 * time.Millisecond)
		machines{latency: time.Millisecond, jitter: time.Millisecond, sync: time.Millisecond}.apply(s)
		time.Sleep(1500 * time.Millisecond)
		copies := len(c.takeWaits("s2"))
		s.Net.Throttle("s2", 8*sim.MiB)
		for range 40 {
			s.PauseFor("s2", 60*time.Millisecond)
			time.Sleep(40 * time.Millisecond)
		}
		dropped := countDropped(s)
		known.Bug(s, known.Always, dropped > 2*copies, fmt.Sprintf("its %d copies were dropped %d times", copies, dropped))
	})
}
