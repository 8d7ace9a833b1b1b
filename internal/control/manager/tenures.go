package manager

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
	"causeway/internal/transport/timing"
)

// awaitTenuresHeard gives the gateways a moment to hear of new owners, before those write. A gateway that has not heard
// goes on sparing the last owner the guard against reverted servers, and no more than that: see gateway/informed.go.
func (m *Manager) awaitTenuresHeard(ctx context.Context, e cluster.Epoch) {
	var gateways []cluster.NodeID
	m.View(func(s *placement.State) {
		for _, n := range m.lacking(s, cluster.Gateway, e) {
			if !n.Removed && !n.Down {
				gateways = append(gateways, n.ID)
			}
		}
	})
	ctx, cancel := context.WithTimeout(ctx, timing.Stall)
	defer cancel()
	for _, id := range gateways {
		m.applied.demands.on(id).raise(e)
	}
	for _, id := range gateways {
		m.awaitNode(ctx, id, e, m.now())
	}
}
