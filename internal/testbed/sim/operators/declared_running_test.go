package operators

import (
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// The move leaves both copies at a head that no client was given.
func TestDeclaringARunningServerLostAfterAMoveStopsNoUnit(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.DrainAway(s.B)
		time.Sleep(8 * time.Second)
		s.GiveUpDisk(s.Unit().Copies[1])
		time.Sleep(10 * time.Second)
		s.ExpectIn("v", map[int64]byte{0: '1'})
	})
}
