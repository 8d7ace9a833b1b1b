package placement

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Why a drop may be granted now, and take effect later or never.
//
// A deferred drop is granted by the rules of any other, but the unit's record stays as it is. Only the asker, the drop's holder, is
// given the record that follows. The holder may use that at any time, with no manager. So idle units cost a lost server no delta,
// no write and no rejoin, and yet need the log no more.
//
//   - The log cannot tell whether the holder has used the drop. So it enacts the drop before anything else is decided about the
//     unit, and the old record no longer Stands. To every node that is a drop of which it has heard late, and such news may always be late.
//   - Only the holder's own process can waive the drop, and does so only if it has not used it, and never will. No other node has
//     then seen the later record. A new process has forgotten what the last one used, so its Join enacts all of them.
//   - A lost end of the log (gap.go) may hold a waiver, and later writes by the dropped copy alone. So after a gap the holder must
//     confirm that it has waived nothing. Otherwise the unit waits until the dropped server has been heard: see cluster.UnconfirmedDrop.
//
// No clock takes part. journal/design/deferred-drops.md has the choices.

// Deferral is a deferred drop, or a deferred dismissal of a deputy. A value is never changed.
type Deferral struct {
	Granted         cluster.Epoch
	Holder, Partner cluster.NodeID
	Cause           wire.Cause
	// Head is the claim's, and Deputy is the one that the drop names.
	Head   cluster.Head
	Deputy *cluster.Deputy `cbor:",omitempty" json:",omitempty"`
	// Confirmed is set only within the entry that enacts the drop at its holder's word.
	Confirmed bool `cbor:"-" json:"-"`
}

// EachDeferred yields the units that have a deferred drop, in no order.
func (s *State) EachDeferred() iter.Seq[*Unit] { return maps.Values(s.index.deferred) }

// MayBeOnOneCopy reports whether a deferred drop leaves the unit one of the two current copies that its record counts.
func (u *Unit) MayBeOnOneCopy() bool {
	return u.Deferred != nil && u.CurrentCount() == cluster.MinCopies
}

// lastEpoch is the latest in which any server may have led the unit.
func (u *Unit) lastEpoch() cluster.Epoch {
	if u.Deferred != nil {
		return u.Deferred.Granted
	}
	return u.Epoch
}

// HasSettled reports whether an Enact or a Waive has nothing left to do for a claim. That then holds in every later state.
func (s *State) HasSettled(c wire.Claim) bool {
	u := s.Unit(c.Unit)
	return c.Epoch <= s.p.Epoch && (u == nil || !u.defers(c.Epoch) && !u.awaitsConfirmation(c.Epoch))
}

func (u *Unit) defers(granted cluster.Epoch) bool {
	return u.Deferred != nil && u.Deferred.Granted == granted
}

func (u *Unit) awaitsConfirmation(granted cluster.Epoch) bool {
	return u.Unconfirmed != nil && u.Unconfirmed.Granted == granted
}

// setDeferral is not an edit: the record keeps its epoch, and nobody is told.
func (s *State) setDeferral(u *Unit, d *Deferral) {
	s.index.countDeferral(u, -1)
	u.Deferred = d
	s.index.countDeferral(u, 1)
}

func (x *index) countDeferral(u *Unit, by int) {
	if u.Deferred != nil {
		x.deferred.count(u, by)
	}
	if id := u.deferredDeputy(); id != 0 {
		x.servers[id].deferredFor.count(u, by)
	}
}

// deferredDeputy returns the server that the unit's deferred drop names, or zero.
func (u *Unit) deferredDeputy() cluster.NodeID {
	if u.Deferred == nil || u.Deferred.Deputy == nil {
		return 0
	}
	return u.Deferred.Deputy.Server
}

// forgetDeferrals begins a restore. Each may have been used or waived since, and the servers' disks tell which.
func (s *State) forgetDeferrals() {
	for _, u := range s.index.deferred {
		s.setDeferral(u, nil)
	}
}

// isDeferred reports whether a claim asks for no change of its unit's record.
func (t *txn) isDeferred(c *Change, claim *wire.Claim) bool {
	return claim.Defer && c.Kind == wire.Degrade && !t.before(byte(cluster.DeferLevel))
}

// deferDrops grants the deferred claims of some Changes, all in one epoch. It makes no decision: that comes with the enactment.
func (t *txn) deferDrops(changes []Change) {
	for _, c := range changes {
		for _, claim := range c.Claims {
			u := t.at(Ref{claim.Unit, claim.Epoch})
			if u == nil || !t.isDeferred(&c, &claim) || !t.mayDefer(u, &c, &claim) {
				continue
			}
			t.epoch().canWait = true
			deputy := t.deputyNamedBy(u, &c, &claim)
			if deputy != nil {
				deputy.WasDeferred = true
			}
			t.setDeferral(u, &Deferral{Granted: t.p.Epoch, Holder: c.From, Partner: c.Partner, Cause: c.Cause, Head: claim.Head, Deputy: deputy})
		}
	}
	t.close()
}

// mayDefer takes only drops and dismissals. A relief has shut the primary out already.
func (s *State) mayDefer(u *Unit, c *Change, claim *wire.Claim) bool {
	isDropOrDismissal := u.Current(c.From) && !u.refillsBy(c)
	return isDropOrDismissal && u.Deferred == nil && s.isLatestProcess(c) && s.MayGrant(u, c, claim)
}

// holdsDeferral reports whether the unit's deferred drop is the one that a claim asks for.
func (s *State) holdsDeferral(u *Unit, c *Change, claim *wire.Claim) bool {
	d := u.Deferred
	return d != nil && u.Epoch == claim.Epoch && d.Holder == c.From && d.Partner == c.Partner && s.isLatestProcess(c)
}

// lent returns the record that follows the unit's deferred drop.
func (u *Unit) lent() cluster.Unit {
	next, d := *u, u.Deferred
	next.dropFor(d.Holder, d.Partner, d.Head, d.Deputy)
	next.reviewDeputy(u)
	next.Epoch, next.Lent = d.Granted, true
	return next.Unit
}

// applyDeferral runs first in every edit.
func (t *txn) applyDeferral(u *Unit) {
	d := u.Deferred
	if d == nil {
		return
	}
	before := *u
	u.dropFor(d.Holder, d.Partner, d.Head, d.Deputy)
	u.Deferred = nil
	t.review(u, &before)
	dropped := u.StaleCopies()[0]
	if !d.Confirmed && d.Granted < t.GapEnd() && t.Node(dropped).MayBeAhead {
		u.Unconfirmed = &cluster.UnconfirmedDrop{Granted: d.Granted, Dropped: dropped}
	}
}

// reviewUnconfirmed runs last in every edit. The doubt ends once the dropped server has been heard, or an operator has chosen a copy.
func (t *txn) reviewUnconfirmed(u, before *Unit) {
	if u.Unconfirmed != nil && (!t.Node(u.Unconfirmed.Dropped).MayBeAhead || u.Accepted != before.Accepted) {
		u.Unconfirmed = nil
	}
}

// enactConcerned comes before a command, so that no rule judges a record which may be outdated. An edit that judges no copy,
// such as a rollback's, needs no case here.
func (t *txn) enactConcerned() {
	if t.before(byte(cluster.DeferLevel)) || len(t.index.deferred) == 0 && len(t.cmd.Changes) == 0 {
		return
	}
	due, c := unitSet{}, t.cmd
	addRef := func(r Ref) {
		if u := t.at(r); u != nil && u.Deferred != nil {
			due.count(u, 1)
		}
	}
	addHeldBy := func(holder cluster.NodeID) {
		fewer := t.index.server(holder).held // each of a lost rack's first entries repeats all its verdicts
		if len(t.index.deferred) < len(fewer) {
			fewer = t.index.deferred
		}
		for _, u := range fewer {
			if u.Deferred != nil && u.Deferred.Holder == holder {
				due.count(u, 1)
			}
		}
	}
	switch {
	case c.Accept != nil, c.GiveUp != nil, c.Discard != nil, c.StateSizes != nil:
		maps.Copy(due, t.index.deferred)
	case t.named[cmp.Or(c.DiskLost, c.Remove)] != nil:
		gone := t.named[cmp.Or(c.DiskLost, c.Remove)].ID
		for _, u := range t.index.deferred {
			if u.DutyOf(gone) != 0 {
				due.count(u, 1)
			}
		}
	case c.Join != nil:
		if n := t.named[c.Join.From.Name]; n != nil && n.Boot != c.Join.Boot {
			addHeldBy(n.ID)
		}
	}
	for _, r := range c.Enact {
		addRef(r)
	}
	for _, r := range c.Reactions {
		for ref := range r.refs() {
			addRef(ref)
		}
		for _, id := range r.losesServers() { // the dropped copy can take over only by way of the deputy
			addHeldBy(id)
		}
	}
	for i := range c.Changes {
		change := &c.Changes[i]
		for _, claim := range change.Claims {
			switch {
			case change.Kind.EndsDeferral():
				t.settle(change, claim, due)
			case !t.isDeferred(change, &claim):
				addRef(Ref{claim.Unit, claim.Epoch})
			}
		}
	}
	t.close()
	t.enact(due)
}

// settle takes one claim of an Enact or a Waive. It adds the unit to those that are due, unless the drop is waived.
func (t *txn) settle(c *Change, claim wire.Claim, due unitSet) {
	switch u := t.Unit(claim.Unit); {
	case u == nil || !t.isLatestProcess(c):
	case c.Kind == wire.Enact && u.awaitsConfirmation(claim.Epoch) && u.Primary == c.From:
		t.edit(u, func() { u.Unconfirmed = nil })
	case !u.defers(claim.Epoch) || u.Deferred.Holder != c.From:
	case c.Kind == wire.Waive:
		t.setDeferral(u, nil)
		due.count(u, -1)
	default:
		confirmed := *u.Deferred
		confirmed.Confirmed = true
		t.setDeferral(u, &confirmed)
		due.count(u, 1)
	}
}

// enact has the deferred drops of some units take effect, with the decisions that their claims would have had at once.
func (t *txn) enact(due unitSet) {
	type key struct {
		holder, partner cluster.NodeID
		cause           wire.Cause
	}
	var changes []Change
	places := map[key]int{}
	for _, u := range due.sorted() {
		d := u.Deferred
		k, claim := key{d.Holder, d.Partner, d.Cause}, wire.Claim{Unit: u.ID, Epoch: u.Epoch, Deputy: u.deferredDeputy()}
		if _, listed := places[k]; !listed {
			places[k] = len(changes)
			changes = append(changes, Change{From: d.Holder,
				Change: wire.Change{Joined: t.Node(d.Holder).Joined, Kind: wire.Degrade, Cause: d.Cause, Partner: d.Partner}})
		}
		changes[places[k]].Claims = append(changes[places[k]].Claims, claim)
	}
	t.changeInGroups(changes)
}

// refs yields the units that a reaction names.
func (r *Reaction) refs() iter.Seq[Ref] {
	refs := slices.Concat(r.Pause, r.Resume, r.Cancel)
	for _, c := range slices.Concat(r.Swap, r.Remove) {
		refs = append(refs, c.Ref)
	}
	for _, m := range r.Start {
		refs = append(refs, m.Ref)
	}
	return slices.Values(refs)
}

// losesServers lists those that a reaction finds down, or with a failed disk.
func (r *Reaction) losesServers() (lost []cluster.NodeID) {
	if r.Settle != nil && r.Settle.Kind == cluster.VerdictDown {
		lost = slices.Clone(r.Settle.Servers)
	}
	if r.DiskFailed != 0 {
		lost = append(lost, r.DiskFailed)
	}
	return lost
}
