package admin

import (
	"context"
	"slices"
	"time"

	"causeway/internal/control/placement"
)

// unattendedLookEvery is how often a manager looks for absent nodes while cluster.Settings.RecoverAfter is set.
const unattendedLookEvery = 2 * time.Second

// unattended is a manager's own way to its service. Its decisions name the setting in place of an operator.
type unattended struct{ *Service }

func (u unattended) Call(ctx context.Context, c Call) (Reply, error) {
	c.Operator = "recover-after"
	return u.Service.Call(ctx, c)
}

// RecoverUnattended runs `causeway recover` whenever the setting recover-after says so, until the manager stops.
// It is a client like any other, so every check of the command holds for it. It never overrides a doubt.
func (s *Service) RecoverUnattended(ctx context.Context) {
	client := NewClient(unattended{s})
	client.AcceptStale, client.Patience = true, 0
	var clock absenceClock
	var warnedOf []string
	for {
		select {
		case <-s.manager.Done():
			return
		case <-time.After(unattendedLookEvery):
		}
		var after time.Duration
		s.manager.View(func(state *placement.State) { after = state.Settings().RecoverAfter })
		status := s.manager.Status()
		if mayAct := status.Leading || status.Leader == ""; after == 0 || !mayAct {
			clock = absenceClock{}
			continue
		}
		a, err := client.Absentees(ctx)
		if err != nil || len(a.Names()) == 0 {
			clock, warnedOf = absenceClock{}, nil
			continue
		}
		switch {
		case clock.observe(a, time.Now()) < after:
		case len(a.Doubts) == 0:
			_, err := client.GoOnWithout(ctx, a)
			s.options.Log.Warn("going on without absent nodes, as recover-after asks", "nodes", someOf(a.Names()), "error", err)
		case !slices.Equal(a.Doubts, warnedOf):
			warnedOf = a.Doubts
			s.options.Log.Warn("recover-after leaves the absent nodes to an operator: run `"+RecoverCommand+"`", "doubts", a.Doubts)
		}
	}
}
