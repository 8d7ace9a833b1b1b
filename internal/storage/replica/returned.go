package replica

import (
	"math"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A restore, or declaring a disk lost, lets a unit go on without that disk's head. If the disk turns up, the
// comparison is made after all: its copy puts its head into the record, and the primary weighs that
// like a receipt. So a partner that had been put back stops serving, however late that is found out.
//
// A head also counts writes that were never acknowledged, and no disk knows which those are.
// The unit stops for them too, and only an operator can say that no disk was put back.

// showHead has the log record how far this copy had come, if its unit went on without comparing it.
func (r *Replica) showHead() {
	e, l := &r.env, &r.local
	if aside := e.rec.AsideOn(e.Self); aside == nil || !aside.Declared || e.rec.Lost || l.head == (cluster.Head{}) {
		return
	}
	since := l.head.Epoch
	if len(l.terms) > 0 {
		since = max(since, l.terms[len(l.terms)-1].Since)
	}
	r.log.propose(Topic{Kind: wire.ShowHead}, wire.Claim{Head: l.head, Since: since})
}

// weighReturned weighs the heads that such copies have shown.
func (r *Replica) weighReturned() {
	e := &r.env
	for _, aside := range e.rec.Aside {
		if aside.Head == (cluster.Head{}) || !e.rec.Counts(aside.Head) || !e.rec.Current(e.Self) {
			continue
		}
		receipt := wire.Receipt{Head: aside.Head, Since: aside.Since}
		if r.local.forgot(aside) {
			receipt.Head = cluster.Head{Epoch: aside.Shown, Seq: math.MaxUint64} // no copy has reached it
		}
		r.clients.weighReceipt(receipt)
	}
}

// forgot reports whether the term that followed a returned copy's may have left the list before that copy's head could
// be weighed. Nothing then shows that no write is lacking. A term that began after it was shown has weighed it first.
func (l *local) forgot(aside cluster.Aside) bool {
	// A unit's first term inherits nothing. An earlier release dropped terms from a list of RecentTerms.
	shortened := len(l.terms) >= cluster.RecentTerms && l.terms[0].Inherited != cluster.Head{}
	return shortened && l.terms[0].Since > aside.Since && l.terms[len(l.terms)-1].Since < aside.Shown
}
