package link

import (
	"time"

	"causeway/internal/transport/timing"
)

// The direct connection outlasts a cut, so its kernel would deliver a cancelled write whenever that heals.
// A call is often cancelled before the cut shows. So the connection is watched until it
// proves that it has delivered all that it held, and is aborted if its packets are being lost.

// noteCancelled notes that a call with data has been sent and then cancelled. It needs p.mu.
func (p *trunk) noteCancelled() {
	c := p.direct
	if c == nil || c.holdsCancelled && c.cancelledAt == p.clock && p.planned == tick {
		return
	}
	if p.carrier != nil && p.carrier != c && p.carrier.turnHeard() {
		return // the peer has heard of a later turn, and so drops the calls that c holds
	}
	p.advance()
	c.holdsCancelled, c.cancelledAt = true, p.clock
	p.decide()
}

// discardCancelled returns when to look again.
func (p *trunk) discardCancelled() time.Duration {
	c := p.direct
	switch {
	case c == nil || !c.holdsCancelled:
		return never
	case !c.health.Pinged && c.health.PingedAt > c.cancelledAt: // a later ping has been answered
		c.holdsCancelled = false
		return never
	case p.unacked(c) >= timing.DelayedAck && !p.health.Queued():
		c.holdsCancelled = false
		c.close()
		return never
	}
	p.ping(c, 0)
	return max(tick, p.quiet(c)/4)
}
