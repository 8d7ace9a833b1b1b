package replica

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Why one copy may answer a read while another is slow.
//
// While a record stands in the log, every write needs all its current copies. So a trusted one of them has all that was
// acknowledged, or read, before any moment at which the record stood. Its server finds such a moment, after the read arrived,
// by asking most managers. That takes the place of the followers' consent, and is as safe as their being dropped at that moment.
//
// A read must also show nothing that a failover could take back. A primary waits for the writes that overlap it, as always. A
// secondary refuses the read unless it knows those to be agreed (agreed.go), or if another comes while it reads. No write waits for it.
//
// No clock takes part. model/copies.pml checks this rule, and model/standing.pml the managers' word.

// AskManagers is an Output. The caller soon takes a Question, asks whether its record stands, and calls Stood.
type AskManagers struct{}

func (AskManagers) output() {}

// Question covers the reads that had arrived when it was taken.
type Question struct {
	wire.UnitAt
	reads, hedges ReadNumber
}

// hedges are the reads that a secondary has begun, and not answered.
type hedges struct {
	all  []*Request
	last ReadNumber
}

// Hedge takes a read that a gateway has sent to a secondary, and the highest head that it knows to be agreed.
func (r *Replica) Hedge(q *Request, agreed cluster.Head) {
	c, l := &r.clients, &r.local
	if q.IO.Op != wire.Read || !q.IO.Valid(0, c.rec.Size) {
		c.answer(q, wire.Invalid)
		return
	}
	if !c.admitSender(q) {
		return
	}
	l.agreed.reach(c.rec.Floor)
	l.agreed.reach(agreed)
	_, hasSnapshot := l.layers.Layers.Of(q.IO.Snapshot)
	answerable := hasSnapshot && l.conforms() && l.hasAgreedOnDisk() && l.agreed.covers(q.span()) && q.IO.Fence <= l.agreedHorizon()
	if q.IO.Epoch != c.rec.Epoch || !r.standsIn() || r.lacks(q.IO.Seen) || !answerable {
		c.refuse(q)
		return
	}
	l.hedges.last++
	q.Hedged, q.unread, q.number = true, true, l.hedges.last
	l.hedges.all = append(l.hedges.all, q)
	c.out.push(AskManagers{})
	c.out.push(Read{q})
}

// standsIn reports whether the copy is a secondary that could serve, were it the primary. Only
// a primary weighs a returned disk's head, and knows what to say of a chunk that was lost.
func (r *Replica) standsIn() bool {
	e := &r.env
	returned := slices.ContainsFunc(e.rec.Quarantined, func(a cluster.QuarantinedCopy) bool { return a.Head != cluster.Head{} })
	doubted := e.rec.Contested() || e.rec.Incomplete || returned
	return e.rec.Current(e.Self) && !e.isPrimary() && r.trust.trusted && !e.dropped && !doubted
}

// spoilHedges runs as a change goes to the store.
func (l *local) spoilHedges(changed span) {
	for _, q := range l.hedges.all {
		q.spoilt = q.spoilt || q.span().overlaps(changed)
	}
}

// finishHedge answers a hedged read once both the disk and the managers have.
func (c *clients) finishHedge(q *Request) {
	if q.unread || q.number != 0 {
		return
	}
	h := &c.local.hedges
	h.all = slices.DeleteFunc(h.all, func(other *Request) bool { return other == q })
	if q.spoilt || c.dropped {
		c.refuse(q)
		return
	}
	q.Receipt = c.local.hedgeReceipt(q)
	c.answer(q, wire.OK)
}

// hedgeReceipt covers every write that a hedged read shows. The copy has reached Seen, which covers those from before its start.
func (l *local) hedgeReceipt(q *Request) wire.Receipt {
	written := l.agreed.written
	if q.IO.Seen.Head.Compare(written.Head) >= 0 {
		return q.IO.Seen
	}
	return l.receiptFor(written.Head, written.Since)
}

// FollowerIsLate says that a Confirm has long been unanswered.
//
// A read is left to its gateway where that has offered to confirm it. A primary that was reverted with its memory has broken
// its own connections to the followers, and the managers may not know. The gateway's still work, and so it hears the truth.
// No gateway knows of a learner or a quorum, so while one is required, reads wait for it.
func (r *Replica) FollowerIsLate() {
	c := &r.clients
	secondaries, learners := c.primary.required()
	if learners || c.primary.needsQuorum() {
		return
	}
	for range c.reads.Len() {
		q := c.reads.Pop()
		if q.IO.Op != wire.ReadParallel {
			c.reads.Push(q)
			continue
		}
		q.Sessions, q.number = secondaries, 0
		c.finishRead(q)
	}
	if c.reads.Len() > 0 {
		r.env.out.push(AskManagers{})
	}
}

// Question returns what to ask the managers now.
func (r *Replica) Question() Question {
	return Question{wire.UnitAt{Unit: r.env.rec.ID, Epoch: r.env.rec.Epoch}, r.primary.lastRead, r.local.hedges.last}
}

// Stood takes the managers' answer. It returns how many of a primary's reads that has confirmed. The others go on waiting for the followers.
func (r *Replica) Stood(asked Question, stands bool) (confirmed int) {
	c := &r.clients
	// The managers say yes only to a server that has their marks from the last gap, so those are looked at afterwards.
	stands = stands && !r.local.pendingReplicaMayBeAhead()
	for _, q := range slices.Clone(r.local.hedges.all) {
		if q.number != 0 && q.number <= asked.hedges {
			q.number, q.spoilt = 0, q.spoilt || !stands || q.IO.Epoch != asked.Epoch
			c.finishHedge(q)
		}
	}
	_, learners := c.primary.required()
	if !stands || learners {
		return 0
	}
	for range c.reads.Len() {
		q := c.reads.Pop()
		if q.number > asked.reads || q.IO.Epoch != asked.Epoch || q.askedForSpace || q.IO.Doubted {
			c.reads.Push(q)
			continue
		}
		q.number = 0
		c.finishRead(q)
		confirmed++
	}
	return confirmed
}

// pendingReplicaMayBeAhead is awaitedPendingReplica for a read to which no learner consents.
func (l *local) pendingReplicaMayBeAhead() bool {
	return slices.ContainsFunc(l.pendingReplicas.Servers, func(id cluster.NodeID) bool {
		node := l.Host.Node(id)
		return node != nil && node.MayBeAhead && !l.rec.Current(id)
	})
}
