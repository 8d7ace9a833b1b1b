package link

import (
	"bytes"
	"cmp"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/transport/carry"
	"causeway/internal/transport/health"
	"causeway/internal/transport/timing"
)

// A port with a long queue makes every link through it look cut, so every node searches, and by way of that same port.
// Those probes alone would keep the queue long. So a connection takes only a few probes and queries beyond one that
// TCP has yet to deliver. The rest could not overtake that one.

// undelivered times one of the probes and queries that a connection has taken. The connection's lock guards it.
type undelivered struct {
	timedAt   time.Duration // or zero
	overdueAt time.Duration // when it was first found so, or zero
	behind    uint64        // the bytes that the socket had been given before it
	// It has taken so many since that one was overdue, for the neighbour and for nodes beyond.
	ending, passing int
	waiting         []carry.Frame
}

// admit reports whether the connection may take another.
func (u *undelivered) admit(f carry.Frame, s *socket, queued bool, now time.Duration) bool {
	if u.timedAt != 0 && now-u.timedAt < timing.Queue {
		return true
	}
	written, acknowledged := s.delivered()
	uncounted := acknowledged == 0 // a socket with counters would have had its handshake acknowledged
	if u.timedAt == 0 || acknowledged > u.behind || uncounted {
		u.timedAt, u.behind, u.overdueAt, u.passing, u.ending = now, written, 0, 0, 0
		return true
	}
	u.overdueAt = cmp.Or(u.overdueAt, now)
	if !queued && now-u.overdueAt < health.LateAfter { // most likely a brief cut, whose heal these probes will find
		return true
	}
	count := &u.passing
	if f.OnLastHop() { // the neighbour answers these itself, so a heal is noticed
		count = &u.ending
	}
	*count++
	return *count <= overduePassed
}

// mostWaiting bounds the frames that wait for a cut to heal. After a queue only the newest few go, or they would refill it.
const mostWaiting = 32

// holdBack reports whether a probe or a query must not go yet. It needs c.mu.
func (c *conn) holdBack(f carry.Frame) bool {
	u, now := &c.searches, c.node.now()
	if u.admit(f, c.sock, c.peer.queue.QueuedAt(now), now) {
		return false
	}
	f.Header, f.Body = bytes.Clone(f.Header), buf.Buf{B: bytes.Clone(f.Body.B)}
	u.waiting = append(u.waiting[max(len(u.waiting)+1-mostWaiting, 0):], f)
	return true
}

// carryWaiting tries those frames again. An answer has come, so a cut may have healed.
func (c *conn) carryWaiting() {
	c.mu.Lock()
	waiting := c.searches.waiting
	c.searches.waiting = nil
	c.mu.Unlock()
	if len(waiting) > overduePassed && c.peer.queue.QueuedAt(c.node.now()) {
		waiting = waiting[len(waiting)-overduePassed:]
	}
	for _, f := range waiting {
		c.Carry(f)
	}
}
