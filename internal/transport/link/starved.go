package link

import (
	"time"

	"causeway/internal/transport/health"
	"causeway/internal/transport/timing"
)

// Whatever starves a process mostly starves its peers too, as when a whole fleet starts at once. Every link is then
// silent, and searching round them all takes the processors that would have ended the silence. But kernels are not starved.
// So a starved node searches at once only where a kernel shows that packets are lost. See journal/bugs/overload/starved-fleet.md.

// starvedWait is how long it waits otherwise, since a firewall's refusal looks like a process that has yet to start.
// That leaves a search time within P4's 30 s.
const starvedWait = 2 * timing.MaxKeep

// Starved reports whether this process keeps having to wait for a processor.
func (n *Node) Starved() bool { return n.pauses.read().Starved(n.now()) }

// starvedGap is the least time between looks at a link. Each takes what is short, and a silence that has lasted
// this long has had its search, if it deserved one. An answer is acted on as it arrives.
func (p *Peer) starvedGap() time.Duration {
	silence := time.Duration(p.unanswered.Load())
	if health.On("L") {
		silence = max(silence, p.quiet(p.observed()))
		if o := p.outage; o != nil && o.handshake != nil {
			silence = max(silence, p.clock-o.handshake.began)
		}
	}
	if silence < 2*timing.DelayedAck || p.steering.search != nil || !p.node.Starved() && !p.awaitsHandshake() {
		return 0
	}
	if health.On("L") {
		return min(max(timing.MaxPatience, silence), timing.Keepalive)
	}
	return timing.MaxPatience
}

// outwaitsStarvation reports whether to go without a search, although one is called for.
func (s *steering) outwaitsStarvation() bool {
	p := s.peer
	shakesHands := health.On("S") && p.outage != nil && p.outage.connected && p.direct == nil && !p.outage.refused
	return p.awaitsHandshake() || p.node.Starved() && (shakesHands || p.health.Evidence().Unanswered < starvedWait) && !p.losesPackets()
}

// onlyWaits reports whether a direct connection's silence is no outage.
func (p *Peer) onlyWaits(w *conn) bool {
	return health.On("O") && p.outage == nil && p.quiet(w) < starvedWait && p.node.Starved() && p.unacked(w) < timing.DelayedAck && !w.health.Gapped()
}

// losesPackets reports whether the direct link does so just now, by evidence that no late process can cause.
func (p *Peer) losesPackets() bool {
	if c := p.direct; c != nil {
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

// starvedTimes is how many of this process's own pauses a peer's silence may last. A new connection needs five turns at each end.
const starvedTimes = 16

// starvedExcuse is the silence that a shortage of processors explains. A peer whose process has been seen to end has none.
func (p *Peer) starvedExcuse() time.Duration {
	if p.awaitsHandshake() {
		return handshakeTimeout
	}
	ended := p.outage != nil && p.outage.refused && p.nonce != ""
	if !health.On("E") || !p.node.Starved() || ended || p.losesPackets() {
		return 0
	}
	return starvedTimes * p.node.lateness()
}

// A node that mostly sleeps is woken on time even where processors are short, so it is not starved itself. It sees the shortage
// in how long its handshakes take. One that it gives up goes to the back of its peer's queue, and a search adds to that queue.

// noteHandshake takes one that has succeeded after so long.
func (n *Node) noteHandshake(took time.Duration) {
	if took >= timing.Retry {
		n.handshakes.extend(n.now(), min(starvedTimes*took, handshakeTimeout))
	}
}

// awaitsHandshake reports whether one is under way that the peer's kernel has taken, while others have lately been slow too.
func (p *Peer) awaitsHandshake() bool {
	if !health.On("K") || p.outage == nil || p.outage.handshake == nil || p.direct != nil || p.node.handshakes.left(p.readAt) == 0 {
		return false
	}
	h := p.outage.handshake
	return p.clock-p.outage.connectedAt < handshakeTimeout && h.acks.Read(h.sock, p.readAt) < health.LostAfter
}
