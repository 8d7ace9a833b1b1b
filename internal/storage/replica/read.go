package replica

import "causeway/internal/cluster/wire"

// startRead has the blocks read, and asks the followers to confirm at the same time. The gateway
// may do the asking instead if only secondaries are required, since it knows of no learner.
func (c *clients) startRead(q *Request) {
	q.firstNumber = c.primary.firstArrival(q)
	switch secondaries, learners := c.primary.required(); {
	case c.primary.readAwaitsStandIn(q):
		q.number = c.primary.confirmRead()
		c.primary.noteArrival(q)
		c.reads.Push(q)
		c.seekStandIn(0)
	case !learners && q.IO.Op == wire.ReadParallel && q.IO.Length <= wire.ParallelLimit:
		q.Sessions = secondaries
	case learners || secondaries != wire.Sessions{}:
		q.number = c.primary.confirmRead()
		c.reads.Push(q)
	}
	q.unread = true
	if c.ranges.acquire(&q.hold); q.number != 0 || q.hold.blockers > 0 {
		c.wantTick()
	}
}

// Vouch answers a gateway that confirms a read.
//
// The session alone would not do. A primary that is reverted with its memory is still in it, has forgotten its later
// writes, and in such a read meets no other copy. It can get nothing agreed, so its agreed head stays below those writes.
func (r *Replica) Vouch(read wire.Vouch) wire.Vouched {
	session, _ := r.Following()
	return wire.Vouched{Session: session, Changed: r.local.agreed.lastChange(span{read.Offset, read.Offset + read.Length})}
}

// continueRead runs once no write to the range is in flight. If those writes
// were given up instead of acknowledged, so was this read: see stopLeading.
func (c *clients) continueRead(q *Request) {
	if q.answered {
		c.ranges.release(&q.hold)
	} else {
		c.out.push(Read{q})
	}
}

// ReadDone ends a Read. The code is wire.Corrupt if no copy has the data. After any
// other failure the gateway tries again, and by then another copy may have taken over.
func (r *Replica) ReadDone(q *Request, code wire.Code) {
	c := &r.clients
	if q.Hedged {
		q.unread, q.spoilt = false, q.spoilt || code != wire.OK
		c.finishHedge(q)
		return
	}
	c.ranges.release(&q.hold)
	if _, found := r.local.layers.Layers.Of(q.IO.Snapshot); !found { // so a clone can no longer say which blocks are its own
		code = wire.Busy
	}
	switch code {
	case wire.OK:
		q.unread = false
		c.finishRead(q)
	case wire.Corrupt:
		c.answer(q, code)
	default:
		c.refuse(q)
	}
}

func (c *clients) popRead() *Request {
	q := c.reads.Pop()
	q.number = 0
	if q.askedForSpace {
		c.ranges.regrant(&q.hold)
	}
	return q
}

func (c *clients) finishRead(q *Request) {
	if !q.unread && q.number == 0 {
		c.answer(q, wire.OK)
	}
}
