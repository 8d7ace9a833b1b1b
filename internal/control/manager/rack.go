package manager

import (
	"context"
	"time"

	"causeway/internal/base/wait"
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

// rebootWait is how long a new server's join waits for word from the servers that have its system's ID.
const rebootWait = 10 * wire.ReportEvery

// checkReboot tells a clone from a rebooted machine. A process that reports after the join has come runs in another boot
// at the same time, and so on another machine. Silence proves nothing, so it ends in a refusal.
func (l *leader) checkReboot(ctx context.Context, j *placement.Join) (refusal string, _ error) {
	for asked := l.now(); ; {
		refusal = ""
		l.View(func(s *placement.State) {
			if err := s.CheckReboot(j, func(n *placement.Node) bool { return l.reportedSince(n, asked) }); err != nil {
				refusal = err.Error()
			}
		})
		if refusal == "" || l.now()-asked > rebootWait {
			return refusal, nil
		}
		if !wait.Sleep(ctx, wire.ReportEvery/10) {
			return "", ctx.Err()
		}
		if l.ctx.Err() != nil {
			return "", ErrNotLeader
		}
	}
}

// reportedSince reports whether a node's recorded process has been heard after a time.
func (m *Manager) reportedSince(n *placement.Node, since time.Duration) bool {
	m.evidenceMu.Lock()
	defer m.evidenceMu.Unlock()
	report, at := m.matrix.Latest(n.ID)
	return report != nil && report.Joined >= n.Joined && at > since
}
