package manager

import (
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// noteGeneration remembers the highest generation that a server reports and the
// log never issued. It runs within withEvidence, so no two calls overlap.
func (m *Manager) noteGeneration(s *placement.State, g cluster.Generation) {
	if s.Unissued(g) && uint64(g) > m.unissued.Load() {
		m.unissued.Store(uint64(g))
	}
}

// checkGeneration raises the log's counter past any generation that a server holds
// and the log never issued. placement/generation.go says why.
func (l *leader) checkGeneration() error {
	g, unissued := cluster.Generation(l.unissued.Load()), false
	l.View(func(s *placement.State) { unissued = s.Unissued(g) && !s.Restoring() })
	if !unissued {
		return nil
	}
	l.cfg.Log.Warn("a server holds a writer's generation that the log never issued; new writers get higher ones", "generation", g)
	_, err := l.propose(l.ctx, &placement.Command{Overtake: g})
	return err
}
