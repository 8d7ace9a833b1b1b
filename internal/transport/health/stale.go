package health

import (
	"time"

	"causeway/internal/transport/timing"
)

// A kernel times a round trip only at its end, so a queue on the way in has no length until it has passed. Its far end
// times it sooner, but that node's word waits in the same queue. Yet every segment says what its sender had received.
// So replies that keep arriving, and acknowledge nothing, left their sender before our ping came: it has waited for a queue.
//
// A cut cannot do that, since TCP stops within a window. Loss can hold up one ping for as long, but it also leaves
// holes in what arrives. See journal/bugs/overload/a-queue-on-the-way-in.md.

// staleProof is how many such arrivals prove a queue, each at least timing.DelayedAck after the last.
// A queue shorter than suddenQueue needs no such proof, since the kernel times it before any deadline.
const staleProof = 4

// staleArrivals is a run of them, during one ping's wait.
type staleArrivals struct {
	count     int
	lastAt    time.Duration
	acked     uint64
	irregular uint32
}

// noteArrival takes the peer's own bytes on c.
func (l *Link) noteArrival(c *Conn) {
	run, waited := &c.queue.stale, l.now-c.PingedAt
	if c.Relayed || !c.Pinged || waited < LateAfter || l.now-run.lastAt < timing.DelayedAck {
		return
	}
	acked, owed := c.Socket.Acknowledged()
	irregular := c.Socket.Irregular()
	if !owed || acked != run.acked || irregular != run.irregular || run.lastAt < c.PingedAt {
		*run = staleArrivals{acked: acked, irregular: irregular}
	}
	run.count, run.lastAt = run.count+1, l.now
	if run.count >= staleProof && waited >= suddenQueue {
		l.queue.provenUntil = l.nodeNow + QueueMemory
		l.creditQueue(waited)
		l.rememberQueue(c, waited, waited)
	}
}
