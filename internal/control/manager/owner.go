package manager

import (
	"context"
	"errors"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

func (l *leader) register(ctx context.Context, from cluster.Identity, q wire.Register) (wire.Registered, error) {
	result, err := l.forWriter(ctx, from, &q.Writer, &placement.Command{Register: &q})
	return result.Registered, err
}

func (l *leader) own(ctx context.Context, from cluster.Identity, q wire.Own) (wire.Owning, error) {
	result, err := l.forWriter(ctx, from, &q.Writer, &placement.Command{Own: &q})
	return result.Owning, err
}

func (l *leader) leave(ctx context.Context, from cluster.Identity, q wire.Leave) (struct{}, error) {
	_, err := l.forWriter(ctx, from, &cluster.Writer{}, &placement.Command{Leave: &q})
	return struct{}{}, err
}

// forWriter commits a gateway's command about a writer, and first enters that gateway in w.
func (l *leader) forWriter(ctx context.Context, from cluster.Identity, w *cluster.Writer, c *placement.Command) (placement.Result, error) {
	code := wire.Denied
	l.View(func(s *placement.State) {
		if s.Restoring() { // or each retry would add an entry
			code = wire.Busy
		} else if n, known := caller(s, from); known == wire.OK {
			w.Gateway, w.Joined, code = n.ID, n.Joined, wire.OK
		}
	})
	if code != wire.OK {
		return placement.Result{}, code
	}
	result, err := l.propose(ctx, c)
	if errors.Is(result.Err, placement.ErrRestoring) {
		err = wire.Busy
	} else if result.Err != nil {
		err = wire.NotFound
	}
	return result, err
}
