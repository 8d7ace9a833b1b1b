package server

import (
	"sync/atomic"
	"time"

	"causeway/internal/transport/fair"
)

// servesFor is how long after a client's request copies keep their queues short.
const servesFor = 2 * time.Second

// clientLoad is what a server tells copies of its clients.
type clientLoad struct {
	adviser     *adviser
	servesUntil atomic.Int64
}

// note takes a client's request, or a write that one waits for.
func (c *clientLoad) note(at time.Duration) {
	if int64(at+servesFor/2) > c.servesUntil.Load() { // most requests only read it
		c.servesUntil.Store(int64(at + servesFor))
	}
}

func (c *clientLoad) load() fair.Load {
	a := c.adviser
	now := a.now()
	a.mu.Lock()
	defer a.mu.Unlock()
	return fair.Load{Serves: int64(now) < c.servesUntil.Load(), Need: a.board.Advice(now).Need}
}
