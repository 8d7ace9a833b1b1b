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

func TestPausedManagersCostAFleetUnderAFrame(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 120}, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(3 * time.Second)
		pauseManagers(s, true)
		defer pauseManagers(s, false)
		s.Within(frame, "a write", func() { s.Write(c, '2') })
	})
}

// The server has made no round until then, so only its reports have shown how far away the managers are.
func TestAServersFirstRoundAllowsForTheManagersDistance(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		for _, manager := range s.Named("m") {
			s.Net.Delay(manager, 7*time.Millisecond)
		}
		time.Sleep(8 * time.Second)
		s.CutBetween(true, []string{"g1"}, s.Named("m"))
		s.Write(c, '2')
		if rounds, late := s.Counted(s.A, "rounds"), s.Counted(s.A, "late_managers"); rounds == 0 || late > 0 {
			s.Errorf("the primary made %d rounds, and found the managers late %d times", rounds, late)
		}
	})
}
