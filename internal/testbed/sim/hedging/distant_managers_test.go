package hedging

import (
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// The managers have been late for longer than one outage is outwaited, but for fewer than eight rounds.
func TestAWriteBesideDistantManagersOutlastsOldDisks(t *testing.T) {
	atEachLevel(t, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(3 * time.Second)
		for _, manager := range s.Named("m") {
			s.Net.Delay(manager, 45*time.Millisecond)
		}
		for began := time.Now(); time.Since(began) < 300*time.Millisecond; time.Sleep(5 * time.Millisecond) {
			s.Write(c, '1')
		}
		loseTheLastWrite(s, func() { s.Write(c, '2') })
	})
}
