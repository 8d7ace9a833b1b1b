package link

import (
	"cmp"
	"time"

	"causeway/internal/transport/health"
	"causeway/internal/transport/timing"
)

// Whatever starves a process mostly starves its peers too, as when a whole fleet starts at once. Every link is then
// silent, and all that a silence sets off takes the processors that would have ended it. But kernels are not starved.
// So while processors are short, a peer that is only late gets a wait: no search, test, new connection or accusation.
// Only a kernel's sign that packets are lost ends that wait early. See journal/design/lateness-gets-a-wait.md.
//
// A node knows of the shortage by its own timers. One that mostly sleeps is woken on time, and sees it in its handshakes.

const (
	// starvedWait is the longest wait before a search, since a firewall's refusal looks like a process that has yet to start,
	// and large answers may be lost on the way back. That leaves a search time within P4's 30 s.
	starvedWait = 2 * timing.MaxKeep
	// starvedTimes is how many of the delays that show a shortage a peer's silence may last before it counts against that peer.
	starvedTimes = 16
)

// Starved reports whether this process keeps having to wait for a processor.
func (n *hub) Starved() bool { return n.pauses.read().Starved(n.now()) }

// noteHandshake takes one that has succeeded after so long.
func (n *hub) noteHandshake(took time.Duration) {
	if took >= timing.Retry {
		n.slowHandshakes.extend(n.now(), min(starvedTimes*took, handshakeTimeout))
	}
}

// inSlowHandshake reports whether one is under way while others have lately been slow.
// If it were given up, the next would go to the back of the peer's queue.
func (p *trunk) inSlowHandshake() bool {
	return p.direct == nil && p.outage != nil && p.outage.handshake != nil && p.node.slowHandshakes.left(p.readAt) > 0
}

// mayBeStarved reports whether processors seem to be short at either end.
func (p *trunk) mayBeStarved() bool { return p.inSlowHandshake() || p.node.Starved() }

// outwaits reports whether a silence of some length gets only a wait.
func (p *trunk) outwaits(silence time.Duration) bool {
	return silence < starvedWait && p.mayBeStarved() && !p.losesPackets()
}

// starvedExcuse is the silence that counts as nothing against the peer. One whose process has been seen to end has none.
func (p *trunk) starvedExcuse() time.Duration {
	ended := p.outage != nil && p.outage.refused && p.nonce != ""
	switch {
	case ended || !p.outwaits(0):
		return 0
	case p.inSlowHandshake():
		return starvedTimes * timing.MaxPatience
	}
	return starvedTimes * p.node.lateness()
}

// starvedGap is the least time between looks at a link. Each takes what is short, and a silence that has lasted
// this long has had its search, if it deserved one. An answer is acted on as it arrives.
func (p *trunk) starvedGap() time.Duration {
	silence := time.Duration(p.unanswered.Load())
	if !p.wanted {
		silence = p.quiet(p.observed())
	}
	if silence < 2*timing.DelayedAck || p.steering.search != nil || !p.mayBeStarved() {
		return 0
	}
	return min(max(timing.MaxPatience, silence), timing.Retry)
}

// losesPackets reports whether the direct link does so just now, by evidence that no late process can cause.
func (p *trunk) losesPackets() bool {
	if c := cmp.Or(p.direct, p.observed()); c != nil {
		return p.unacked(c) >= timing.DelayedAck || c == p.carrier && (c.health.Lossy() || c.health.Gapped())
	}
	if p.outage == nil {
		return false
	}
	dials := p.outage.progress(p.clock)
	if dials.Handshake != nil {
		return dials.Acks.Read(dials.Handshake, p.readAt) >= health.LostAfter
	}
	return dials.Ignored >= health.LateAfter && !p.outage.refused // a dial's own goroutine is late too
}
