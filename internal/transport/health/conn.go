package health

import (
	"time"

	"causeway/internal/transport/timing"
)

const (
	// Round trips longer than BriskTrip stretch time-outs SlackTrips times as much.
	BriskTrip  = 3 * timing.Tick
	SlackTrips = 4
	maxSlack   = timing.MaxKeep / 2
)

// Socket reads the kernel's counters of one connection. A reading costs a system call. Those of a detour are zero.
type Socket interface {
	// Flushes counts the writes to it, and Arrivals the reads that brought the peer's own bytes. These two are free.
	Flushes() uint64
	Arrivals() uint64
	// Acknowledged returns how many bytes the other kernel has acknowledged, and whether it owes more.
	Acknowledged() (acked uint64, owed bool)
	// Segments returns how many data segments TCP has sent, and how many of them were lost.
	Segments() (sent uint32, lost int32)
	// Resent returns how many it has sent, and how many of those it had sent before.
	Resent() (sent, again uint32)
	// Counters returns the counts of both directions.
	Counters() Counters
	// Irregular changes whenever what arrives is no steady stream from a sender that hears acknowledgements.
	Irregular() uint32
	// AcksOverdue reports whether acknowledgements are later than least, and than the path's round trips explain.
	AcksOverdue(least time.Duration) bool
	// RoundTrip returns the upper range of TCP's recent round trips, or zero unless one ended within the time given.
	RoundTrip(within time.Duration) time.Duration
}

// Conn is what is known of one connection's liveness. Its times are on its Link's clock.
// Other packages only read the exported fields, once they have set the first two.
type Conn struct {
	Socket  Socket
	Relayed bool

	HeardAt    time.Duration
	Pinged     bool // a ping is unanswered
	PingedAt   time.Duration
	ProvenAt   time.Duration // of the last pong, or the handshake
	UsualTrip  time.Duration // the least of the recent round trips
	LongestGap time.Duration // between bytes, since the ping
	Delivered  bool          // see OnlyLate

	lastTrip       time.Duration
	lostAtLastTrip int32
	queueing       peak // the shorter of the last two trips, so that one outage does not count

	acks        AckWatch
	retransmits retransmits
	atLastProbe sendCount
	atLastRate  lossReading
	queue       queueWatch
}

// Opened takes a connection that this node has dialled, and the round trip that its handshake or echo took.
func (l *Link) Opened(c *Conn, trip time.Duration) {
	c.ProvenAt, c.lastTrip, c.UsualTrip = l.now, trip, trip
	c.queue.expected = trip >= timing.MaxPatience
	if c.Relayed {
		c.queueing.note(l.now, trip)
	}
}

// Carries notes that c has become the carrier.
func (l *Link) Carries(c *Conn) {
	if !c.Pinged {
		c.HeardAt = l.now
	}
	c.retransmits = newRetransmits(c.Socket.Counters(), l.now)
}

// Received notes that bytes have arrived on c.
//
// That shows that both directions work: the other end sends little except in
// answer to ours, and TCP soon stops if its acknowledgements are lost.
func (l *Link) Received(c *Conn) {
	if c.Pinged && c == l.host.Carrier() && l.host.Wanted() {
		c.LongestGap = max(c.LongestGap, l.Quiet(c))
	}
	c.HeardAt = l.now
	l.noteArrival(c)
}

// Excuse starts c's silence again, since it is not the peer's: the link was idle, or our own reader is behind.
func (l *Link) Excuse(c *Conn) { c.HeardAt = l.now }

// Ping notes a ping, and reports whether to send it. A connection has one at a time.
func (l *Link) Ping(c *Conn) bool {
	if c.Pinged {
		return false
	}
	c.Pinged, c.PingedAt, c.Delivered, c.acks = true, l.now, false, AckWatch{}
	l.countRetransmits(c)
	return true
}

// Pong takes the answer to c's ping, and reports whether another is wanted at once.
func (l *Link) Pong(c *Conn) (recheck bool) {
	l.noteTrip(c)
	if !c.Relayed {
		recheck = l.noteQueue(c)
		l.sampleResends(c)
	}
	l.confirmDelay(c)
	c.Pinged, c.ProvenAt = false, l.now
	l.countRetransmits(c)
	return recheck
}

// Quiet returns how long c, which may be nil, has owed a pong and brought no bytes at all.
func (l *Link) Quiet(c *Conn) time.Duration {
	if c == nil || !c.Pinged {
		return 0
	}
	return l.now - max(c.PingedAt, c.HeardAt)
}

// noteTrip learns of queueing from a pong. Slack delays detours, so a trip that
// loss may explain earns none, nor does one that is slower than the detour in
// use, and one brisk trip ends it.
func (l *Link) noteTrip(c *Conn) {
	trip := l.now - c.PingedAt
	if carrier := l.host.Carrier(); carrier != nil && carrier != c {
		trip = min(trip, carrier.lastTrip)
	}
	// A long delay counts as far as the last trip had it too, and that was not long ago.
	// So outages seconds apart earn little.
	again := min(trip, peak{c.lastTrip, c.ProvenAt}.read(c.PingedAt))
	c.UsualTrip = min(trip, c.UsualTrip+max(again, min(trip, timing.Queue))/8)
	if trip <= BriskTrip {
		c.queueing, c.lastTrip = peak{}, trip
		return
	}
	_, lost := c.Socket.Segments()
	if lost <= c.lostAtLastTrip {
		c.queueing.note(l.now, again)
		c.lastTrip = trip
	} else if !c.Relayed {
		l.lostPackets()
	}
	c.lostAtLastTrip = lost
}

// Slack is how much longer every time-out on c, which may be nil, is because its pings have been
// slow. Behind a full queue a connection can hear nothing for several round
// trips, and probing round it or sending its calls again would only fill the queue more.
func (l *Link) Slack(c *Conn) time.Duration {
	if c == nil {
		return 0
	}
	return min(SlackTrips*max(c.queueing.read(l.now)-BriskTrip, 0), maxSlack)
}

// Overtakes reports whether old has been quiet for at least limit, and for longer
// than can be explained by the round trip that a new connection has just had.
func (l *Link) Overtakes(trip time.Duration, old *Conn, limit time.Duration) bool {
	return l.Quiet(old) >= limit+SlackTrips*max(trip-BriskTrip, 0)
}
