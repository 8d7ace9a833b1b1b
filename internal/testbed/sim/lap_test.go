package sim

import (
	"context"
	"testing"
	"time"

	"causeway/internal/control/admin"
)

// These are stories of an attach among as many gateways as a large fleet has.

var manyGateways = Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 120}

// mostLinks returns the most gateways that w1 talks to in any one second while something happens.
func (s *story) mostLinks(while func()) (most int) {
	ctx, stop := context.WithCancel(s.Context())
	counted := make(chan int)
	go func() {
		for ctx.Err() == nil {
			most = max(most, s.talkedTo(func() { time.Sleep(time.Second) }))
		}
		counted <- most
	}()
	while()
	stop()
	return <-counted
}

// All the others answer, and reach one copy, which cannot go on alone without the managers.
func TestAnAttachFindsTheOneGatewayInAFleetThatCanServe(t *testing.T) {
	for name, c := range map[string]struct{ owner, withPrimary, detour bool }{
		"an owner, and the rest have the secondary": {owner: true},
		"an owner, and the rest have the primary":   {owner: true, withPrimary: true},
		"a first write":     {},
		"it needs a detour": {owner: true, detour: true},
	} {
		t.Run(name, func(t *testing.T) {
			tellOn(t, manyGateways, admin.NewVolume{}, func(s *story) {
				client, detach := s.attach("w1")
				defer detach()
				if c.owner {
					s.write(client, '1')
				}
				time.Sleep(time.Second)
				s.isolate(true, append(s.besides("g", "g120"), map[bool]string{true: s.a, false: s.b}[c.withPrimary])...)
				if c.detour {
					s.cutBetween(true, []string{"g120"}, s.named("s"))
				}
				cut := time.Now()
				links := s.mostLinks(func() {
					if err := client.Write(blockOf('2'), 0); err != nil {
						s.Errorf("the write failed: %v", err)
					}
					if took := time.Since(cut); took >= recovery {
						s.Errorf("no write was served for %v", took)
					}
				})
				if links > 20 {
					s.Errorf("the attach talked to %d gateways in one second", links)
				}
				s.expect(client, '2')
			})
		})
	}
}
