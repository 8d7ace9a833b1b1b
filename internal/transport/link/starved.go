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
	if time.Duration(p.unanswered.Load()) < 2*timing.DelayedAck || p.steering.search != nil || !p.node.Starved() {
		return 0
	}
	return timing.MaxPatience
}

// outwaitsStarvation reports whether to go without a search, although one is called for.
func (s *steering) outwaitsStarvation() bool {
	p := s.peer
	return p.node.Starved() && p.health.Evidence().Unanswered < starvedWait && !p.losesPackets()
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
