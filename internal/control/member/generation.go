package member

import (
	"sync/atomic"

	"causeway/internal/cluster"
)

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
