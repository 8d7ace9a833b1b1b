package wait

import "sync"

// Broadcast wakes all who wait for it. Call Next before reading the state, or a change in between is missed.
type Broadcast struct {
	mu sync.Mutex
	c  chan struct{}
}

// Next returns a channel that the next Fire closes.
func (b *Broadcast) Next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.c == nil {
		b.c = make(chan struct{})
	}
	return b.c
}

// Fire never blocks.
func (b *Broadcast) Fire() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.c != nil {
		close(b.c)
		b.c = nil
	}
}
