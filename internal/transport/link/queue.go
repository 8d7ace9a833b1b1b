package link

import (
	"sync/atomic"
	"time"

	"causeway/internal/transport/health"
	"causeway/internal/transport/timing"
)

// This file is the outer half of health/queue.go, the guesses at whether a silence is a queue.

// BehindQueue reports whether this peer's packets have lately waited in a long queue, and the link has not been cut since.
func (p *trunk) BehindQueue() (yes bool) {
	if p.queue.Seen() {
		p.update(func() { yes = p.health.BehindQueue() })
	}
	return yes
}

// LosesHeavily reports whether loss, and not a queue, is why the direct link is late. It takes the lock.
func (p *trunk) LosesHeavily() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.health.LosesHeavily()
}

// noteDetourTrip takes the echo that won a detour, or a pong on it. The kernel shows a queue only on a direct link.
// One at a relay's port shows in nothing but the round trips of the detours that cross it.
func (s *steering) noteDetourTrip(c *conn, trip time.Duration) {
	if trip >= timing.MaxPatience && s.soundRoute.uses(c) {
		s.soundRoute.narrowUntil = s.peer.clock + health.QueueMemory
	}
}

// inflow follows the large calls and replies that a node is sending here. Its answers can wait for long behind
// its own writes, and these bytes are then the only sign that it lives. A deaf node soon has none to send.
type inflow struct {
	at         atomic.Int64 // when a reader last waited for the rest of one, on the node's clock
	unfinished atomic.Int32
	taken      atomic.Pointer[taken] // at the last call of Heard
}

// ago is how long the flow has been still. That counts for less in the middle of a
// frame, which is where a full port mostly leaves a reader, and a death seldom does.
func (f *inflow) ago(now time.Duration) time.Duration {
	at := time.Duration(f.at.Load())
	switch {
	case at == 0:
		return never
	case f.unfinished.Load() > 0:
		return max((now-at)/health.ExcuseTimes, now-at-health.LostAfter)
	}
	return now - at
}

// awaitRest notes that the reader has run out of bytes.
func (c *conn) awaitRest() {
	if !c.bulky || !isNode(c.remote.Role) {
		return
	}
	if c.inflow == nil {
		c.inflow = &c.node.trunkTo(c.remote.Name, Main).inflow
		c.inflow.unfinished.Add(1)
	}
	c.inflow.at.Store(int64(c.node.now()))
}

// endFrame notes that the reader is between two frames.
func (c *conn) endFrame() {
	c.within, c.bulky = 0, false
	if c.inflow != nil {
		c.inflow.at.Store(int64(c.node.now()))
		c.inflow.unfinished.Add(-1)
		c.inflow = nil
	}
}
