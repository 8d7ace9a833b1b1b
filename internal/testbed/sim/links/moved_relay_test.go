package links

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestAGatewayFindsItsOnlyRelayAtANewAddress(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, relay := s.Connect("w1", "g1"), s.Bystander()
		s.Write(c, '1')
		s.CutBetween(true, []string{"g1"}, s.Besides("", "g1", relay))
		time.Sleep(4 * time.Second)
		s.Write(c, '2')
		s.Must(s.Kill(relay))
		time.Sleep(6 * time.Second)
		s.CutBetween(true, []string{relay}, s.Besides("", "g1", "m2", relay))
		s.SetAddr(relay, relay+":7001")
		s.Must(s.Start(relay))
		time.Sleep(sim.Recovery)
		s.Write(c, '3')
	})
}
