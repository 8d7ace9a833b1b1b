package gateway

import (
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// A piece that is sent again through another gateway is done twice, since the first goes on with it. That is
// cheap after a cut. Under overload it adds to the very queue that made the piece late, and then nothing is served.

// patience is how long a piece bears its gateway's silence. The first time it leaves at once. Then it backs off, as TCP does.
func (h *handover) patience(p *piece) (patience time.Duration) {
	if p.timeouts > 0 {
		patience = max(timing.Queue<<(2*min(p.timeouts-1, 4)), h.queueAllowance())
	}
	if p.to.peer.Held() { // which it repeats only so often
		patience = max(patience, timing.Retry)
	}
	return min(patience, timing.MaxKeep)
}

// feedsTheQueue reports whether a write that a server has just refused would do harm if it were sent again now. A long queue at a port keeps a
// primary from its secondary, so it refuses. If the same data keeps coming, that queue never drains.
func (p *piece) feedsTheQueue() bool {
	return p.to.kind == wire.KindIO && len(p.body.B) > 0 && p.lane.BehindQueue()
}

func (h *handover) queueAllowance() time.Duration { return h.link.QueueAllowance() }

func (r *routes) queueAllowance() time.Duration { return r.link.QueueAllowance() }

// besideTheQueue returns the lane for questions and heartbeats to a gateway. One that is short of memory
// reads pieces only as it has room, and a live owner that answered late would be fenced.
func besideTheQueue(main *link.Peer) *link.Peer {
	if main.Held() {
		return main.On(link.Urgent)
	}
	return main
}
