package member

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/wire"
)

// Generation asks the leader for a new writer's generation. It retries until ctx ends.
func (m *Member) Generation(ctx context.Context, v cluster.VolumeID) (cluster.Generation, error) {
	a, err := askLeader[wire.Generated](ctx, m, wire.KindGeneration, wire.NewGeneration{Volume: v}, patientRetry)
	if m.ceiling.Load() != 0 {
		m.raiseCeiling(a.Generation)
	}
	return a.Generation, err
}

// Plausible reports whether the log may have issued a generation, for all that this node has heard.
func (m *Member) Plausible(g cluster.Generation) bool {
	ceiling := m.ceiling.Load()
	return uint64(g) <= ceiling || ceiling == 0
}

func (m *Member) raiseCeiling(g cluster.Generation) {
	for old := m.ceiling.Load(); old < uint64(g) && !m.ceiling.CompareAndSwap(old, uint64(g)); {
		old = m.ceiling.Load()
	}
}
