package manager

import (
	"context"
	"slices"
	"sync"

	"causeway/internal/base/wait"
)

// queue collects requests while one worker serves the last batch of them, so that a burst costs a few batches.
type queue[Q, A any] struct {
	wake    chan struct{}
	mu      sync.Mutex
	waiting []*ticket[Q, A]
}

// ticket is a request in a queue.
type ticket[Q, A any] struct {
	ctx     context.Context
	request Q
	answer  chan A // has room for the one answer
}

func newTicket[Q, A any](ctx context.Context, request Q) *ticket[Q, A] {
	return &ticket[Q, A]{ctx, request, make(chan A, 1)}
}

func newQueue[Q, A any]() *queue[Q, A] { return &queue[Q, A]{wake: make(chan struct{}, 1)} }

// ask waits for the worker's answer. It reports false if ctx ends first.
func (q *queue[Q, A]) ask(ctx context.Context, request Q) (answer A, answered bool) {
	t := newTicket[Q, A](ctx, request)
	q.mu.Lock()
	q.waiting = append(q.waiting, t)
	q.mu.Unlock()
	wait.Signal(q.wake)
	select {
	case answer = <-t.answer:
		return answer, true
	case <-ctx.Done():
		return answer, false
	}
}

// serve calls work whenever requests have been added, until ctx ends.
func (q *queue[Q, A]) serve(ctx context.Context, work func()) {
	for {
		select {
		case <-q.wake:
			work()
		case <-ctx.Done():
			return
		}
	}
}

// take empties the queue, and returns the requests that have not been abandoned.
func (q *queue[Q, A]) take() []*ticket[Q, A] {
	q.mu.Lock()
	defer q.mu.Unlock()
	taken := q.waiting
	q.waiting = nil
	return slices.DeleteFunc(taken, func(t *ticket[Q, A]) bool { return t.ctx.Err() != nil })
}

// putBack returns requests that have been taken to the front of the queue.
func (q *queue[Q, A]) putBack(tickets []*ticket[Q, A]) {
	if len(tickets) == 0 {
		return
	}
	q.mu.Lock()
	q.waiting = append(tickets, q.waiting...)
	q.mu.Unlock()
	wait.Signal(q.wake)
}
