package links

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// These are stories of an attach whose only useful gateway has a trouble of its own, while all the others answer at once.

func TestADrainingGatewayBeyondAPartitionServesAnAttach(t *testing.T) {
	t.Parallel()
	for _, gateways := range []int{3, 12} {
		t.Run(fmt.Sprint(gateways, " gateways"), func(t *testing.T) {
			sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 4, Gateways: gateways}, admin.NewVolume{}, func(s *sim.Story) {
				c, detach := s.ConnectByAttach("w1")
				defer detach()
				s.Write(c, '1')
				_, err := s.Admin().Drain(s.Context(), "g2", true)
				s.Must(err)
				time.Sleep(time.Second)
				s.Isolate(true, "g2", s.A, s.B)
				for range 20 {
					s.Write(c, '2')
					time.Sleep(2 * time.Second)
				}
			})
		})
	}
}

func TestAnAttachStaysWithANarrowGatewayThatAloneCanServe(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]func(s *sim.Story){
		"the others are cut off":   func(s *sim.Story) { s.Isolate(true, "g2", "g3") },
		"it is beyond a partition": func(s *sim.Story) { s.Isolate(true, "g1", s.A, s.B) },
	} {
		for _, rate := range []int64{sim.MiB, 2 * sim.MiB} {
			t.Run(fmt.Sprint(name, ", ", rate/sim.MiB, " MiB a second"), func(t *testing.T) {
				sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 4, Gateways: 3}, admin.NewVolume{}, func(s *sim.Story) {
					c, detach := s.ConnectByAttach("w1")
					defer detach()
					data := make([]byte, 4*sim.MiB)
					s.Must(c.Write(data, 0))
					cut(s)
					time.Sleep(4 * time.Second)
					s.Net.Choke("g1", rate)
					defer s.Net.Choke("g1", 0)
					for range 5 {
						for _, request := range []func([]byte, int64) error{c.Read, c.Write} {
							s.Within(sim.Recovery, "a request", func() { s.Must(request(data, 0)) })
							time.Sleep(500 * time.Millisecond)
						}
					}
				})
			})
		}
	}
}

func TestAnAttachFindsARouteThatTakesLongerThanATurn(t *testing.T) {
	tellOfAFarGateway(t, 3*time.Millisecond, func(s *sim.Story, c *nbdclient.Client) {
		for range 10 {
			s.Write(c, '3')
			time.Sleep(2 * time.Second)
		}
	})
}

func TestAnAttachFindsARouteThatTakesLongerThanALap(t *testing.T) {
	tellOfAFarGateway(t, 22*time.Millisecond, func(*sim.Story, *nbdclient.Client) {})
}

// Only the last gateway is on the copies' side of a partition. Its route is a long chain, which takes it seconds to find.
// The story goes on once a write has been served in time.
func tellOfAFarGateway(t *testing.T, delay time.Duration, then func(s *sim.Story, c *nbdclient.Client)) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 15, Gateways: 30}, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		time.Sleep(time.Second)
		chain := slices.Concat([]string{"g30"}, s.Besides("s", s.A, s.B), []string{s.A, s.B})
		g := s.WholeGraph()
		for i, name := range chain {
			g.Sever(name, chain[max(i-1, 0):min(i+2, len(chain))]...)
			s.Net.Delay(name, delay)
		}
		become(s, g)
		cut := time.Now()
		for c.Write(sim.BlockOf('2'), 0) != nil && time.Since(cut) < sim.Recovery {
		}
		if took := time.Since(cut); took >= sim.Recovery {
			s.Fatalf("no write was served for %v", took)
		}
		then(s, c)
	})
}
