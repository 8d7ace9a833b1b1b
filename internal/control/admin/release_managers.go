package admin

import (
	"context"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/control/placement"
)

// releaseManagers acts outside the log, since there may be no leader. It has the leader that follows note
// the call, or a repeat would also end the wait after a later restart.
func (s *Service) releaseManagers(ctx context.Context, c Call, _ none) (Done, error) {
	if first, found := s.answered(c); found {
		return Done{first.Epoch}, nil
	}
	err := s.manager.Release(ctx)
	if err == nil && c.ID != 0 {
		s.noteRelease(ctx, c)
	}
	return s.done(err)
}

// noteRelease gives up if no leader comes: too few managers may be running. The release holds all the same.
func (s *Service) noteRelease(ctx context.Context, c Call) {
	const electionWait = 5 * time.Second
	ctx, cancel := context.WithTimeout(ctx, electionWait)
	defer cancel()
	for !s.repeated(c) && wait.Sleep(ctx, leaderCheck) {
		switch status := s.manager.Status(); {
		case status.Leading:
			_, _ = s.manager.Propose(ctx, &placement.Command{Operator: c.Operator, Request: c.ID, RequestKey: c.Key}) // the loop looks at the outcome
		case status.Leader != "" && status.Leader != s.name:
			s.viaLeader(ctx, c)
		}
	}
}
