package wait

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Lines has a queue for each key, so that a crowd under one holds up no other. The zero value is ready.
type Lines[K comparable] struct {
	mu    sync.Mutex
	lines map[K]*line
}

type line struct {
	turns   *semaphore.Weighted
	members int
}

// Enter waits until fewer than atOnce callers with its key are in, first come first served. They must all give the same number.
func (l *Lines[K]) Enter(ctx context.Context, key K, atOnce int64) (leave func(), _ error) {
	l.mu.Lock()
	if l.lines == nil {
		l.lines = map[K]*line{}
	}
	if l.lines[key] == nil {
		l.lines[key] = &line{turns: semaphore.NewWeighted(atOnce)}
	}
	own := l.lines[key]
	own.members++
	l.mu.Unlock()

	forget := func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		own.members--
		if own.members == 0 {
			delete(l.lines, key)
		}
	}
	if err := own.turns.Acquire(ctx, 1); err != nil {
		forget()
		return nil, err
	}
	return func() {
		own.turns.Release(1)
		forget()
	}, nil
}
