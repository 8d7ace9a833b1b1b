package replica

import (
	"cmp"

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
