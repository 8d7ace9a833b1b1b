package replica

import (
	"cmp"

	"causeway/internal/cluster"
	"causeway/internal/storage/store"
)

// recordLoss has an op that moves the head also store that the unit is Incomplete, unless the terms say so already.
func (l *local) recordLoss(op *store.Op) {
	if !l.rec.Incomplete {
		return
	}
	terms := cmp.Or(op.Terms, &l.terms).AfterLoss(cmp.Or(l.rec.LostAt, l.rec.Accepted))
	if terms != nil {
		op.Terms = new(terms)
	}
}

// markOldLoss does that for a copy that the last release left unmarked, since it may never be written again.
func (l *local) markOldLoss() {
	at := l.loggedLoss()
	if at == 0 {
		return
	}
	terms := l.terms.AfterLoss(at)
	if terms != nil {
		_ = l.submit(&store.Op{Kind: store.SetState, Head: l.head, Terms: &terms}, then{}) // if refused, the next step tries again
	}
}

// loggedLoss returns an epoch by which the record shows this copy to have lost chunks, or zero.
// A stale copy whose terms began before the loss is of the history that was passed over, and may be whole.
func (l *local) loggedLoss() cluster.Epoch {
	if len(l.terms) == 0 || l.head == (cluster.Head{}) {
		return 0
	}
	began, lostAt := min(l.terms[0].Since, l.head.Epoch), cmp.Or(l.rec.LostAt, l.rec.Accepted)
	quarantined := l.rec.QuarantinedOn(l.Self)
	switch {
	case quarantined != nil && quarantined.Incomplete:
		return began
	case quarantined == nil && l.rec.Incomplete && (l.rec.Current(l.Self) || began >= lostAt):
		return min(lostAt, began)
	}
	return 0
}
