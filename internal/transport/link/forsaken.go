package link

import (
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/transport/timing"
)

// The direct connection outlasts a cut, so its kernel would deliver a cancelled write whenever that heals.
// A call is often cancelled before the cut shows. So the connection is watched until it
// proves that it has delivered all that it held, and is aborted if its packets are being lost.

// forsake notes that a call with data has been sent and then cancelled. It needs p.mu.
func (p *Peer) forsake() {
	c := p.direct
	if c == nil || c.forsaken && c.forsakenAt == p.clock && p.planned == tick {
		return
	}
	if p.carrier != nil && p.carrier != c && p.carrier.turnHeard() {
		return // the peer has heard of a later turn, and so drops the calls that c holds
	}
	p.advance()
	c.forsaken, c.forsakenAt = true, p.clock
	p.decide()
}

// discardForsaken returns when to look again.
func (p *Peer) discardForsaken() time.Duration {
	c := p.direct
	switch {
	case c == nil || !c.forsaken:
		return never
	case !c.pinged && c.pingedAt > c.forsakenAt: // a later ping has been answered
		c.forsaken = false
		return never
	case p.muteFor(c) >= timing.DelayedAck && !p.queued():
		c.forsaken = false
		c.close()
		return never
	}
	p.ping(c, buf.Buf{})
	return max(tick, p.quiet(c)/4)
}
