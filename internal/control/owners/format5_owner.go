package owners

import (
	"cmp"
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/control/fact"
)

// These rules replay the entries of formats up to 5, and never change.

func (t Change) register5(q *wire.Register) (a wire.Registered, err error) {
	v, err := t.writable(q.Volume)
	if err != nil {
		return a, err
	}
	if q.Name != "" && q.Name != v.Name { // its gateway has yet to hear of the change
		return a, fmt.Errorf("volume %d is no longer called %s", v.ID, q.Name)
	}
	if q.Shared != v.Shared && !t.before(4) {
		return a, fmt.Errorf("volume %s is no longer of the kind that was opened", v.Name)
	}
	o, w := &v.Ownership, q.Writer
	switch {
	case o.bars(w.Identity):
		a.Refusal = wire.Barred
	case o.mayBar(w):
		a.Refusal = wire.Untagged
	case t.cluster.ShutsOut(v.Volume, w):
		a.Refusal = wire.ShutOut
	case q.Rival != 0 && o.Owner != nil && o.Owner.Token == q.Rival: // even if it was fenced on suspicion: its attach knows better
		a.Refusal = wire.Owned
	case t.outdated5(v, q):
		a.Refusal, a.MayReturn = wire.Outdated, q.Plain && t.mayReturn5(v, *q)
	default:
		t.EndWriters(v, true, func(old cluster.Writer) bool {
			return old.Identity == w.Identity && slices.Contains(q.Fence, old.Generation) || v.Shared && !old.Attach && !t.cluster.Runs(old)
		})
		switch {
		case v.Shared && !t.before(5):
			a = t.admitSharedWriter5(v, q)
		case (q.Plain || q.Guest) && !v.Shared:
			a = t.admitPlain5(v, q)
		default:
			a.Generation, a.Refusal = t.admitWriter5(v, q)
		}
		a.Earlier = append(a.Earlier, t.toSettle(v, q)...)
		if a.Refusal == 0 && !v.Shared {
			a.Earlier = append(a.Earlier, t.settleCovered(v, q)...)
		}
		if a.Refusal == 0 && q.Plain && q.Since == 0 && !t.before(5) {
			t.noteKept(v, q, a.Generation)
		}
	}
	a.Fence, a.Owner = o.Required, o.OwnerName()
	return a, nil
}

// outdated5 reports whether another may have written since a writer had the generation that it goes on from.
// Being listed is no excuse: a late copy of its first registration may have done that.
func (t Change) outdated5(v Volume, q *wire.Register) bool {
	o := &v.Ownership
	switch {
	case q.Plain && q.Since != 0 && q.Since <= o.Ended:
		return true
	case q.Since == 0 || v.Shared:
		return false
	case o.ownedBy(q.Writer): // it is outdated if another incarnation has written
		return q.Since < o.Owner.Generation && !t.before(5)
	case t.before(4):
		return o.find(q.Writer) < 0 && (q.Since <= o.Fence.Horizon || o.Owner != nil)
	}
	return q.Since <= o.Fence.Horizon || !o.admits(q.Writer)
}

// mayReturn5 reports whether a writer's client would be let in if it connected again. It only foretells: the return is vetted too.
//
// Unless the volume is shared, the writer must still be the owner. Another may have written otherwise, and
// the log would not know its return if the volume was released with no bar, or if that other has its tag.
func (t Change) mayReturn5(v Volume, q wire.Register) bool {
	owns := v.Ownership.ownedBy(q.Writer)
	q.Writer.Token++ // a new connection has another
	return (v.Shared || owns && v.Ownership.admits(q.Writer)) && t.vet5(t.clients.ClientTables[v.Name], v, &q).Refusal == 0
}

// admitWriter5 returns a writer's generation, or why it gets none.
func (t Change) admitWriter5(v Volume, q *wire.Register) (cluster.Generation, wire.Refusal) {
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
	if !q.Plain && !v.Shared && !t.before(5) {
		o.Offered = w.Generation
	}
	if v.Shared || q.Since != 0 && o.ownedBy(w) || t.before(4) && o.Owner != nil {
		o.Writers = append(slices.Clip(o.Writers), w)
	}
	return w.Generation, 0
}

func (t Change) own5(q wire.Own) (a wire.Owning) {
	v, err := t.writable(q.Volume)
	if err != nil {
		return wire.Owning{Gone: true}
	}
	o, w := &v.Ownership, q.Writer
	switch at := o.find(w); {
	case o.bars(w.Identity):
		a.Refusal = wire.Barred
	case o.mayBar(w):
		a.Refusal = wire.Untagged
	case t.cluster.ShutsOut(v.Volume, w):
		a.Refusal = wire.ShutOut
	case at >= 0 && o.Writers[at].Generation == w.Generation:
		o.Writers = slices.Clone(o.Writers)
		o.Writers[at] = w
	case !o.admits(w):
		a.Refusal = wire.Owned
	case v.Shared || w.Generation <= o.Fence.Horizon || w.Generation > *t.generation:
		a.Refusal = wire.Outdated
	case q.Unproven && t.contested(v, w):
		a.Refusal = wire.Contested
	default:
		o.Writers = []cluster.Writer{w}
	}
	if a.Refusal == 0 && v.Shared && q.Began != 0 {
		a.Refusal = t.beginSharing5(v, w, q.Began)
		a.Fence = o.Required
	}
	if a.Refusal == 0 && !v.Shared {
		if !o.ownedBy(w) || o.Owner.Generation != w.Generation {
			t.noteChange(v)
		}
		if !o.ownedBy(w) {
			t.decide(v, fact.Fact{Kind: fact.Owned, Other: w.Identity, Value: t.cluster.Name(w.Gateway)})
		}
		o.Owner = &w
		t.noteWriter(v, w)
		t.EditClientTable(v.Name, func(r ClientTable) ClientTable { return r.wrote5(v.ID, w, !t.before(5)) })
	}
	a.Owner = o.OwnerName()
	return a
}

func (t Change) leave5(q *wire.Leave) error {
	itself := func(w cluster.Writer) bool { return q.Token != 0 && w.Token == q.Token && w.Identity == q.Identity }
	same := func(w cluster.Writer) bool { return itself(w) && w.Incarnation == q.Incarnation }
	t.EditClientTable(q.Name, func(r ClientTable) ClientTable { return r.left5(q, same) })
	v, err := t.writable(q.Volume)
	if err != nil {
		return err
	}
	o := &v.Ownership
	final := q.Orderly || v.Shared && !t.before(5) // it ends a generation whose answer never arrived, too
	ended := t.EndWriters(v, !q.Drained, func(w cluster.Writer) bool {
		return w.Generation == q.Generation && cmp.Or(q.Identity, w.Identity) == w.Identity || final && same(w)
	})
	// An owner that was fenced on suspicion still frees the volume with its clean disconnect, unless another incarnation has gone on.
	followed := o.Owner != nil && (len(o.Writers) > 0 || q.Generation < o.Owner.Generation) && !t.before(5)
	if q.Orderly && o.Owner != nil && (len(ended) > 0 && o.ownedBy(ended[0]) || itself(*o.Owner) && !followed) {
		t.decide(v, fact.Fact{Kind: fact.Freed, Other: o.Owner.Identity})
		o.Owner = nil
	}
	return nil
}

func (t Change) release5(v Volume, c *Release) error {
	o := &v.Ownership
	var from []string
	if !t.before(5) {
		from = t.absentSharedWriters5(v)
	}
	for _, w := range o.Writers {
		from = append(from, w.Identity)
	}
	if o.Owner != nil {
		from = append(from, o.Owner.Identity)
	}
	from = distinct(from)
	if owner := o.OwnerName(); len(from) > 0 && cmp.Or(c.Owner, owner) != owner {
		return fmt.Errorf("volume %s changed hands after the release was confirmed, so nothing was done: run the command again", v.Name)
	}
	if err := c.checkShown(v); err != nil {
		return err
	}
	t.noteReleased(o)
	if c.NoBar {
		if d := t.DescribeClients(v); (d.Restricted || len(d.Listed) > 0) && !t.before(5) {
			t.log.Announce(v.ID, NewOwner) // or a restore would keep those clients out again
		}
		t.forgetUnlisted(v.Name)
		t.EditClientTable(v.Name, func(r ClientTable) ClientTable {
			followed := r.followedRuns()
			return r.Forget(func(e ClientRecord) bool {
				// This is how a guest that seems to have crashed is started again. Its old run may yet return, and shuts no other out unless a stranger writes first.
				// It is also how a tool that sends no clean disconnect is ended, which says nothing of a guest that the tool has outdated.
				// A run that has taken the place of one that is kept stays too, or that one would shut every start out.
				kept := o.Owner != nil && (e.Start != 0 || e.Guest && (e.OutdatedOn(v.ID) || followed[e.Identity]) && !t.before(5))
				return !kept && (t.lost(e) || slices.Contains(from, e.Identity))
			})
		})
	} else {
		t.releaseUnlisted(v)
	}
	if len(from) == 0 {
		return nil
	}
	o.Owner = nil
	t.FenceAll(v)
	if v.Shared && !t.before(5) {
		t.log.Announce(v.ID, WritersEnded)
	}
	if !c.NoBar {
		barred := slices.Clone(o.Barred)
		for _, identity := range from {
			barred = append(barred, cluster.Principal(identity))
		}
		o.Barred = distinct(barred)
	}
	t.decide(v, fact.Fact{Kind: fact.Released, Names: from, On: !c.NoBar})
	return nil
}

func (t Change) readmit5(v Volume, c *Readmit) error {
	o := &v.Ownership
	outdated := func(e ClientRecord) bool {
		return e.Identity == c.Identity && (e.OutdatedOn(v.ID) || v.Outdates(e) && !t.before(5))
	}
	barred := o.bars(c.Identity)
	if t.before(4) && t.entry.ReplayedBy < 4 { // there were no tags
		barred = slices.Contains(o.Barred, c.Identity)
	}
	unknown := t.UnlistedOn(v.Name)
	if cluster.IsAddress(c.Identity) { // the operator speaks for the client that has it now, but any that a restore has forgotten may move there
		if t.unlistedFor(v).mayBeOutdated(c.Identity) {
			return fmt.Errorf("since the managers were restored, an outdated client of volume %s could return at any address, so %s cannot be readmitted: "+
				"give that client a tag and readmit /TAG, or run `causeway volume release %[1]s --no-bar` once all clients have unmounted", v.Name, c.Identity)
		}
		unknown = nil
	}
	if !barred && !unknown.mayBeOutdated(c.Identity) && !slices.ContainsFunc(t.clients.ClientTables[v.Name], outdated) {
		return fmt.Errorf("%q is not barred from volume %s: `causeway volume show %[2]s` lists those that are", c.Identity, v.Name)
	}
	t.EditClientTable(v.Name, func(r ClientTable) ClientTable {
		// A run whose place a later one has taken shuts out only itself, and may only be frozen. So both stay.
		staying := slices.Clone(r).Forget(outdated)
		succeeded := func(e ClientRecord) bool {
			return e.Identity == c.Identity && e.Start != 0 && staying.succeeded(e) && !t.before(5)
		}
		followed := slices.ContainsFunc(r, succeeded)
		return r.Forget(func(e ClientRecord) bool {
			// A guest that was not shut out is not what the operator speaks for. It may be saved, and the next write must outdate it.
			kept := e.Start != 0 || e.Guest && e.current() && (!barred || followed) && !t.before(5)
			return outdated(e) && !succeeded(e) || e.Identity == c.Identity && t.lost(e) && !kept
		})
	})
	unknown.clear(c.Identity)
	o.Barred = slices.DeleteFunc(slices.Clone(o.Barred), func(barred string) bool { return barred == cluster.Principal(c.Identity) })
	t.decide(v, fact.Fact{Kind: fact.Readmitted, Other: c.Identity})
	return nil
}
