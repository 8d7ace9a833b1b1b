package health

import (
	"sync/atomic"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

// This file holds a link's guesses at whether a silence is a queue. They keep it from adding to one, by searching or by
// sending its calls again. Verdicts do not rest on them. Add none: see journal/design/behind-a-queue.md.
//
// While a packet waits in a queue, nothing tells it from a lost one: TCP times
// out and dials go unanswered, just as in a cut. Only its arrival does, and one
// large request can lengthen a queue from nothing to seconds. So on a link that
// has lately had a queue, silence and retransmissions prove nothing. What does
// is being overtaken by a detour, which has to cross the same two ports.
//
// All that is remembered of a queue is dated by the node's clock.

// QueueMemory is how long a queue is expected back. It comes and goes with every large request.
const QueueMemory = 2 * timing.Memory

// suddenQueue is the longest silence that is put down to a queue which has only just grown.
const suddenQueue = 2 * LateAfter

// PathQueue remembers that the direct link to a peer has delivered packets late rather than not at all.
// The lanes to that peer share it, so it is safe for concurrent use.
type PathQueue struct {
	last atomic.Pointer[queueSample]
	// explainsUntil is when the allowance ends for its last long round trip that was not due to loss.
	explainsUntil atomic.Int64
}

// queueSample is immutable.
type queueSample struct{ longest, until time.Duration }

func (q *PathQueue) read() queueSample {
	if s := q.last.Load(); s != nil {
		return *s
	}
	return queueSample{}
}

// QueuedAt reports whether there has lately been a queue.
func (q *PathQueue) QueuedAt(nodeNow time.Duration) bool { return nodeNow < q.read().until }

// Seen reports whether there has ever been a queue.
func (q *PathQueue) Seen() bool { return q.read().until != 0 }

// queueRecord is a Link's share of all this.
type queueRecord struct {
	path *PathQueue
	// While doubted is non-nil, the samples since earlier may yet prove to be loss on that connection.
	doubted *Conn
	earlier *queueSample
	// longUntil is when a queue of timing.MaxPatience or more will be forgotten.
	longUntil time.Duration
	// See sampleResends.
	seldomLosesUntil, oftenLosesUntil time.Duration
	// provenUntil is when the last proof of a queue will be forgotten. See lateDuplicates and staleArrivals.
	provenUntil time.Duration
}

// queueWatch is a Conn's share.
type queueWatch struct {
	lostBefore  int32
	sampledAt   time.Duration // when the kernel was last asked for signs of a queue, on the Link's clock
	arrivals    uint64        // as of then
	rechecked   bool          // the last pong was late, and another has been asked for
	sampled     resends       // see sampleResends
	atBriskPong resends
	priorLoss   priorLoss
	expected    bool // see mayBeHealedCut
	duplicates  lateDuplicates
	stale       staleArrivals
	lastWait    time.Duration // for the last pong
}

// LookForQueue does so on a direct connection, which may be nil, that owes a pong. It takes
// the kernel's word for the delay, since a slow process does not lengthen that.
func (l *Link) LookForQueue(c *Conn) {
	if c == nil || !c.Pinged {
		return
	}
	q, w, waited := &l.queue, &c.queue, l.now-c.PingedAt
	if waited < timing.Queue || c.Socket.Arrivals() == w.arrivals && l.now-w.sampledAt < waited/8 {
		return
	}
	w.sampledAt, w.arrivals = l.now, c.Socket.Arrivals() // so that a long silence costs few system calls
	if _, lost := c.Socket.Segments(); w.duplicates.read(lost, l.nodeNow) {
		q.provenUntil = l.nodeNow + QueueMemory
	}
	trip := c.Socket.RoundTrip(waited - timing.Queue/2)
	if trip < timing.Queue {
		return
	}
	w.expected = w.expected || waited < suddenQueue
	if trip >= timing.MaxPatience {
		l.creditQueue(l.creditedQueue(c, trip, waited))
	}
	l.rememberQueue(c, trip, waited)
}

// creditQueue puts deadlines off for a queue, unless its length is zero.
func (l *Link) creditQueue(length time.Duration) {
	if until := &l.queue.path.explainsUntil; length > 0 {
		l.host.SawQueue(length)
		until.Store(max(until.Load(), int64(l.nodeNow+SlackTrips*length)))
	}
}

// rememberQueue takes a slow round trip on c, whose ping has waited so long.
func (l *Link) rememberQueue(c *Conn, trip, waited time.Duration) {
	q, w := &l.queue, &c.queue
	if trip >= timing.MaxPatience {
		q.longUntil = l.nodeNow + timing.Memory
	}
	if q.doubted == nil {
		q.earlier, w.rechecked = q.path.last.Load(), false
	}
	if last := q.path.read(); l.nodeNow < last.until {
		waited = max(waited, last.longest*7/8)
	}
	until := l.nodeNow + QueueMemory
	q.path.last.Store(&queueSample{min(waited, maxSlack), until})
	q.doubted = c
}

// creditedQueue returns the length of queue for which a long round trip earns an allowance, or zero.
// The kernel's average remembers a cut for many round trips, so the ping's own wait bounds it.
func (l *Link) creditedQueue(c *Conn, trip, waited time.Duration) time.Duration {
	switch {
	case l.nodeNow < l.queue.provenUntil:
		// A sudden queue may be timed only once before the deadline, and the kernel then shows three eighths of that.
		// The proof often comes just behind the pong of the ping that met the queue.
		return min(trip*8/3, max(waited, c.queue.lastWait))
	case l.deliversLate(c, waited) && !c.mayBeHealedCut() && !l.mayBeEndOfLoss(c):
		return min(trip, 2*waited)
	}
	return 0
}

// noteQueue learns from a pong on the direct link. Lost acknowledgements also
// lengthen the kernel's round trips. They show at the next brisk pong, which
// follows the reports of every segment that was only late and so arrived twice.
func (l *Link) noteQueue(c *Conn) (recheck bool) {
	q, w, trip := &l.queue, &c.queue, l.now-c.PingedAt
	l.LookForQueue(c)
	w.expected, w.lastWait = trip >= timing.MaxPatience, trip
	if trip >= timing.Queue {
		recheck = q.doubted == c && !w.rechecked
		w.rechecked = true
		return recheck
	}
	w.atBriskPong, w.duplicates, q.provenUntil = resendsOf(c), lateDuplicates{}, 0
	w.priorLoss.read(w.atBriskPong, l.Queued(), l.nodeNow)
	if w.rechecked {
		_, lost := c.Socket.Segments()
		if q.doubted == c && lost > w.lostBefore {
			q.path.last.Store(q.earlier)
		}
		q.doubted, w.rechecked, w.lostBefore = nil, false, lost
	}
	return false
}

// Queued reports whether the direct link has lately had a queue.
func (l *Link) Queued() bool { return l.QueuedAt(l.nodeNow) }

// QueuedAt is Queued for a link that may have been resting.
func (l *Link) QueuedAt(nodeNow time.Duration) bool { return l.queue.path.QueuedAt(nodeNow) }

// QueueExplains reports whether the direct link has just delivered its packets very late, and lost few. Deadlines are put off for as long.
func (l *Link) QueueExplains() bool { return int64(l.nodeNow) < l.queue.path.explainsUntil.Load() }

// QueueLength is the longest wait in that queue.
func (l *Link) QueueLength() time.Duration { return l.queue.path.read().longest }

// Congested reports whether the queue is still there: either lane has met it within about its own length.
func (l *Link) Congested() bool {
	s, c := l.queue.path.read(), l.host.Carrier()
	justMet := l.nodeNow < s.until-QueueMemory+timing.Retry+s.longest
	return l.Queued() && (justMet || c != nil && max(l.Slack(c), c.LongestGap) >= timing.Queue)
}

// MayBeQueued reports whether a queue could explain the outage so far.
func (l *Link) MayBeQueued() bool {
	l.LookForQueue(l.host.Observed())
	began, c := l.outage.Began, l.host.Carrier()
	lasted := l.now - began
	if c != nil && c.Relayed && c.HeardAt-began >= timing.Cut+SlackTrips*c.lastTrip+l.Slack(c) {
		return false // a detour has overtaken it
	}
	return l.Queued() && lasted < suddenQueue+SlackTrips*l.QueueLength()
}

// BehindQueue reports whether the peer's packets have lately waited in a long queue, and the link has not been cut since.
func (l *Link) BehindQueue() bool {
	l.LookForQueue(l.host.Observed())
	return l.nodeNow < l.queue.longUntil && l.Queued() && l.cell != cluster.Cut
}
