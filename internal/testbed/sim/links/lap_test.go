package links

import (
	"context"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// These are stories of an attach among as many gateways as a large fleet has.

var manyGateways = sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 120}

// mostLinks returns the most gateways that w1 talks to in any one second while something happens.
func mostLinks(s *sim.Story, while func()) (most int) {
	ctx, stop := context.WithCancel(s.Context())
	counted := make(chan int)
	go func() {
		for ctx.Err() == nil {
			most = max(most, talkedTo(s, func() { time.Sleep(time.Second) }))
		}
		counted <- most
	}()
	while()
	stop()
	return <-counted
}

// All the others answer, and reach one copy, which cannot go on alone without the managers.
func TestAnAttachFindsTheOneGatewayInAFleetThatCanServe(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ owner, withPrimary, detour bool }{
		"an owner, and the rest have the secondary": {owner: true},
		"an owner, and the rest have the primary":   {owner: true, withPrimary: true},
		"a first write":     {},
		"it needs a detour": {owner: true, detour: true},
	} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, manyGateways, admin.NewVolume{}, func(s *sim.Story) {
				client, detach := s.ConnectByAttach("w1")
				defer detach()
				if c.owner {
					s.Write(client, '1')
				}
				time.Sleep(time.Second)
				s.Isolate(true, append(s.Besides("g", "g120"), map[bool]string{true: s.A, false: s.B}[c.withPrimary])...)
				if c.detour {
					s.CutBetween(true, []string{"g120"}, s.Named("s"))
				}
				cut := time.Now()
				links := mostLinks(s, func() {
					if err := client.Write(sim.BlockOf('2'), 0); err != nil {
						s.Errorf("the write failed: %v", err)
					}
					if took := time.Since(cut); took >= sim.Recovery {
						s.Errorf("no write was served for %v", took)
					}
				})
				if links > 20 {
					s.Errorf("the attach talked to %d gateways in one second", links)
				}
				s.Expect(client, '2')
			})
		})
	}
}
