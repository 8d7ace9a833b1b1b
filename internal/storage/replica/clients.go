package replica

import (
	"slices"
	"time"

	"causeway/internal/base/fifo"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// clients takes the gateways' requests from arrival to answer. Each is admitted,
// waits for its range, is read or ordered, and waits for every required copy's consent.
type clients struct {
	*env
	local   *local
	trust   *trust
	primary *primary

	ranges ranges
	layering
	conforming
	waking
	// parked requests wait for the primary to serve, and have done so for parkedFor. Writes that it had already taken count too.
	parked    []*Request
	parkedFor time.Duration
	throttled fifo.Queue[*Request] // writes that wait for a learner: see throttle.go
	writes    fifo.Queue[*Request] // ordered, and not yet on every required copy
	reads     fifo.Queue[*Request] // not yet confirmed
}

// Request takes a gateway's request.
func (r *Replica) Request(q *Request) {
	c := &r.clients
	if !q.IO.Valid(len(q.Data.B), c.rec.Size) {
		c.answer(q, wire.Invalid)
		return
	}
	if q.IO.Writer.Shared && !c.rec.Shared && q.IO.Epoch > c.rec.Epoch {
		c.answer(q, wire.Busy) // until the managers tell this server: by the old record, each shared writer would displace the others
		return
	}
	q.IO.Writer.Shared = c.rec.Shared
	if q.IO.Op.Writes() {
		c.noteWakes(q)
	}
	c.start(q)
}

func (c *clients) start(q *Request) {
	c.checkReceipt(q.IO.Seen)
	if !c.admit(q) || !c.passFence(q) || !c.hasSnapshot(q) || c.answerLost(q) {
		return
	}
	from, to := q.Range()
	q.hold = Hold{from: from, to: to, request: q}
	if q.IO.Op.Writes() {
		c.throttle(q)
	} else {
		c.startRead(q)
	}
}

// checkReceipt stops a primary that a receipt shows to lack writes.
func (c *clients) checkReceipt(receipt wire.Receipt) {
	tooOld := c.local.terms.Forgot(receipt.Since) && receipt.Head != cluster.Head{} && c.rec.Counts(receipt.Head)
	if tooOld { // nothing shows that its write is here
		receipt.Head = c.rec.ForkedFloor()
	}
	c.weighReceipt(receipt)
}

func (c *clients) weighReceipt(receipt wire.Receipt) {
	if c.trust.weigh(receipt, &c.primary.term) {
		c.stopLeading()
	}
}

// admit reports whether a request may go on now. If not, it has been refused or
// parked. A write passes here again at the moment that it is ordered, so a stale
// or fenced gateway never writes, however long its request has waited.
func (c *clients) admit(q *Request) bool {
	if q.answered || !c.admitSender(q) {
		return false
	}
	switch {
	case q.IO.Epoch < c.rec.Epoch || !c.isPrimary() || c.rec.Lost || c.dropped:
		c.refuse(q)
	case q.Access != nil && q.Access.ChangedSince(&q.IO):
		c.answer(q, wire.Rejudge)
	case !c.primary.serving() && (q.IO.Op.Writes() || !c.primary.reading()):
		c.park(q)
	case q.IO.Op.Writes() && c.parksWrites(), !c.conformed(), c.primary.lacksQuorum():
		c.park(q)
	default:
		return true
	}
	return false
}

func (c *clients) admitSender(q *Request) bool {
	switch gateway := c.Host.Named(q.Gateway); {
	case gateway == nil:
		c.answer(q, wire.Busy) // until the managers tell this server
	case q.IO.Joined > c.Joined:
		c.answer(q, wire.Busy) // it is meant for a later process in this server's name
	case q.IO.Swapped > c.rec.Epoch:
		c.answer(q, wire.Busy) // this copy has yet to hear that its data is replaced
	case gateway.Fenced != 0 || gateway.Removed:
		c.answer(q, wire.Fenced)
	default:
		return true
	}
	return false
}

func (c *clients) park(q *Request) {
	c.parked = append(c.parked, q)
	c.wantTick()
}

func (c *clients) unpark() {
	if len(c.parked) == 0 || !c.primary.serving() || c.parksWrites() || !c.conformed() || c.primary.lacksQuorum() {
		return
	}
	parked := c.parked
	c.parked, c.parkedFor = nil, 0
	for _, q := range parked {
		c.start(q)
	}
}

// resume goes on with the next work whose range has come free, or else a throttled write, and reports whether there was any.
func (c *clients) resume() bool {
	switch h := c.ranges.grant(); {
	case h == nil:
		return c.unthrottle()
	case h == c.whole:
		c.conform()
	case h.request == nil:
		c.out.push(Wake{h.waiter})
	case h.kind == reading:
		c.continueRead(h.request)
	default:
		c.continueWrite(h.request)
	}
	return true
}

// finish answers the requests that have every required copy's consent.
func (c *clients) finish() {
	p := c.primary
	if !p.complete || p.awaitsEntry() {
		return
	}
	committed, confirmed := p.consent()
	c.seekStandIn(committed)
	if c.local.horizonAt <= committed {
		p.fenced = c.local.writers.Horizon
	}
	if committed >= p.lastOrdered && p.serving() {
		p.allAgreed()
	}
	for c.writes.Len() > 0 && c.writes.Peek().op <= committed && !p.writeAwaitsStandIn(c.writes.Peek()) {
		c.settle(c.writes.Pop())
	}
	c.answerCommits(committed)
	c.settleConforming(committed)
	for c.reads.Len() > 0 && c.reads.Peek().number <= confirmed && !p.readAwaitsStandIn(c.reads.Peek()) {
		c.finishRead(c.popRead())
	}
}

func (c *clients) inFlight() bool {
	return c.writes.Len() > 0 || c.reads.Len() > 0 || c.commits.Len() > 0 || c.whole != nil
}

func (c *clients) writeIsUnanswered() bool {
	return slices.ContainsFunc(c.ranges.holds, func(h *Hold) bool { return h.request != nil && h.request.IO.Op.Writes() && !h.request.answered })
}

// answer does nothing to a request that has been answered.
func (c *clients) answer(q *Request, code wire.Code) {
	if q.answered {
		return
	}
	if code == wire.OK && !q.Hedged {
		q.Receipt = c.primary.receipt()
		q.Agreed = cluster.MaxHead(q.Receipt.Head, c.local.agreed.head)
	}
	q.answered, q.Code = true, code
	c.out.push(Answer{q})
}

// refuse sends the gateway to the newer record, or tells it to come back.
func (c *clients) refuse(q *Request) {
	switch {
	case q.answered:
	case q.IO.Epoch < c.rec.Epoch:
		q.Record = c.rec.Signed
		c.answer(q, wire.Stale)
	default:
		c.answer(q, wire.Busy)
	}
}

func (c *clients) refuseParked() {
	for _, q := range c.parked {
		c.refuse(q)
	}
	c.parked = nil
}

// shed refuses every request of a unit that is stuck, so that they do not fill
// the gateway's link. Writes keep their place in the order, and their ranges.
// With spareReads, the reads that wait only for this server's disk go on.
func (c *clients) shed(spareReads bool) {
	c.refuseParked()
	c.parkedFor = 0
	for c.throttled.Len() > 0 {
		c.refuse(c.throttled.Pop())
	}
	for _, h := range c.ranges.holds {
		if h.request != nil && (!spareReads || h.kind != reading || h.blockers > 0) {
			c.refuse(h.request)
		}
	}
	for c.reads.Len() > 0 {
		c.refuse(c.popRead())
	}
}

// stopLeading ends the term, and refuses everything that is unanswered. Its writes may
// or may not survive. Their gateways send them again, and the writer table sorts that out.
func (c *clients) stopLeading() {
	c.shed(false)
	for c.writes.Len() > 0 {
		c.ranges.release(&c.writes.Pop().hold)
	}
	c.endLayering()
	c.endConforming()
	c.primary.end()
}
