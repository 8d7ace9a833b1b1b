package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
)

// These are stories of an attach whose only useful gateway has a trouble of its own, while all the others answer at once.

func TestADrainingGatewayBeyondAPartitionServesAnAttach(t *testing.T) {
	for _, gateways := range []int{3, 12} {
		t.Run(fmt.Sprint(gateways, " gateways"), func(t *testing.T) {
			tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 4, Gateways: gateways}, admin.NewVolume{}, func(s *story) {
				c, detach := s.attach("w1")
				defer detach()
				s.write(c, '1')
				_, err := s.Admin().Drain(s.Context(), "g2", true)
				s.must(err)
				time.Sleep(time.Second)
				s.isolate(true, "g2", s.a, s.b)
				for range 20 {
					s.write(c, '2')
					time.Sleep(2 * time.Second)
				}
			})
		})
	}
}

func TestAnAttachStaysWithANarrowGatewayThatAloneCanServe(t *testing.T) {
	for name, cut := range map[string]func(s *story){
		"the others are cut off":   func(s *story) { s.isolate(true, "g2", "g3") },
		"it is beyond a partition": func(s *story) { s.isolate(true, "g1", s.a, s.b) },
	} {
		for _, rate := range []int64{mib, 2 * mib} {
			t.Run(fmt.Sprint(name, ", ", rate/mib, " MiB a second"), func(t *testing.T) {
				tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 4, Gateways: 3}, admin.NewVolume{}, func(s *story) {
					c, detach := s.attach("w1")
					defer detach()
					data := make([]byte, 4*mib)
					s.must(c.Write(data, 0))
					cut(s)
					time.Sleep(4 * time.Second)
					s.Net.Choke("g1", rate)
					defer s.Net.Choke("g1", 0)
					for range 5 {
						for _, request := range []func([]byte, int64) error{c.Read, c.Write} {
							s.within(recovery, "a request", func() { s.must(request(data, 0)) })
							time.Sleep(500 * ms)
						}
					}
				})
			})
		}
	}
}

// Only the last gateway is on the copies' side of a partition. Its route is a long chain, which takes it seconds to find.
func TestAnAttachFindsARouteThatTakesLongerThanATurn(t *testing.T) {
	tellOn(t, Shape{Managers: 3, Racks: 3, Servers: 15, Gateways: 30}, admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '1')
		time.Sleep(time.Second)
		chain := slices.Concat([]string{"g30"}, s.besides("s", s.a, s.b), []string{s.a, s.b})
		g := s.wholeGraph()
		for i, name := range chain {
			g.sever(name, chain[max(i-1, 0):min(i+2, len(chain))]...)
			s.Net.Delay(name, 3*ms)
		}
		s.become(g)
		cut := time.Now()
		for c.Write(blockOf('2'), 0) != nil && time.Since(cut) < recovery {
		}
		if took := time.Since(cut); took >= recovery {
			s.Fatalf("no write was served for %v", took)
		}
		for range 10 {
			s.write(c, '3')
			time.Sleep(2 * time.Second)
		}
	})
}
