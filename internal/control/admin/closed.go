package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

// closed lists the volumes that nobody may have open while a call's command takes effect.
type closed struct {
	volumes []cluster.Volume
	// forceable means that the command has a --force.
	forceable bool
}

// proposeIfClosed gives a disconnect that is on its way, or a gateway that is busy, a moment.
func (s *Service) proposeIfClosed(ctx context.Context, cmd *placement.Command, need closed) (placement.Result, error) {
	const (
		disconnectWait = time.Second
		silenceWait    = 3 * time.Second
		askEvery       = 100 * time.Millisecond
	)
	ifClientGone, ifGatewayGone := "run `causeway volume release`", "run `causeway node remove`"
	if need.forceable {
		ifClientGone, ifGatewayGone = "add --force", "add --force"
	}
	for start := time.Now(); ; {
		result, err := s.manager.ProposeIfClosed(ctx, cmd, need.volumes)
		open, refused := errors.AsType[*manager.OpenError](err)
		switch waited := time.Since(start); {
		case !refused:
			return result, err
		case len(open.Users) > 0 && waited > disconnectWait:
			return result, fmt.Errorf("%w: unmount and disconnect it there and stop any `attach` of it, or %s if that client is gone", open, ifClientGone)
		case waited > silenceWait:
			return result, fmt.Errorf("%w: try again, or %s if that gateway is stopped", open, ifGatewayGone)
		}
		if !wait.Sleep(ctx, askEvery) {
			return result, ctx.Err()
		}
	}
}
