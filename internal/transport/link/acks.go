package link

import (
	"time"

	"causeway/internal/transport/timing"
)

// A kernel acknowledges for a process that is slow or paused, and not across a cut. So
// acknowledgements tell the two apart, and no lateness at either end can make them lie.

// ackWatch follows the other kernel's acknowledgements on one socket.
type ackWatch struct {
	waiting     bool // for the byte after acked, at every reading from since until last
	acked       uint64
	since, last time.Duration
}

// read returns for how long, at the least, bytes have waited with none acknowledged. A reading is a system call,
// and many rules ask at each look. So it is taken once for them all, and less often the longer the wait has been.
func (w *ackWatch) read(s *socket, now time.Duration) time.Duration {
	if now-w.last < max(tick/2, (w.last-w.since)/8) {
		return w.last - w.since
	}
	acked, waiting := s.acknowledged()
	if !waiting || !w.waiting || acked != w.acked {
		*w = ackWatch{waiting: waiting, acked: acked, since: now}
	}
	w.last = now
	return now - w.since
}

// muteFor returns for how long a direct connection that owes a pong has had no acknowledgement either.
func (p *Peer) muteFor(c *conn) time.Duration {
	if c == nil || c.relayed || p.quiet(c) == 0 {
		return 0
	}
	return c.acks.read(c.sock, p.readAt)
}

// mute reports whether the carrier's packets, or their acknowledgements, are being lost.
func (p *Peer) mute() bool { return p.muteFor(p.carrier) >= timing.DelayedAck && !p.queued() }

// onlyLate reports whether c owes a pong that the network seems not to hold up: the other kernel
// has all that we sent, or has lately acknowledged some of it. Large packets may still be lost on the way back.
func (p *Peer) onlyLate(c *conn) bool {
	if c == nil || c.relayed || !c.pinged {
		return false
	}
	before := c.acks
	muteFor := p.muteFor(c)
	c.delivered = muteFor < timing.DelayedAck && p.quiet(c) > 0 && (c.delivered || !c.acks.waiting || before.waiting && before.acked != c.acks.acked)
	return c.delivered
}
