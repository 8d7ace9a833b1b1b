package link

import (
	"sync/atomic"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/transport/timing"
)

// A request can wait in a queue that its sender cannot see: at a relay, between two copies, or beyond a workstation's
// gateway. But some node's kernel times every queue. That node allows a few of those round trips, every pong passes on
// what is left of them, and deadlines grow by as much. See journal/design/allowing-for-queues.md.
//
// An allowance from a pong counts from when its ping left. So one that goes round the nodes never grows, and ends on time.

// allowance is when a node's runs out, on its clock.
type allowance struct{ until atomic.Int64 }

func (a *allowance) extend(from, by time.Duration) {
	until := int64(from + min(by, timing.LongestWait))
	for old := a.until.Load(); old < until && !a.until.CompareAndSwap(old, until); {
		old = a.until.Load()
	}
}

func (a *allowance) left(now time.Duration) time.Duration {
	return max(time.Duration(a.until.Load())-now, 0)
}

// QueueAllowance is the extra time that a request deserves for the longest queue that any node in reach has lately met.
func (n *hub) QueueAllowance() time.Duration { return n.allowance.left(n.now()) }

func (c *conn) pong(padding buf.Buf) {
	allowance := c.node.QueueAllowance()
	c.mu.Lock()
	c.queue(framePong, 0, uint64(allowance), nil, padding)
	c.mu.Unlock()
	c.wake()
}
