package manager

import (
	"context"
	"fmt"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/matrix"
	"causeway/internal/control/placement"
	"causeway/internal/control/policy"
)

// Propose stamps and commits a command. The error is the log's, or the
// state's refusal (also in Result.Err). Only the leader can propose.
func (m *Manager) Propose(ctx context.Context, c *placement.Command) (placement.Result, error) {
	l := m.leader.Load()
	if l == nil {
		return placement.Result{}, ErrNotLeader
	}
	result, err := l.propose(ctx, c)
	if err == nil {
		err = result.Err
	}
	return result, err
}

// Confirm proves that this manager still leads and has applied all that is committed. It writes nothing.
func (m *Manager) Confirm(ctx context.Context) error {
	return m.asLeader(func(l *leader) error { return m.log.Confirm(ctx, l.term) })
}

// AddManager makes a running manager a member, and returns once it has caught
// up and votes. For a member, it records the new address. Only the leader can.
func (m *Manager) AddManager(ctx context.Context, a cluster.Address) error {
	a.Role = cluster.Manager
	taken := false
	m.View(func(s *placement.State) { taken = len(s.InProcess(a.Name)) > 0 })
	if taken {
		return fmt.Errorf("%s is a server or gateway; give the manager another name", a.Name)
	}
	return m.asLeader(func(l *leader) error { return m.log.Add(ctx, l.term, a) })
}

// RemoveManager takes a manager out, unless that would cost the quorum. Only the leader can.
func (m *Manager) RemoveManager(ctx context.Context, name string) error {
	return m.asLeader(func(l *leader) error {
		if err := l.announceManagers(ctx); err != nil {
			return err
		}
		return m.log.Remove(ctx, l.term, name)
	})
}

// announceWait bounds announceManagers: a node that cannot apply the list must not prevent a removal that an outage calls for.
const announceWait = 5 * time.Second

// announceManagers waits for the nodes in reach to learn the log's voters. A node asks only the managers
// that it knows, so it must hear of a new one before the last of those goes.
func (l *leader) announceManagers(ctx context.Context) error {
	if err := l.syncManagers(); err != nil {
		return err
	}
	var epoch cluster.Epoch
	l.View(func(s *placement.State) { epoch = s.Epoch() })
	patient, cancel := context.WithTimeout(ctx, announceWait)
	defer cancel()
	l.Unheard(patient, epoch, cluster.Server, cluster.Gateway)
	return ctx.Err()
}

func (m *Manager) asLeader(f func(*leader) error) error {
	if l := m.leader.Load(); l != nil {
		return f(l)
	}
	return ErrNotLeader
}

// Evidence is what a manager knows beyond the log. It is valid only during Inspect.
type Evidence struct {
	State  *placement.State
	Matrix *matrix.Matrix
	// Planner is nil unless this manager leads. Use only its Status and Stuck.
	Planner *policy.Planner
	// Now is the time on the matrix's clock.
	Now time.Duration
}

// Inspect is Survey with the nodes' reports and the leader's planner.
func (m *Manager) Inspect(f func(Evidence)) {
	m.inspectMu.Lock()
	defer m.inspectMu.Unlock()
	m.withShadow(func(e Evidence) {
		if l := m.leader.Load(); l != nil {
			e.Planner = l.shadowPlanner
			defer e.Matrix.AsOf(e.Now)() // only its steps may advance the matrix, and they stop while the log does
		} else {
			e.Matrix.Advance(e.Now, e.State.Settings())
		}
		f(e)
	})
}

// withEvidence runs f with the state and the matrix locked. Failovers wait for both.
func (m *Manager) withEvidence(f func(*placement.State)) {
	m.View(func(s *placement.State) {
		m.evidenceMu.Lock()
		defer m.evidenceMu.Unlock()
		f(s)
	})
}
