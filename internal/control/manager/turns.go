package manager

import (
	"context"
	"sync"

	"causeway/internal/cluster"
)

// turns lets one task at a time work on each volume.
type turns struct{ taken sync.Map }

// try returns either the function that ends the turn, or a channel that closes when another's ends.
func (t *turns) try(id cluster.VolumeID) (done func(), busy <-chan struct{}) {
	ended := make(chan struct{})
	other, taken := t.taken.LoadOrStore(id, ended)
	if taken {
		return nil, other.(chan struct{})
	}
	return func() {
		t.taken.Delete(id)
		close(ended)
	}, nil
}

func (t *turns) await(ctx context.Context, id cluster.VolumeID) (done func(), _ error) {
	for {
		done, busy := t.try(id)
		if done != nil {
			return done, nil
		}
		select {
		case <-busy:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
