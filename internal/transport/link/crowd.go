package link

import (
	"cmp"
	"time"

	"causeway/internal/transport/health"
)

// leastCrowd is the smallest fleet that pools its links' delays. In a smaller one each link is used often, and learns its own.
const leastCrowd = 40

func (n *hub) inFleet() bool { return n.size() >= leastCrowd }

// noteDelay runs at a pong. An idle link's counts too, unless it is so late that a cut may have held it.
// It may lose a delay to another that is noted at the same moment.
func (p *trunk) noteDelay(c *conn, trip time.Duration) {
	n, silence := p.node, c.health.LongestGap
	if !p.wanted && trip < health.SuspectAfter {
		silence = max(silence, trip-c.health.UsualTrip)
	}
	if silence < health.BriskTrip || !n.inFleet() {
		return
	}
	var crowd health.Crowd
	if old := n.crowd.Load(); old != nil {
		crowd = *old
	}
	n.crowd.Store(new(crowd.With(p.readAt, cmp.Or(p.address().Rack, p.name), silence)))
}

func (n *hub) crowdExcuse() time.Duration {
	if crowd := n.crowd.Load(); crowd != nil {
		return crowd.Excuse(n.now())
	}
	return 0
}
