package overload

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// With fourServers, the three with which a gateway compares itself mostly include a given one.
var fourServers = sim.Shape{Managers: 3, Racks: 4, Servers: 4, Gateways: 3}

// The resync slows the writers, so their gateway doubts its own port.
func TestAGatewayIsNotSlowForOneServersNarrowPort(t *testing.T) {
	const size = 24 << 20
	sim.TellOn(t, fourServers, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		fallBehind(s, c, size)
		writers := startHeavyLoad(s, size, c.Write)
		time.Sleep(9 * time.Second)
		writers.stop()
		if s.Decided("sideline") > 0 {
			s.Errorf("the slow gateways are %v", slowGateways(s))
		}
	})
}

func TestAMendedGatewayIsNotKeptSlowByOneServersNarrowPort(t *testing.T) {
	sim.TellOn(t, fourServers, sim.Spread, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Fill(c, 16, '1')
		time.Sleep(3 * time.Second)
		s.Net.Throttle("g1", 10<<20)
		stop := readWidely(s, c)
		defer stop()
		s.Await("the verdict", func() bool { return len(slowGateways(s)) > 0 })
		stop()
		s.Net.Throttle(s.A, 4<<20)
		s.Net.Throttle(s.B, 4<<20)
		s.Net.Throttle("g1", 0)
		s.AwaitWithin(10*time.Minute, "the verdict's end", func() bool { return len(slowGateways(s)) == 0 })
	})
}
