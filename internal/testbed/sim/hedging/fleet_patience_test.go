package hedging

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// A fleet's own calls can keep its managers steadily late. Leaving the rounds to the servers would only add to those calls.
func TestAGatewayOfAFleetKeepsItsRoundsWhileTheManagersAreSteadilyLate(t *testing.T) {
	fleet := sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 160}
	sim.TellOn(t, fleet, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		for _, manager := range s.Named("m") {
			s.Net.Delay(manager, 11*time.Millisecond)
		}
		edit(s, c, 20, 10*time.Millisecond)
		before := s.Total(serversRounds)
		edit(s, c, 40, 10*time.Millisecond)
		if made := s.Total(serversRounds) - before; made > 0 {
			s.Errorf("the servers made %d rounds", made)
		}
	})
}
