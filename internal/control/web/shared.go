package web

import (
	"context"
	"sync"
	"time"
)

// shared is an answer that costs the leader much, so that all visitors and all their searches use the same one.
type shared[T any] struct {
	// ask also says for how long to keep its answer.
	ask func(context.Context) (T, time.Duration, error)

	mu    sync.Mutex
	value T
	err   error
	// asked is when the value was, and until is how long it is kept.
	asked, until time.Time
}

// get returns an answer that the caller must not change.
func (s *shared[T]) get(ctx context.Context) (T, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Now().After(s.until) {
		var keep time.Duration
		s.asked = time.Now()
		s.value, keep, s.err = s.ask(context.WithoutCancel(ctx)) // others wait for it, and the client has its own time-out
		s.until = time.Now().Add(keep)
	}
	return s.value, s.err
}

// age is that of the last answer.
func (s *shared[T]) age() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.asked)
}
