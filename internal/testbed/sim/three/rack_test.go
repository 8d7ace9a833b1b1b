package three

import (
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// Every unit has a copy in the rack, and a third of them their primary. Swaps and resyncs follow its return.
func TestALostRackPutsNoUnitOnOneCopy(t *testing.T) {
	t.Parallel()
	for name, strike := range faults {
		t.Run(name, func(t *testing.T) {
			sim.TellOfThree(t, sim.Shapes[0], sim.Spread, func(s *sim.Story) {
				w := startWritersEvery(s, sim.Spread.UnitSize)
				var ends []func()
				for _, server := range s.Fleet().Racks[0] {
					ends = append(ends, strike(s, server))
				}
				time.Sleep(3 * time.Second)
				for _, end := range ends {
					end()
				}
				time.Sleep(5 * time.Second)
				w.end(200 * time.Millisecond)
				s.Whole()
				w.expectAcked()
				expectNeverAlone(s)
			})
		})
	}
}
