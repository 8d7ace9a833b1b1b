package manager

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
	"causeway/internal/transport/timing"
)

// awaitTenuresHeard gives the gateways a moment to hear of new owners, before those write. After a release
// they must have heard, or lost their leases: see leases.go.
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
