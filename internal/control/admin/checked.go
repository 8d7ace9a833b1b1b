package admin

import (
	"context"

	"causeway/internal/control/placement"
)

// commitChecked commits a command that passes a check which the log does not make. Such commands
// take turns, each until its outcome is known, since two that are harmless alone may not be together.
func (s *Service) commitChecked(ctx context.Context, c Call, cmd placement.Command, check func(*placement.State) error) (placement.Result, error) {
	return s.commitInTurn(ctx, c, cmd, func() (err error) {
		s.manager.View(func(state *placement.State) { err = check(state) })
		return err
	})
}

// commitInTurn is commitChecked for a check that asks other nodes.
func (s *Service) commitInTurn(ctx context.Context, c Call, cmd placement.Command, check func() error) (_ placement.Result, err error) {
	if err := s.checking.Acquire(ctx, 1); err != nil {
		return placement.Result{}, err
	}
	if !s.repeated(c) {
		err = check()
	}
	if err != nil {
		s.checking.Release(1)
		return placement.Result{}, err
	}
	var result placement.Result
	outcome := make(chan error, 1)
	go func() {
		defer s.checking.Release(1)
		var err error
		result, err = s.commit(context.WithoutCancel(ctx), c, cmd)
		outcome <- err
	}()
	select {
	case err := <-outcome:
		return result, err
	case <-ctx.Done():
		return placement.Result{}, ctx.Err()
	}
}
