package link

import (
	"sync/atomic"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

// queueMemory is how long a queue is expected back. It comes and goes with every large request.
const queueMemory = 2 * timing.Memory

// queueRecord remembers that the direct link has delivered packets late rather than not at all.
//
// While a packet waits in a queue, nothing tells it from a lost one: TCP times
// out and dials go unanswered, just as in a cut. Only its arrival does, and one
// large request can lengthen a queue from nothing to seconds. So on a link that
// has lately had a queue, silence and retransmissions prove nothing. What does
// is being overtaken by a detour, which has to cross the same two ports.
type queueRecord struct {
	// The lanes to one node share a path, and so a sighting.
	queue *atomic.Pointer[sighting]
	// While doubted is non-nil, the sightings since earlier may yet prove to be loss on that connection.
	doubted *conn
	earlier *sighting
	// longUntil is when a queue of timing.MaxPatience or more will be forgotten, on the node's clock.
	longUntil time.Duration
}

// sighting is immutable. Its until is on the node's clock.
type sighting struct{ longest, until time.Duration }

// portRecord is what a node knows of a queue at its own port, on its own clock.
type portRecord struct {
	queuedUntil atomic.Int64 // the latest of all sightings
	clearAt     atomic.Int64 // when a ping that came straight back was sent
	full        fullPort
}

// sight looks for a queue on a direct connection that owes a pong. It takes
// the kernel's word for the delay, since a slow process does not lengthen that.
func (p *Peer) sight(c *conn) {
	if c == nil || !c.pinged {
		return
	}
	waited := p.clock - c.pingedAt
	if waited < timing.Queue || c.reads.Load() == c.sightedReads && p.clock-c.sightedAt < waited/8 {
		return
	}
	c.sightedAt, c.sightedReads = p.clock, c.reads.Load() // so that a long silence costs few system calls
	trip := c.sock.roundTrip(waited - timing.Queue/2)
	if trip < timing.Queue {
		return
	}
	if trip >= timing.MaxPatience {
		p.longUntil = p.readAt + timing.Memory
	}
	last := p.queue.Load()
	if p.doubted == nil {
		p.earlier, c.rechecked = last, false
	}
	if p.queued() {
		waited = max(waited, last.longest*7/8)
	}
	until := p.readAt + queueMemory
	p.queue.Store(&sighting{min(waited, maxSlack), until})
	p.node.port.queuedUntil.Store(int64(until))
	p.doubted = c
}

// noteQueue learns from a pong on the direct link. Lost acknowledgements also
// lengthen the kernel's round trips. They show at the next brisk pong, which
// follows the reports of every segment that was only late and so arrived twice.
func (p *Peer) noteQueue(c *conn) {
	trip := p.clock - c.pingedAt
	p.sight(c)
	p.node.port.full.ponged(p.readAt, trip, p.queued())
	if trip >= timing.Queue {
		p.check = p.check || p.doubted == c && !c.rechecked
		c.rechecked = true
		return
	}
	p.node.port.clearAt.Store(int64(p.readAt - trip))
	if c.rechecked {
		_, lost := c.sock.segments()
		if p.doubted == c && lost > c.lostBeforeQueue {
			p.queue.Store(p.earlier)
		}
		p.doubted, c.rechecked, c.lostBeforeQueue = nil, false, lost
	}
}

func (p *Peer) queued() bool {
	return p.readAt < p.queue.Load().until
}

// congested reports whether the queue is still there: either lane has met it within about its own length.
func (p *Peer) congested() bool {
	s, c := p.queue.Load(), p.carrier
	return p.queued() && (p.readAt < s.until-queueMemory+timing.Retry+s.longest || c != nil && max(p.slack(c), c.longestGap) >= timing.Queue)
}

// mayBeQueued reports whether a queue could explain the outage so far.
func (p *Peer) mayBeQueued() bool {
	p.sight(p.observed())
	lasted, port := p.clock-p.outage.began, &p.node.port
	if c := p.carrier; c != nil && c.relayed && c.heardAt-p.outage.began >= timing.Cut+slackTrips*c.lastTrip+p.slack(c) {
		return false
	}
	if p.queued() {
		return lasted < 2*lateAfter+slackTrips*p.queue.Load().longest
	}
	// A queue on another link may be at our own port, until a later ping gets through that.
	return int64(p.readAt) < port.queuedUntil.Load() && port.clearAt.Load() < int64(p.readAt-lasted+timing.Queue) && lasted < 2*lateAfter
}

// Trickling reports whether the peer's answers may be in a queue, in the network or in its process, so that their lateness proves nothing.
func (p *Peer) Trickling() (yes bool) {
	p.update(func() {
		p.sight(p.observed())
		delay := p.delays.highest.read(p.clock)
		slow := max(delay, p.slack(p.carrier)) >= timing.Queue
		excused := !p.last.Suspect() || time.Duration(p.unanswered.Load()) < excuseTimes*delay
		yes = p.queued() && p.Cell() != cluster.Cut || slow && excused
	})
	return yes
}
