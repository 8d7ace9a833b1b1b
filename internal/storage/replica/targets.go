package replica

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// After most managers restart, the log may have lost the end of a move, and so not know that its target has later writes.
// The record then names that target until it has been heard, and no copy leads meanwhile (placement/targets.go).
//
// Only a primary asks to end a move, and it keeps the learner until the epoch has moved on. So one
// that already leads as such a record arrives, and has not asked, knows that the move did not end. It goes on.

// reviewTargets runs before a newer record is adopted.
func (r *Replica) reviewTargets(next *Record) {
	e, p := &r.env, &r.primary
	isNew := func(id cluster.NodeID) bool { return !slices.Contains(e.rec.UnheardTargets, id) }
	asked := func(f *follower) bool { return f.learner != nil && f.learner.askedIn != 0 }
	switch {
	case len(next.UnheardTargets) == 0:
		e.awaitsTarget = false
	case !p.leading || next.Primary != e.Self:
		e.awaitsTarget = true
	case slices.ContainsFunc(next.UnheardTargets, isNew):
		e.awaitsTarget = slices.ContainsFunc(p.followers, asked)
	}
}

// waitsFor says what keeps a current copy from serving. A trusted secondary leaves that to its primary, which may be going on.
func (r *Replica) waitsFor() (wire.Wait, bool) {
	e := &r.env
	if e.awaitsTarget && e.rec.Current(e.Self) && (e.isPrimary() || !r.trust.trusted) {
		return wire.Wait{Unit: e.rec.ID, For: e.rec.UnheardTargets[0]}, true
	}
	return r.trust.waitsFor()
}
