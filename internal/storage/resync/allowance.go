package resync

import (
	"context"

	"golang.org/x/sync/semaphore"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
)

// Allowance is memory for one chunk on its way to one server. A chunk keeps its memory until it has landed, so slow
// servers can hold all that the Pacer has. Copies to another then still have their own, and never wait for those.
type Allowance struct {
	own   *semaphore.Weighted
	turn  *semaphore.Weighted // held by the first in line
	trash *semaphore.Weighted // held by the one chunk of the trash that may join that line
	freed chan struct{}
}

// NewAllowance returns an empty room, which all jobs to one server share.
func NewAllowance() *Allowance {
	return &Allowance{own: semaphore.NewWeighted(cluster.ChunkSize), turn: semaphore.NewWeighted(1), trash: semaphore.NewWeighted(1), freed: make(chan struct{}, 1)}
}

// take waits, in order of arrival, for up to a chunk of bytes, here or in the memory that all servers share.
// If there is none here, some of this server's chunks are under way, and each that ends is a cause to look again.
func (r *Allowance) take(ctx context.Context, shared *semaphore.Weighted, size int64) (release func(), err error) {
	if err := r.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.turn.Release(1)
	for {
		for _, from := range []*semaphore.Weighted{r.own, shared} {
			if from.TryAcquire(size) {
				return func() {
					from.Release(size)
					wait.Signal(r.freed)
				}, nil
			}
		}
		select {
		case <-r.freed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
