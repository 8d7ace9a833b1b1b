package health

import (
	"time"

	"causeway/internal/transport/timing"
)

// Heavy loss can pass for a queue, and a queue for some loss. They are told
// apart by the share of a connection's packets that TCP has had to send again.

// A link seldom loses packets if under one in oftenLost is sent again, out of at least fairSample.
// One that loses half passes that by luck once in 256 samples. So just after losing often, it needs contrarySample.
const oftenLost, fairSample, contrarySample = 8, 8, 24

// resends is a reading of Socket.Resent, or the difference of two.
type resends struct{ sent, again uint32 }

func resendsOf(c *Conn) (r resends) {
	r.sent, r.again = c.Socket.Resent()
	return r
}

func (r resends) since(earlier resends) resends {
	return resends{r.sent - earlier.sent, r.again - earlier.again}
}

func (r resends) seldom() bool { return uint64(r.again)*oftenLost < uint64(r.sent) }

func (r resends) heavy() bool { return r.again >= lossyAfter && r.again*(oftenLost/2) >= r.sent }

// sampleResends takes a pong on a direct connection, and judges a link that has a queue.
func (l *Link) sampleResends(c *Conn) {
	w := &c.queue
	if !l.Queued() {
		w.sampled = resends{}
		return
	}
	reading := resendsOf(c)
	sample := reading.since(w.sampled)
	switch {
	case w.sampled == resends{}: // what was sent before the queue says nothing of it
	case sample.sent < fairSample:
		return
	case sample.seldom() && sample.sent < contrarySample && l.nodeNow < l.queue.oftenLosesUntil:
		return
	case sample.seldom():
		l.queue.seldomLosesUntil = l.nodeNow + timing.Memory
	default:
		l.queue.oftenLosesUntil = l.nodeNow + timing.Memory
	}
	w.sampled = reading
}

func (q *queueRecord) seldomLoses(nodeNow time.Duration) bool {
	return nodeNow < q.seldomLosesUntil && nodeNow >= q.oftenLosesUntil
}

// deliversLate reports whether a long round trip on c is of packets that waited, and not of ones that were lost.
// Only then may it lengthen every node's deadlines. One ping that got through shows little, and whoever fills a queue
// sends many packets. So a connection with few counts only if it is late twice running, or very late.
func (l *Link) deliversLate(c *Conn, waited time.Duration) bool {
	q, total := &l.queue, resendsOf(c)
	if l.nodeNow < q.oftenLosesUntil && l.nodeNow >= q.seldomLosesUntil {
		return false
	}
	whileLate := total.since(c.queue.atBriskPong)
	clean := total.again == 0 || whileLate.sent >= fairSample/2 && whileLate.seldom()
	lateAgain := c.queue.lastWait >= timing.MaxPatience || waited >= 2*suddenQueue
	return clean && (whileLate.sent >= fairSample || lateAgain)
}

// mayBeHealedCut reports whether a long round trip may only span a cut, in which TCP resends just one packet at each time-out.
// A queue is expected if the connection's last ping was late too, or the kernel timed a slow trip early in this one's wait.
// So one that comes with neither sign counts from the next ping on.
func (c *Conn) mayBeHealedCut() bool {
	return !c.queue.expected && resendsOf(c).since(c.queue.atBriskPong).again > 0
}

// priorLoss remembers that a connection lost heavily while its pongs were brisk.
type priorLoss struct {
	sampled resends
	until   time.Duration
}

// read takes the counts at a brisk pong. A queue makes TCP resend too, so a sample that may span one is dropped.
func (p *priorLoss) read(reading resends, queued bool, nodeNow time.Duration) {
	sample := reading.since(p.sampled)
	if !queued && sample.heavy() {
		p.until = nodeNow + timing.Memory
	}
	if queued || sample.sent >= fairSample {
		p.sampled = reading
	}
}

// mayBeEndOfLoss reports whether a long round trip may be the last of a spell of loss. The peer's TCP waits out its
// time-out after the loss has ended, while this end's packets all get through. So such a link counts from the next ping on.
func (l *Link) mayBeEndOfLoss(c *Conn) bool {
	return l.nodeNow < c.queue.priorLoss.until && c.queue.lastWait < timing.MaxPatience
}

// lateDuplicates finds proof of a queue where the share of resends cannot, since a sudden queue makes TCP resend too.
//
// A kernel reports a segment that arrives twice at once, and only once (D-SACK, RFC 2883). Loss or a cut can drop that
// report, but only a queue can delay it. Each report lowers the count of lost segments. So a count that has stood
// for timing.Queue, and then falls, shows a packet that waited in the network for as long.
type lateDuplicates struct {
	lost int32
	// Every reading from since until last gave that count.
	since, last time.Duration
}

// read takes a count of lost segments, and reports whether it proves a queue.
func (d *lateDuplicates) read(lost int32, nodeNow time.Duration) bool {
	proof := lost < d.lost && d.last-d.since >= timing.Queue
	if lost != d.lost {
		d.lost, d.since = lost, nodeNow
	}
	d.last = nodeNow
	return proof
}

// LosesHeavily reports whether loss, and not a queue, is why the direct link is in trouble. A queue makes TCP resend a few packets too.
func (l *Link) LosesHeavily() bool {
	c := l.host.Observed()
	if c == nil || l.nodeNow < l.queue.provenUntil {
		return !l.Queued()
	}
	return resendsOf(c).since(c.queue.atBriskPong).heavy()
}
