package link

import (
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

// fullPort notices a long queue at this node's own port, which makes every peer look silent.
// It goes by pongs, so a port that passes nothing is not full, and neither is one through which some peer answers briskly.
type fullPort struct {
	mu sync.Mutex
	// slowSince is the first of the present run of pongs that a queue has delayed, or zero. Both are on the node's clock.
	slowSince, until time.Duration
}

func (f *fullPort) ponged(now, trip time.Duration, queued bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case !queued || trip < timing.MaxPatience:
		f.slowSince = 0
	case f.slowSince == 0:
		f.slowSince = now
	case now-f.slowSince >= timing.Retry:
		// The next pong has the same queue to cross, which may have grown. And TCP takes seconds to recover from one.
		f.until = max(f.until, now+2*trip+timing.Memory)
	}
}

// PortIsFull reports whether every answer has lately had to wait in a long queue in the network.
func (n *Node) PortIsFull() bool {
	f := &n.port.full
	f.mu.Lock()
	defer f.mu.Unlock()
	return n.now() < f.until
}

// BehindQueue reports whether this peer's packets have lately waited in a long queue, and the link has not been cut since.
func (p *Peer) BehindQueue() (yes bool) {
	if p.queue.Load().until == 0 {
		return false
	}
	p.update(func() {
		p.sight(p.observed())
		yes = p.readAt < p.longUntil && p.queued() && p.Cell() != cluster.Cut
	})
	return yes
}
