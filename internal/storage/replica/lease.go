package replica

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Why an only copy and its clone do not both serve, even if a gateway is cloned with it.
//
// An only copy has no partner whose consent it could lose. So from level 7 a quorum stands in for one: most managers,
// or most gateways, none of which knows of a later process in the server's name. Gateways count so that service outlasts
// the managers. A later process serves only once the log has it and every gateway has heard of it, and wire.LeaseWait
// has then passed (placement/heard.go). So no quorum is left for this one, unless all its members were cloned too.
//
//   - The copy serves only under a lease: a quorum has agreed to a question that was sent within wire.LeaseTerm.
//     So it takes no read after its successor has acknowledged a write. This rests on the rates of two clocks.
//   - A write is acknowledged, or read, only once a quorum has its receipt. The successor asks every manager
//     and gateway for those (trust.go). So if its disk was copied before that write, it serves nothing.
//
// Both rules only ever refuse. No other rule counts on them, so a wrong clock does harm only beside such clones.

// Lease is whether a server may serve its only copies.
type Lease uint8

// The states of a lease.
const (
	// NoLease is for level 6, at which nobody would answer.
	NoLease Lease = iota
	LeaseHeld
	LeaseLapsed
)

// TellQuorum is an Output. The caller has a quorum keep the receipt, however long that takes, and calls QuorumKeeps.
type TellQuorum struct{ wire.Receipt }

func (TellQuorum) output() {}

// quorum is what an only copy knows of one.
type quorum struct {
	// told and keeps are the highest heads that it was told of, and is known to keep.
	told, keeps cluster.Head
	// waited is how long it has owed an answer and given none.
	waited time.Duration
}

// tickQuorum reports whether requests have waited too long for a quorum. A gateway takes a
// primary that holds one for any longer to be at work, and would put off its deadline.
func (c *clients) tickQuorum() (silent bool) {
	q := &c.primary.quorum
	if q.told.Compare(q.keeps) <= 0 || c.writes.Len() == 0 || !c.rec.Alone() {
		q.waited = 0
		return false
	}
	q.waited += TickEvery
	return q.waited >= cluster.StallsAtMost*c.Host.Settings().StallAfter
}

func (p *primary) lease() Lease {
	if !p.rec.Alone() || !p.isPrimary() {
		return NoLease
	}
	return p.Host.Lease()
}

// lapsed reports whether the copy needs a lease and has none.
func (p *primary) lapsed() bool { return p.lease() == LeaseLapsed }

// tellQuorum takes the last op that every required copy has. So no receipt is for a write that a current copy may lack.
func (c *clients) tellQuorum(committed opNumber) {
	p, head := c.primary, cluster.Head{}
	for _, q := range c.writes.All() {
		if q.op > committed {
			break
		}
		head = q.head
	}
	if head.Compare(p.quorum.told) > 0 {
		p.quorum.told = head
		c.out.push(TellQuorum{wire.Receipt{Head: head, Since: p.since}})
	}
}

// QuorumKeeps ends a TellQuorum.
func (r *Replica) QuorumKeeps(head cluster.Head) {
	q := &r.primary.quorum
	q.keeps, q.waited = cluster.MaxHead(q.keeps, head), 0
	r.advance()
}
