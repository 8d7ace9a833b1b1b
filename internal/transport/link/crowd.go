package link

import (
	"time"

	"causeway/internal/transport/health"
	"causeway/internal/transport/timing"
)

// leastCrowd is the smallest fleet that pools its links' delays. In a smaller one each link is used often, and learns its own.
const leastCrowd = 40

// noteDelay takes the longest silence before a pong. It may lose one to another that is noted at the same moment.
func (p *Peer) noteDelay(silence time.Duration) {
	n := p.node
	if silence < timing.Stall || n.size() < leastCrowd {
		return
	}
	var crowd health.Crowd
	if old := n.crowd.Load(); old != nil {
		crowd = *old
	}
	if rack := p.address().Rack; rack != "" {
		n.crowd.Store(new(crowd.With(p.readAt, rack, silence)))
	}
}

func (n *Node) crowdExcuse() time.Duration {
	if crowd := n.crowd.Load(); crowd != nil {
		return crowd.Excuse(n.now())
	}
	return 0
}
