package link

import (
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/transport/timing"
)

const (
	// Round trips longer than briskTrip stretch time-outs slackTrips times as much.
	briskTrip  = 3 * timing.Tick
	slackTrips = 4
	maxSlack   = timing.MaxKeep / 2
)

// pulse is what a Peer knows of one connection's liveness, on the Peer's clock.
type pulse struct {
	seenReads       uint64
	heardAt         time.Duration
	pinged          bool // a ping is unanswered
	pingedAt        time.Duration
	early           bool          // a search may start early for this ping
	provenAt        time.Duration // of the last pong, or the handshake
	lastTrip        time.Duration // of the last ping
	usualTrip       time.Duration // the least of the recent ones
	longestGap      time.Duration // between bytes, since that ping
	lostAtLastTrip  int32
	lostBeforeQueue int32
	sightedAt       time.Duration // when the kernel was last asked for signs of a queue
	sightedReads    uint64
	rechecked       bool // the last pong was late, and another has been asked for
	queueing        peak // the shorter of the last two trips, so that one outage does not count

	acks      ackWatch
	delivered bool // see onlyLate

	// forsaken is set while the kernel may hold data of a call that was cancelled at forsakenAt.
	forsaken   bool
	forsakenAt time.Duration

	repairCount

	flushesAtVisit uint64
	atLastProbe    sendCount
	sampled        resends
}

// listen reports whether bytes have arrived on c since it was last asked.
//
// That bytes arrive shows that both directions work: the other end sends little
// except in answer to ours, and TCP soon stops if its acknowledgements are lost.
func (p *Peer) listen(c *conn) bool {
	reads := c.reads.Load()
	if reads == c.seenReads {
		if p.quiet(c) >= timing.Stall && (c.working.Load() || c.sock.waiting()) {
			c.heardAt = p.clock // it is our own reader that is behind
		}
		return false
	}
	if c.pinged && c == p.carrier && p.wanted {
		c.longestGap = max(c.longestGap, p.quiet(c))
	}
	c.seenReads, c.heardAt = reads, p.clock
	return true
}

// quiet returns how long c has owed a pong and brought no bytes at all.
func (p *Peer) quiet(c *conn) time.Duration {
	if c == nil || !c.pinged {
		return 0
	}
	return p.clock - max(c.pingedAt, c.heardAt)
}

// noteTrip learns of queueing from a pong. Slack delays detours, so a trip that
// loss may explain earns none, nor does one that is slower than the detour in
// use, and one brisk trip ends it.
func (p *Peer) noteTrip(c *conn) {
	trip := p.clock - c.pingedAt
	if p.carrier != nil && p.carrier != c {
		trip = min(trip, p.carrier.lastTrip)
	}
	// A long delay counts as far as the last trip had it too, and that was not long ago. So outages seconds apart earn little.
	again := min(trip, peak{c.lastTrip, c.provenAt}.read(c.pingedAt))
	c.usualTrip = min(trip, c.usualTrip+max(again, min(trip, timing.Queue))/8)
	if trip <= briskTrip {
		c.queueing, c.lastTrip = peak{}, trip
		return
	}
	_, lost := c.sock.segments()
	if lost <= c.lostAtLastTrip {
		c.queueing.note(p.clock, again)
		c.lastTrip = trip
	} else if !c.relayed {
		p.lostPackets()
	}
	c.lostAtLastTrip = lost
}

// slack is how much longer every time-out on c is because its pings have been
// slow. Behind a full queue a connection can hear nothing for several round
// trips, and probing round it or sending its calls again would only fill the queue more.
func (p *Peer) slack(c *conn) time.Duration {
	if c == nil {
		return 0
	}
	return min(slackTrips*max(c.queueing.read(p.clock)-briskTrip, 0), maxSlack)
}

func (p *Peer) ping(c *conn, pad buf.Buf) {
	if !c.pinged {
		c.pinged, c.pingedAt, c.delivered, c.acks = true, p.clock, false, ackWatch{}
		c.early = false
		p.countRepairs(c)
		c.send(framePing, nil, pad)
	}
}
