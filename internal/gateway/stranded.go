package gateway

import (
	"slices"

	"causeway/internal/transport/timing"
)

// A fence tells a gateway to go through another, and only the leader can lift it. One that reaches neither would fail its
// clients for ever, although its links to the servers had healed. So it then asks them directly, and says so.
//
// No data rests on a gateway's fence, since it always could write through another. Epochs and writers' fences hold as ever.

// stranded reports whether this gateway is fenced, and has no other way for a piece.
func (r *routes) stranded(p *piece) bool {
	return r.handingOver() && !r.member.HearsLeader() && r.handovers.of(p).reachesNone()
}

// reachesNone reports whether there is no gateway to hand over to, or none of those tried answers.
func (h *handover) reachesNone() bool {
	if len(h.near) == 0 {
		return len(h.gateways) == 0
	}
	current := h.near[0].peer
	if current.Silent() < timing.Retry || slices.ContainsFunc(h.near, h.answers) {
		return false
	}
	current.Probe() // or its silence would be forgotten
	return true
}
