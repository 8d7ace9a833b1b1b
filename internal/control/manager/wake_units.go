package manager

import (
	"context"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// countsDownServer reports whether one of a volume's units still counts a copy on a server that is down, as an idle one does.
func (m *Manager) countsDownServer(volume cluster.VolumeID) (counts bool) {
	m.View(func(s *placement.State) {
		for name := range s.Answerers(volume) {
			counts = counts || s.Named(name).Down
		}
	})
	return counts
}

// wakeUnits has a volume's idle units go on without their absent copies, before a question that each primary must answer.
// A server does that when it is asked for the fence.
func (m *Manager) wakeUnits(ctx context.Context, volume cluster.VolumeID) {
	const brief = time.Second
	ctx, cancel := context.WithTimeout(ctx, brief)
	defer cancel()
	m.AwaitFence(ctx, volume, 0)
}
