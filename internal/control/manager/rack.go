package manager

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// checkRack answers `causeway server --check` with the refusal that the rack and address would meet, if any.
func (m *Manager) checkRack(_ context.Context, from cluster.Identity, a wire.Site) (refusal string, _ wire.Code) {
	a.Identity = from
	m.View(func(s *placement.State) {
		if err := s.CheckRack(a); err != nil {
			refusal = err.Error()
		}
	})
	return refusal, wire.OK
}
