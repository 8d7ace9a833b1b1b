package consensus

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/base/wait"
)

const shortageRetry = 100 * time.Millisecond

// retrier waits out a lack of room, file descriptors or memory. To Raft that is a
// stalled disk: nothing is promised meanwhile, and a leader hands over.
type retrier struct {
	ctx      context.Context
	log      *slog.Logger
	shortage atomic.Pointer[error] // non-nil while a step waits
}

// do repeats a step for as long as it meets a passing error.
func (r *retrier) do(step func() error) error {
	if r == nil {
		return step()
	}
	defer r.shortage.Store(nil)
	for {
		err := step()
		if !disk.Passing(err) {
			return err
		}
		if r.shortage.Swap(&err) == nil {
			r.log.Warn("the managers' log waits until a shortage has passed", "error", err)
		}
		if !wait.Sleep(r.ctx, shortageRetry) {
			return err
		}
	}
}

// Shortage returns the passing error that keeps the log from being written now, or nil.
func (n *Node) Shortage() error {
	if err := n.store.retrier.shortage.Load(); err != nil {
		return *err
	}
	return nil
}
