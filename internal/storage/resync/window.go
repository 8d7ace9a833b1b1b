package resync

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"causeway/internal/base/wait"
	"causeway/internal/transport/fair"
)

// Window gives a fair.Background a lock and a clock. All the copies to one server wait for it, in order of arrival.
type Window struct {
	born  time.Time                        // the zero of its clock
	turns [fair.Stages]*semaphore.Weighted // held by the first in line
	eased [fair.Stages]chan struct{}

	mu       sync.Mutex
	core     *fair.Background
	arrivals uint64
}

// NewWindow returns a window that knows nothing of its path.
func NewWindow() *Window {
	w := &Window{born: time.Now(), core: fair.NewBackground()}
	for s := range fair.Stages {
		w.turns[s], w.eased[s] = semaphore.NewWeighted(1), make(chan struct{}, 1)
	}
	return w
}

func (w *Window) now() time.Duration { return time.Since(w.born) }

func (w *Window) piece() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return int(w.core.Piece())
}

// enter waits for room, which the caller gives back with leave.
func (w *Window) enter(ctx context.Context, s fair.Stage, bytes int64) (leave func(), err error) {
	if err := w.turns[s].Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer w.turns[s].Release(1)
	for ctx.Err() == nil {
		w.mu.Lock()
		now := w.now()
		entered, rest := w.core.Enter(now, s, bytes)
		w.mu.Unlock()
		switch {
		case entered:
			return func() { w.leave(s, bytes, now) }, nil
		case rest > 0:
			wait.Sleep(ctx, rest)
		default:
			wait.Happens(ctx, w.eased[s])
		}
	}
	return nil, ctx.Err()
}

func (w *Window) leave(s fair.Stage, bytes int64, since time.Duration) {
	w.mu.Lock()
	w.core.Leave(w.now(), s, bytes, since)
	w.mu.Unlock()
	wait.Signal(w.eased[s])
}

func (w *Window) arrived(bytes int64, trip fair.Trip, load fair.Load) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.arrivals++
	w.core.Arrived(bytes, trip, load)
}

func (w *Window) stored(bytes int64, took, disks time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.core.Stored(bytes, took, disks)
}

func (w *Window) restore(begins bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.core.Restore(begins)
}

// Arrivals counts the pieces that the server has answered.
func (w *Window) Arrivals() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.arrivals
}

// Forward counts clients' writes as they set out for the server's learners, and with a negative size as they land or are given up.
func (w *Window) Forward(size int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.core.Forwarded += int64(size)
}

// Forwarded returns what Forward has counted.
func (w *Window) Forwarded() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return int(w.core.Forwarded)
}
