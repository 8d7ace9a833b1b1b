package replica

import (
	"math"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A restore, or declaring a disk lost, lets a unit go on without that disk's head. If the disk turns up, the
// comparison is made after all: its copy puts its head into the record, and the primary weighs that
// like a receipt. So a partner that had been reverted stops serving, however late that is found out.
//
// A head also counts writes that were never acknowledged, and no disk knows which those are.
// The unit stops for them too, and only an operator can say that no disk was reverted.
//
// Every copy may also have been reverted with nobody left who knew. The right disk then returns as any old disk does: its copies are stale.
// So none of those is overwritten, or deleted (server/strays.go), before its head has been held against the primary's terms.
// An old snapshot has no more than the next term inherited, or else that term is Unbroken. Any other copy is set aside, and shows its head.

// showHead has the log record how far this copy had come, if its unit went on without comparing it.
func (r *Replica) showHead() {
	e, l := &r.env, &r.local
	if quarantined := e.rec.QuarantinedOn(e.Self); quarantined == nil || !quarantined.Declared || e.rec.Lost {
		return
	}
	if head := l.wholeUpTo(); head != (cluster.Head{}) {
		r.log.propose(Topic{Kind: wire.ShowHead}, wire.Claim{Head: head, Since: l.terms.Reached(head)})
	}
}

// mayBeAheadOf reports whether a primary that wants to fill this copy may lack some of its acknowledged writes.
func (r *Replica) mayBeAheadOf(primary *wire.Open) bool {
	e, head := &r.env, r.local.wholeUpTo()
	if e.rec.Current(e.Self) || r.trust.trusted || !e.rec.Counts(head) {
		return false
	}
	return e.Host.Node(e.Self).MayHaveBrought(head) && primary.Terms.MayLack(primary.Head, head, r.local.terms.Reached(head))
}

func (r *Replica) askToBeQuarantined() {
	r.log.propose(Topic{Kind: wire.Quarantine}, wire.Claim{Head: r.local.wholeUpTo(), Lacks: r.env.rec.Incomplete})
}

// MayLack reports whether this copy may lack acknowledged writes of another, which reached a head in the term since.
func (r *Replica) MayLack(head cluster.Head, since cluster.Epoch) bool {
	l := &r.local
	return head != cluster.Head{} && r.env.rec.Counts(head) && l.terms.MayLack(l.head, head, since)
}

// noteSharedHead runs before the primary takes a record that sets one of its current copies aside. If that copy has confirmed
// this process's last change, it can show no later head. No receipt covers that head if the change was a fence, or a catch-up's.
func (r *Replica) noteSharedHead(next *Record) {
	p := &r.primary
	for _, a := range next.Quarantined {
		if !r.env.rec.Current(a.Server) || !p.serving() {
			continue
		}
		if confirmed, _ := p.consent(); confirmed == p.lastOrdered {
			if r.shared == nil {
				r.shared = map[cluster.NodeID]cluster.Head{}
			}
			r.shared[a.Server] = r.local.head
		}
	}
}

// weighReturned weighs the heads that such copies have shown.
func (r *Replica) weighReturned() {
	e := &r.env
	for _, quarantined := range e.rec.Quarantined {
		if quarantined.Head == (cluster.Head{}) || !e.rec.Counts(quarantined.Head) || !e.rec.Current(e.Self) {
			continue
		}
		if quarantined.Head == r.shared[quarantined.Server] {
			continue
		}
		if r.local.terms.Continued(quarantined.Since) && !r.local.forgot(quarantined) {
			continue
		}
		receipt := wire.Receipt{Head: quarantined.Head, Since: quarantined.Since}
		if r.local.forgot(quarantined) {
			receipt.Head = cluster.Head{Epoch: quarantined.Shown, Seq: math.MaxUint64} // no copy has reached it
		}
		r.clients.weighReceipt(receipt)
	}
}

// forgot reports whether the term that followed a returned copy's may have left the list before that copy's head could
// be weighed. Nothing then shows that no write is lacking. A term that began after it was shown has weighed it first.
func (l *local) forgot(quarantined cluster.QuarantinedCopy) bool {
	// A unit's first term inherits nothing. An earlier release dropped terms from a list of RecentTerms.
	shortened := len(l.terms) >= cluster.RecentTerms && l.terms[0].Inherited != cluster.Head{}
	return shortened && l.terms[0].Since > quarantined.Since && l.terms[len(l.terms)-1].Since < quarantined.Shown
}

// WeighLog takes the end of a deputy's log that a restarted primary may have gone on without.
// The copy stops serving if it lacks that log's writes, unless an operator has accepted their loss.
func (r *Replica) WeighLog(now time.Time, end wire.Receipt) {
	if r.Serving() && !r.local.terms.Continued(end.Since) {
		r.clients.weighReceipt(end)
		r.Step(now)
	}
}
