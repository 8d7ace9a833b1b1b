package link

import (
	"context"
	"time"

	"causeway/internal/cluster"
)

// Detour moves the calls to a stream through these relays.
func (p *Peer) Detour(ctx context.Context, to cluster.Identity, relays ...string) (err error) {
	n := p.node
	n.sendProbe(p.name, p.lane, relays, 1, true)
	time.Sleep(50 * time.Millisecond)
	c := n.openSealed(p.name, p.lane, relays)
	if c == nil {
		c, err = n.openTLS(ctx, to, p.lane, relays)
	}
	if err != nil {
		return err
	}
	for _, name := range relays {
		c.relays = append(c.relays, cluster.Address{Identity: cluster.Identity{Name: name}})
	}
	p.update(func() {
		p.avoid, p.usedUntil = true, p.clock+time.Minute
		p.own(c)
		p.switchTo(c)
	})
	return nil
}
