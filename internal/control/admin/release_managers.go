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
	if c.OnlyNote {
		s.proposeNote(ctx, c)
		return s.done(nil)
	}
	err := s.manager.Release(ctx, c.ID)
	if err == nil && c.ID != 0 {
		s.awaitNote(ctx, c)
	}
	return s.done(err)
}

// awaitNote lets the call end if no leader comes: too few managers may be running. The release holds all the same,
// so its note is owed for as long as this manager runs.
func (s *Service) awaitNote(ctx context.Context, c Call) {
	const electionWait, lookEvery = 5 * time.Second, 250 * time.Millisecond
	soon, cancel := context.WithTimeout(ctx, electionWait)
	defer cancel()
	for !s.repeated(c) && wait.Sleep(soon, leaderCheck) {
		_ = s.askForNote(soon, c)
	}
	go func() {
		owed := context.WithoutCancel(ctx)
		for !s.repeated(c) {
			select {
			case <-s.manager.Done():
				return
			case <-time.After(lookEvery):
			}
			try, cancel := context.WithTimeout(owed, electionWait)
			refusal := s.askForNote(try, c)
			cancel()
			if refusal != nil && refusal.Code == Denied { // so would its repeats be
				return
			}
		}
	}()
}

// askForNote makes one attempt.
func (s *Service) askForNote(ctx context.Context, c Call) *Error {
	c.OnlyNote = true
	switch status := s.manager.Status(); {
	case status.Leading:
		s.proposeNote(ctx, c)
	case status.Leader != "" && status.Leader != s.name:
		return s.viaLeader(ctx, c).Error
	}
	return nil
}

// proposeNote may fail unseen, since whoever wants the note looks for it in the log.
func (s *Service) proposeNote(ctx context.Context, c Call) {
	_, _ = s.manager.Propose(ctx, &placement.Command{Operator: c.Operator, Request: c.ID, RequestKey: c.Key})
}
