package web

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// soonestAgain bounds the leader's work while the news keeps changing.
const soonestAgain = 3 * time.Second

// shared is an answer that costs the leader much, so that all visitors and all their searches use the same one.
type shared[T any] struct {
	// ask also says for how long to keep its answer.
	ask func(context.Context) (T, time.Duration, error)

	mu    sync.Mutex
	value T
	err   error
	// asked is when the value was, and until is how long it is kept.
	asked, until time.Time
	// outdated is set from news that the value lacks. refreshing and last are for latest.
	outdated, refreshing atomic.Bool
	last                 atomic.Pointer[T]
}

// get returns an answer that the caller must not change.
func (s *shared[T]) get(ctx context.Context) (T, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Now().After(s.until) || s.outdated.Load() && time.Since(s.asked) >= soonestAgain {
		s.outdated.Store(false)
		var keep time.Duration
		s.asked = time.Now()
		s.value, keep, s.err = s.ask(context.WithoutCancel(ctx)) // others wait for it, and the client has its own time-out
		s.until = time.Now().Add(keep)
	}
	return s.value, s.err
}

// outdate has the answer asked for again before its time.
func (s *shared[T]) outdate() { s.outdated.Store(true) }

// latest is get for a caller that must not wait. It returns the last answer, which is zero at first.
func (s *shared[T]) latest(ctx context.Context) (value T) {
	if s.refreshing.CompareAndSwap(false, true) {
		go func() {
			defer s.refreshing.Store(false)
			fresh, _ := s.get(ctx)
			s.last.Store(&fresh)
		}()
	}
	if last := s.last.Load(); last != nil {
		return *last
	}
	return value
}

// age is that of the last answer.
func (s *shared[T]) age() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.asked)
}
