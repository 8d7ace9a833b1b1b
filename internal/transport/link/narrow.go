package link

import (
	"sync"
	"time"

	"causeway/internal/transport/timing"
)

// The kernel shows a queue only on a direct link. One at a relay's port shows in nothing but the round trips of the detours that cross it.

// slowDetours remembers that one of this node's detours has taken a second or more to answer. That counts
// for the others too: they may cross the same relay, and the last in its queue has had no answer to go by.
type slowDetours struct {
	mu    sync.Mutex
	until time.Duration // on the node's clock
}

func (d *slowDetours) note(now, trip time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	// The next answer has the same queue to cross, which may have grown. The cap is for a trip that has waited out a cut.
	d.until = max(d.until, now+2*min(trip, timing.MaxKeep)+timing.Memory)
}

func (d *slowDetours) recent(now time.Duration) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return now < d.until
}

// noteDetourTrip takes the echo that won a detour, or a pong on it.
func (s *steering) noteDetourTrip(c *conn, trip time.Duration) {
	p := s.peer
	if trip >= timing.MaxPatience && s.mending.uses(c) {
		s.mending.narrowUntil = p.clock + queueMemory
	}
	if trip >= timing.Retry {
		p.node.slowDetours.note(p.readAt, trip)
	}
}

// BehindSlowDetour reports whether the calls are on a detour or wait for one, at a time when this node's detours answer so late that silence proves nothing.
func (p *Peer) BehindSlowDetour() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return (p.carrier == nil || p.carrier.relayed || p.stalled) && p.node.slowDetours.recent(p.node.now())
}
