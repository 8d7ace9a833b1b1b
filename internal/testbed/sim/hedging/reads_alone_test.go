package hedging

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// An earlier read puts the gateway's reviews out of step, so that it asks the primary to confirm up to a tick later.
func TestReadsAloneDropNeitherOfTwoCopiesForAHiccup(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{time.Millisecond, 3 * time.Millisecond} {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			sim.Tell(t, oneUnit, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Fill(c, 1, '1')
				time.Sleep(5 * time.Second)
				play(s, c, 4096, 1, 0)
				time.Sleep(gap)
				s.Must(s.Pause(s.B, true))
				took := play(s, c, 512<<10, 2, frame)
				s.Must(s.Pause(s.B, false))
				s.Logf("the longest read took %v", slices.Max(took))
				if drops := s.Decided("drop-copy"); drops > 0 || slices.Max(took) >= frame {
					s.Errorf("there were %d drops, and the reads took %v", drops, took)
				}
			})
		})
	}
}
