package overload

import (
	"sync"
	"testing"
	"time"

	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// With fourServers, the three with which a gateway compares itself include one of any two.
var fourServers = sim.Shape{Managers: 3, Racks: 4, Servers: 4, Gateways: 3}

// Distance makes their requests late, so the gateways check their ports again and again.
func TestAGatewayIsNotSlowForOneServersNarrowPort(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.Net.Throttle(s.Besides("s", s.A, s.B)[0], 2<<20)
		var readers sync.WaitGroup
		for _, gateway := range s.Named("g") {
			c := s.Connect("w1", gateway)
			s.Net.Delay(gateway, 50*time.Millisecond)
			for range 4 {
				time.Sleep(25 * time.Millisecond)
				readers.Go(func() { readForAMinute(s, c) })
			}
		}
		readers.Wait()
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

func readForAMinute(s *sim.Story, c *nbdclient.Client) {
	for began := time.Now(); time.Since(began) < time.Minute; {
		if err := c.Read(make([]byte, 4096), 0); err != nil {
			s.Error(err)
			return
		}
	}
}
