package core

import (
	"time"

	"causeway/internal/frontend/stream"
)

// leastTimeout is Linux's shortest wait before TCP sends again.
const leastTimeout = 200 * time.Millisecond

// HeldUp implements frontend.Session.
func (c *Client) HeldUp() time.Duration {
	conn := c.transmitting.Load()
	if conn == nil {
		return 0
	}
	longest := leastTimeout * (1<<min(stream.Backoff(c.Socket), 10) - 1)
	for _, since := range []int64{conn.receiving.since.Load(), conn.soliciting.since.Load(), conn.sending.since.Load(), conn.awaiting.Load()} {
		if since != 0 {
			longest = max(longest, time.Duration(conn.memory.now()-since))
		}
	}
	return longest
}

// Awaited returns how long the next request has now waited for room.
func (c *Conn) Awaited() time.Duration {
	since := c.awaiting.Load()
	if since == 0 {
		return 0
	}
	return time.Duration(c.memory.now() - since)
}
