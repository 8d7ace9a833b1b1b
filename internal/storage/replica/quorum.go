package replica

import (
	"cmp"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Why an only copy and its clone do not both serve, even if a gateway is cloned with it.
//
// An only copy has no partner whose consent it could lose. So a quorum stands in for one: most managers,
// or most gateways, none of which knows of a later process in the server's name. Gateways count so that service outlasts
// the managers. A later process serves only once the log has it and every gateway has heard of it (placement/heard.go).
// So no quorum is then left for this one, unless all its members were cloned too.
//
//   - A read is answered only once a quorum has agreed to a question that was sent after it first arrived.
//     So the successor had acknowledged no write when that read began.
//   - A write is acknowledged, or read, only once a quorum has its receipt. The successor asks every manager
//     and gateway for those (trust.go). So if its disk was copied before that write, it serves nothing.
//
// Both rules only ever refuse, and no clock takes part. They hold at every level: see member/ballot.go.

// AskQuorum is an Output. The caller has a quorum agree and keep the receipt, however long that takes, and calls QuorumAgrees.
// Each covers all that came before it.
type AskQuorum struct {
	// Receipt is zero if a quorum has every write's already.
	Receipt wire.Receipt
	reads   ReadNumber
}

func (AskQuorum) output() {}

// quorum is what an only copy knows of one.
type quorum struct {
	asked AskQuorum
	// keeps is the highest head that it is known to keep, and confirmed the last read that it has agreed to.
	keeps     cluster.Head
	confirmed ReadNumber
	arrivals  arrivals
	// waited is how long it has owed an answer and given none. It is silent once that is too long.
	waited time.Duration
	silent bool
}

func (q *quorum) owes() bool { return q.asked.Receipt != wire.Receipt{} || q.asked.reads > q.confirmed }

func (q *quorum) agreesTo(read *Request) bool {
	return cmp.Or(read.firstNumber, read.number) <= q.confirmed
}

func (p *primary) needsQuorum() bool { return p.rec.Alone() && p.isPrimary() }

// lacksQuorum reports whether requests are to be refused for want of one.
func (p *primary) lacksQuorum() bool { return p.quorum.silent && p.needsQuorum() }

// tickQuorum tells a quorum that is silent from one that is slow. A gateway takes a primary that holds a request for long
// to be at work, and puts off its deadline. A slow one is given two answers' time, since a question may wait for the last.
func (p *primary) tickQuorum() (fellSilent bool) {
	q := &p.quorum
	if !q.owes() || !p.needsQuorum() {
		q.waited, q.silent = 0, false
		return false
	}
	wasSilent := q.silent
	q.waited += TickEvery
	q.silent = q.waited >= cluster.StallsAtMost*p.Host.Settings().StallAfter+2*p.Host.QuorumTook()
	return q.silent && !wasSilent
}

// askQuorum takes the last op that every required copy has. So no receipt is for a write that a current copy may lack.
func (c *clients) askQuorum(committed opNumber) {
	p, head := c.primary, cluster.Head{}
	for _, q := range c.writes.All() {
		if q.op > committed {
			break
		}
		if p.needsStandIn(q) {
			head = q.head
		}
	}
	question := p.quorum.asked
	if head.Compare(cluster.MaxHead(question.Receipt.Head, p.quorum.keeps)) > 0 {
		question.Receipt, p.offered = p.local.receiptFor(head, p.latest), head
	}
	if slices.ContainsFunc(c.reads.All(), p.needsStandIn) {
		question.reads = p.lastRead
	}
	if question != p.quorum.asked {
		p.quorum.asked = question
		c.out.push(question)
	}
}

// QuorumAgrees ends an AskQuorum.
func (r *Replica) QuorumAgrees(to AskQuorum) {
	q := &r.primary.quorum
	q.keeps, q.confirmed = cluster.MaxHead(q.keeps, to.Receipt.Head), max(q.confirmed, to.reads)
	q.waited, q.silent = 0, false
	if q.asked.Receipt.Head.Compare(q.keeps) <= 0 {
		q.asked.Receipt = wire.Receipt{}
	}
	r.advance()
}
