package gateway

import (
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// A piece that is sent again through another gateway is done twice, since the first goes on with it. That is
// cheap after a cut. Under overload it adds to the very queue that made the piece late, and then nothing is served.

// waitsInLine reports whether a queue explains a gateway's lateness, so that its pieces had better stay.
func (h *handover) waitsInLine(gateway *link.Peer) bool {
	silent := gateway.Silent()
	return silent < timing.Retry && gateway.Held() || silent < timing.MaxKeep && h.link.PortIsFull()
}

// waitsInLine reports whether a forwarded piece is in a long queue, and would do no better through another gateway.
func (r *routes) waitsInLine(p *piece, unit *route) bool {
	if r.portIsFull() {
		return p.queuesAtFullPort()
	}
	return r.peer(unit.primary).BehindQueue()
}

// queuesAtFullPort lets a forwarded piece try one other gateway, whose port may be wider. If all are full, any more tries only fill them further.
func (p *piece) queuesAtFullPort() bool { return !p.forwarded || p.insisted || p.again }

// feedsTheQueue reports whether a write that a server has just refused would do harm if it were sent again now. A long queue at a port keeps a
// primary from its secondary, so it refuses. If the same data keeps coming, that queue never drains.
func (p *piece) feedsTheQueue() bool {
	return p.to.kind == wire.KindIO && len(p.body.B) > 0 && p.lane.BehindQueue()
}

func (h *handover) portIsFull() bool { return h.link.PortIsFull() }

func (r *routes) portIsFull() bool { return r.link.PortIsFull() }

// besideTheQueue returns the lane for questions and heartbeats to a gateway. One that is short of memory
// reads pieces only as it has room, and a live owner that answered late would be fenced.
func besideTheQueue(main *link.Peer) *link.Peer {
	if main.Held() {
		return main.On(link.Urgent)
	}
	return main
}
