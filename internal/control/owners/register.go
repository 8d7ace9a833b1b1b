package owners

import (
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
)

// Register gives a connection a generation, or says why it may not write.
func (t Change) Register(q *wire.Register) (a wire.Registered, err error) {
	if t.before(6) {
		return t.register5(q)
	}
	v, err := t.writable(q.Volume)
	if err != nil {
		return a, err
	}
	if q.Name != "" && q.Name != v.Name { // its gateway has yet to hear of the change
		return a, fmt.Errorf("volume %d is no longer called %s", v.ID, q.Name)
	}
	if q.Shared != v.Shared {
		return a, fmt.Errorf("volume %s is no longer of the kind that was opened", v.Name)
	}
	o, w := &v.Ownership, q.Writer
	switch {
	case q.Lists != 0 && t.before(7):
	case q.Lists != 0:
		a.Moves, a.MovedFrom = t.listedElsewhere(v, q), t.movedReader(v, q)
		a.Refusal, a.Listed = t.list(v, q), true
		a.Neighbours = t.neighbours(v, &q.File)
	case o.bars(w.Identity):
		a.Refusal = wire.Barred
	case o.mayBar(w):
		a.Refusal = wire.Untagged
	case t.cluster.ShutsOut(v.Volume, w):
		a.Refusal = wire.ShutOut
	case q.Rival != 0 && o.Owner != nil && o.Owner.Token == q.Rival: // even if it was fenced on suspicion: its attach knows better
		a.Refusal = wire.Owned
	case v.outdated(q):
		a.Refusal, a.MayReturn = wire.Outdated, q.Plain && t.mayReturn(v, *q)
	case q.Since != 0 && t.sessionEnded(v, w):
		a.Refusal = wire.Replaced
	default:
		t.EndWriters(v, true, func(old cluster.Writer) bool {
			silent := slices.Contains(q.Fence, old.Generation) && t.clientOf(v, q).has(old)
			return silent || v.Shared && !old.Attach && !t.cluster.Runs(old)
		})
		switch {
		case v.Shared:
			a = t.admitSharedWriter(v, q)
		case q.Plain || q.Boot != 0:
			a = t.admitClient(v, q)
		default:
			a.Generation, a.Refusal = t.admitWriter(v, q)
		}
		a.Earlier = slices.Concat(a.Earlier, t.toSettle(v, q), t.earlierSessions(v, q))
	}
	if refusedReturn := a.Refusal != 0 && q.Since == 0 && q.Lists != wire.ListProcesses; refusedReturn || q.Lists == wire.ListTag {
		t.noteRunning(v.Name, func(e ClientRecord) bool { return e.Identity == w.Identity && e.ended() })
	}
	a.Fence, a.Owner = o.Required, o.OwnerName()
	a.Resumes = w.Session != 0 && a.Generation != 0 && o.Owner != nil && o.Owner.Identity == w.Identity && o.Owner.Session == w.Session
	if !q.Plain && o.Owner != nil && o.Owner.Identity == w.Identity {
		a.OwnerToken, a.OwnerProcess = o.Owner.Token, t.processWith(v, o.Owner.Token)
	}
	return a, nil
}

// outdated reports whether another may have written since a writer had the generation that it goes on from.
// Being listed is no excuse: a late copy of its first registration may have done that.
func (v Volume) outdated(q *wire.Register) bool {
	o := &v.Ownership
	switch {
	case q.Plain && q.Since != 0 && q.Since <= o.Ended:
		return true
	case q.Since == 0 || v.Shared:
		return false
	case o.ownedBy(q.Writer): // it is outdated if another incarnation has written
		return q.Since < o.Owner.Generation
	case o.lastFreedBy(q.Writer):
		return q.Since < o.Freed.Generation
	}
	return q.Since <= o.Fence.Horizon || !o.admits(q.Writer)
}

// mayReturn reports whether a writer's client would be let in if it connected again. It only foretells: the return is vetted too.
//
// Unless the volume is shared, the writer must still be the owner. Another may have written otherwise, and
// the log would not know its return if the volume was released with no bar, or if that other has its tag.
func (t Change) mayReturn(v Volume, q wire.Register) bool {
	owns := v.Ownership.ownedBy(q.Writer)
	q.Writer.Token++ // a new connection has another
	return (v.Shared || owns && v.Ownership.admits(q.Writer)) && t.vet(t.clients.ClientTables[v.Name], v, &q).Refusal == 0
}

// admitWriter returns a writer's generation, or why it gets none.
func (t Change) admitWriter(v Volume, q *wire.Register) (cluster.Generation, wire.Refusal) {
	o, w := &v.Ownership, q.Writer
	switch at := o.find(w); {
	case at >= 0:
		return o.Writers[at].Generation, 0
	case !o.admits(w) && w.Untagged && o.Owner.Identity == w.Identity:
		return 0, wire.Untagged
	case !o.admits(w):
		return 0, wire.Owned
	case len(o.Writers) >= writers.MaxShared:
		return 0, wire.Crowded
	case v.Shared && o.Fence.Horizon == 0:
		t.RaiseFence(v, false) // so that its units may forget the writers of an earlier release
	}
	w.Generation = t.nextGeneration()
	if !q.Plain && !v.Shared {
		o.Offered = w.Generation
	}
	if v.Shared || q.Since != 0 && o.ownedBy(w) {
		o.Writers = append(slices.Clip(o.Writers), w)
	}
	return w.Generation, 0
}
