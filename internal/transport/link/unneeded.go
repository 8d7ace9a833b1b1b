package link

import (
	"math/rand/v2"
	"time"

	"causeway/internal/transport/timing"
)

// A lost rack breaks thousands of links, and clients wait for few of them. What the rest would do at once, they would do
// just as those few need the processors and the managers. So in a fleet they take their time. A call ends any such wait.
// See journal/design/a-lost-racks-bystanders.md.

// writtenOff reports whether the link leads to a node that a fleet already has down, and nobody waits for it.
func (p *trunk) writtenOff() bool { return p.down && !p.awaited() && p.node.inFleet() }

// putOff lengthens the wait before the next look at such a link, so that all of a node's share their wake-ups.
func (p *trunk) putOff(wait time.Duration) time.Duration {
	if wait >= never || p.probing || !p.writtenOff() {
		return wait
	}
	return wait + timing.Round - (p.readAt+wait)%timing.Round
}

// reportChange has the node report at once, unless the managers know as much already.
func (p *trunk) reportChange() {
	if !p.writtenOff() {
		p.node.signalChanged()
	}
}

// putOffFirstDial follows the end of a connection. A process that ends breaks all its links in one instant.
func (p *trunk) putOffFirstDial() {
	if p.wanted || !p.node.inFleet() || !p.monitored && !p.buddy || p.observed() != nil {
		return
	}
	p.beginOutage()
	if o := p.outage; o.dials == 0 {
		o.dialAt, o.unhurried = p.clock+rand.N(p.node.spread()/2), true
		o.Began = o.dialAt // the wait is ours
	}
}

func (p *trunk) notePeerAway() {
	if p.outage != nil {
		p.outage.peerWasAway = true
	}
}

// absolve comes as an outage ends. One that the peer's absence explains puts no link of a fleet on trial. A returning
// rack's would be probed ten thousand times a second, and each call along one would begin with a search for a detour.
func (p *trunk) absolve() {
	if o := p.outage; o != nil && o.peerWasAway && p.node.inFleet() {
		p.health.Absolve()
	}
}
