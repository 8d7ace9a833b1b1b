package member

import (
	"context"
	"sync/atomic"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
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

func (m *Member) raiseCeiling(g cluster.Generation) { raise(&m.ceiling, uint64(g)) }

func raise(v *atomic.Uint64, to uint64) {
	for old := v.Load(); old < to && !v.CompareAndSwap(old, to); {
		old = v.Load()
	}
}
