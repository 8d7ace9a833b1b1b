package health

import (
	"time"

	"causeway/internal/transport/timing"
)

// A kernel acknowledges for a process that is slow or paused, and not across a cut. So
// acknowledgements tell the two apart, and no lateness at either end can make them lie.

// AckWatch follows the other kernel's acknowledgements on one socket.
type AckWatch struct {
	waiting     bool // for the byte after acked, at every reading from since until last
	acked       uint64
	since, last time.Duration
}

// Read returns for how long, at the least, bytes have waited with none acknowledged. A reading is a system call,
// and many rules ask at each look. So it is taken once for them all, and less often the longer the wait has been.
func (w *AckWatch) Read(s Socket, nodeNow time.Duration) time.Duration {
	if nodeNow-w.last < max(timing.Tick/2, (w.last-w.since)/8) {
		return w.last - w.since
	}
	acked, waiting := s.Acknowledged()
	if !waiting || !w.waiting || acked != w.acked {
		*w = AckWatch{waiting: waiting, acked: acked, since: nodeNow}
	}
	w.last = nodeNow
	return nodeNow - w.since
}

// Unacked returns for how long a direct connection that owes a pong has had no acknowledgement either.
func (l *Link) Unacked(c *Conn) time.Duration {
	if c == nil || c.Relayed || l.Quiet(c) == 0 {
		return 0
	}
	return c.acks.Read(c.Socket, l.nodeNow)
}

// Mute reports whether the carrier's packets, or their acknowledgements, are being lost.
func (l *Link) Mute() bool { return l.Unacked(l.host.Carrier()) >= timing.DelayedAck && !l.Queued() }

// OnlyLate reports whether c owes a pong that the network seems not to hold up: the other kernel
// has all that we sent, or has lately acknowledged some of it. Large packets may still be lost on the way back.
func (l *Link) OnlyLate(c *Conn) bool {
	if c == nil || c.Relayed || !c.Pinged {
		return false
	}
	before := c.acks
	unacked := l.Unacked(c)
	progress := !c.acks.waiting || before.waiting && before.acked != c.acks.acked
	c.Delivered = unacked < timing.DelayedAck && l.Quiet(c) > 0 && (c.Delivered || progress)
	return c.Delivered
}
