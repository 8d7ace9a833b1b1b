package overload

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/testbed/simnet"
)

func slowGateways(s *sim.Story) (names []string) {
	for _, v := range s.Status().Verdicts {
		if v.Kind == cluster.VerdictSlow {
			names = append(names, v.Gateways...)
		}
	}
	return names
}

// readWidely reads up to 20 MiB a second, from all servers, until stop is called.
func readWidely(s *sim.Story, c *nbdclient.Client) (stop func()) {
	ctx, cancel := context.WithCancel(s.Context())
	var all sync.WaitGroup
	for i := range int64(16) {
		all.Go(func() {
			data := make([]byte, 256<<10)
			for ctx.Err() == nil {
				next := time.Now().Add(200 * time.Millisecond)
				if err := c.Read(data, i*sim.MiB); err != nil {
					s.Error(err)
				}
				time.Sleep(time.Until(next))
			}
		})
	}
	return func() { cancel(); all.Wait() }
}

func TestAGatewayWithANarrowPortIsNamedAndLeft(t *testing.T) {
	t.Parallel()
	for name, narrow := range map[string]func(*simnet.Network, string, int64){
		"a queue for each connection": (*simnet.Network).Throttle,
		"one queue":                   (*simnet.Network).Choke,
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sim.Spread, func(s *sim.Story) {
				plain := s.Connect("w2", "g1") // it cannot leave before the verdict, as a busy attach may
				s.Fill(plain, 16, '1')
				c, detach := s.ConnectByAttach("w1")
				defer detach()
				s.Expect(c, '1')
				time.Sleep(3 * time.Second)
				narrow(s.Net, "g1", 10<<20)
				stop := readWidely(s, plain)
				for began := time.Now(); len(slowGateways(s)) == 0 && time.Since(began) < sim.Deadline; {
					time.Sleep(100 * time.Millisecond)
				}
				stop()
				time.Sleep(2 * time.Second)
				const throughG1 = 25 * time.Millisecond // at the least
				for range 10 {
					s.Within(throughG1, "a read", func() { s.Must(c.Read(make([]byte, 256<<10), sim.MiB)) })
					time.Sleep(time.Second)
				}
				if slow := slowGateways(s); !slices.Equal(slow, []string{"g1"}) || s.GatewayHealth("g1") == nil {
					s.Errorf("g1 is narrow and idle, its health is %v, and the slow gateways are %v", s.GatewayHealth("g1"), slow)
				}
				s.Expect(plain, '1')
				narrow(s.Net, "g1", 0)
				s.AwaitWithin(sim.Deadline, "the verdict's end", func() bool { return len(slowGateways(s)) == 0 })
				if fences, degrades := s.Decided("fence"), s.Decided("degrade"); fences+degrades > 0 {
					s.Errorf("there were %d fences and %d degraded-write approvals", fences, degrades)
				}
			})
		})
	}
}

func TestAGatewayIsNotSlowIfTheServersPortsAreAsNarrow(t *testing.T) {
	sim.Tell(t, sim.Spread, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Fill(c, 16, '1')
		for _, name := range append(s.Named("s"), "g1") {
			s.Must(s.Throttle(name, 10<<20))
		}
		defer readWidely(s, c)()
		time.Sleep(6 * time.Second)
		if slow := slowGateways(s); len(slow) > 0 {
			s.Errorf("the slow gateways are %v", slow)
		}
	})
}

// Only one of them has work, so only that one doubts its port.
func TestAGatewayIsNotSlowIfTheOtherGatewaysAreAsNarrow(t *testing.T) {
	sim.Tell(t, sim.Spread, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Fill(c, 16, '1')
		time.Sleep(3 * time.Second)
		for _, name := range s.Named("g") {
			s.Must(s.Throttle(name, 10<<20))
		}
		defer readWidely(s, c)()
		time.Sleep(8 * time.Second)
		if s.Decided("sideline") > 0 {
			s.Errorf("the slow gateways are %v", slowGateways(s))
		}
	})
}
