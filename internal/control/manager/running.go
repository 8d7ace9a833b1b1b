package manager

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

// Running asks every manager, and every gateway that is not down, what it and its workstations run. It leaves out the silent.
func (m *Manager) Running(ctx context.Context) map[string]wire.Running {
	questions := map[string]struct{}{}
	for _, member := range m.log.Status().Members {
		questions[member.Name] = struct{}{}
	}
	m.View(func(s *placement.State) {
		for _, n := range s.Nodes() {
			if n.Role == cluster.Gateway && !n.Removed && !n.Down {
				questions[n.Name] = struct{}{}
			}
		}
	})
	delete(questions, m.cfg.Self.Name)
	answers := askEach[struct{}, wire.Running](ctx, m, wire.KindRunning, questions)
	answers[m.cfg.Self.Name] = wire.Running{Release: m.cfg.Link.Release()}
	return answers
}

// AnyAnswers asks some gateways at once, and returns at the first answer.
func (m *Manager) AnyAnswers(ctx context.Context, gateways []string) bool {
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	outcomes := make(chan error, len(gateways))
	for _, name := range gateways {
		go func() {
			_, err := link.Ask[struct{}, wire.Running](ctx, m.cfg.Link.Peer(name, link.Main), wire.KindRunning, struct{}{})
			outcomes <- err
		}()
	}
	for range gateways {
		if <-outcomes == nil {
			return true
		}
	}
	return false
}

// tryJoin answers a Join that only asks whether its release would be taken.
func (l *leader) tryJoin(from cluster.Identity, q wire.Join) (joined wire.Joined, err error) {
	l.View(func(s *placement.State) {
		if s.Cluster() == 0 {
			err = wire.Busy
		} else if refusal := q.Release.CheckLevel(from.Name, s.ServingLevel()); refusal != nil {
			joined.Refusal = refusal.Error()
		}
	})
	return joined, err
}
