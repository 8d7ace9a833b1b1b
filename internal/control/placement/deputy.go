package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Why the log may make a stale copy the primary.
//
// The entry that leaves a unit one current copy may name a deputy. While the record names it, every acknowledged write is
// on the copy that this entry dropped, or in the deputy's log. So that copy may relieve the primary, once it has taken the log and
// the deputy has shut the primary out (replica/relief.go). No later entry names a deputy for it, since writes may have been missed by then.
//
// A relief and a dismissal are both a Degrade, and so a compare-and-swap. A lost end of the log (gap.go) may hold either, so:
//
//   - A relief waits until the primary has been heard, which may have dismissed the deputy and written alone.
//     An operator's word stands in for that after a power cut: see reliefWaitsForPrimary.
//   - A dismissal waits until the dropped copy has been heard, or the deputy has said that it gave no relief.
//
// model/deputy.pml checks these rules.

// MayGrant reports whether the log would grant one claim of a Degrade.
func (s *State) MayGrant(u *Unit, c *Change, claim *wire.Claim) bool {
	needsSpare := c.Cause == wire.Overdue && s.Level() < cluster.LateCopyLevel
	switch {
	case needsSpare && !u.HasDeputy():
		return u.CanSpareOne() && s.MayDrop(u, c.From, c.Partner)
	case c.Cause.Quick() && !needsSpare && !u.CanSpareOne() && !s.NamesDeputy(u, c, claim):
		return false // that is too little evidence for one disk
	case !u.HasDeputy():
		return s.MayDrop(u, c.From, c.Partner)
	case u.relievedBy(c):
		// A release waits only for the current copies to hear of its fence.
		return !u.Deputy.MayBeShort && !s.reliefWaitsForPrimary(u, c) && claim.Fence >= s.Ownership(u.ID.Volume()).Required
	case u.refillsBy(c):
		return !u.Lost && !u.Deputy.OnlyRepairs && s.Level() >= cluster.ClosedLogsLevel
	case c.From == u.Primary && u.DeputyIs(c.Partner):
		return !u.Lost && (!s.Node(u.Secondary).MayBeAhead || claim.Unrelieved >= s.GapEnd())
	}
	return false
}

// reliefWaitsForPrimary holds until the primary has been heard since a gap, or its disk has been given up.
// The risk is then that of giving up a partner (declared.go): the copy must reach every floor and receipt, and the disk is set aside.
// Entries without Change.WordSuffices also need the deputy to have restarted.
func (s *State) reliefWaitsForPrimary(u *Unit, c *Change) bool {
	deputy := s.Node(u.Deputy.Server)
	restarted := deputy != nil && deputy.Joined != u.Deputy.Joined
	return s.isUnheard(u.Primary) && (!u.Deputy.PrimaryGivenUp || !restarted && !c.WordSuffices)
}

func (u *Unit) relievedBy(c *Change) bool {
	return c.Kind == wire.Degrade && c.Partner == u.Primary && u.MayRelieve(c.From)
}

// refillsBy reports whether a change is the primary's word that the dropped copy cannot take the log.
func (u *Unit) refillsBy(c *Change) bool {
	return c.Kind == wire.Degrade && c.Cause == wire.Differs && c.From == u.Primary && u.MayRelieve(c.Partner)
}

// NamesDeputy reports whether a claim of a Degrade would leave one current copy, and name its deputy.
func (s *State) NamesDeputy(u *Unit, c *Change, claim *wire.Claim) bool {
	n, asker := s.Node(claim.Deputy), s.Node(c.From)
	if n == nil || asker == nil || s.Level() < cluster.DeputyLevel {
		return false
	}
	leavesOne := u.CurrentCount() == cluster.MinCopies || u.relievedBy(c)
	works := n.Role == cluster.Server && !n.Removed && !n.DiskLost
	return leavesOne && works && n.ID != c.Partner && n.Rack != asker.Rack
}

// degrade grants a claim: it drops a copy, dismisses a deputy, relieves a primary, or approves one disk for the time of a refill.
func (t *txn) degrade(u *Unit, c *Change, claim *wire.Claim) {
	if u.refillsBy(c) {
		t.editDeputy(u, func(d *cluster.Deputy) { d.OnlyRepairs = true })
		return
	}
	deputy := t.deputyNamedBy(u, c, claim)
	t.edit(u, func() {
		if u.relievedBy(c) {
			t.relieve(u)
		}
		u.dropFor(c.From, c.Partner, claim.Head, deputy)
	})
}

// deputyNamedBy returns the deputy for a claim that is being granted, or nil. The claim's head may have writes
// that the dropped copy will never get, so it is no floor for that one.
func (t *txn) deputyNamedBy(u *Unit, c *Change, claim *wire.Claim) *cluster.Deputy {
	if !t.NamesDeputy(u, c, claim) {
		return nil
	}
	t.epoch()
	return &cluster.Deputy{Server: claim.Deputy, Joined: t.Node(claim.Deputy).Joined, Named: t.p.Epoch, PrimaryFloor: claim.Head}
}

// dropFor has a current copy go on without its partner, which is another copy or the deputy. The new deputy may be nil.
func (u *Unit) dropFor(asker, partner cluster.NodeID, head cluster.Head, deputy *cluster.Deputy) {
	if !u.HasDeputy() {
		u.Promote(asker)
		u.Drop(partner)
	}
	if u.Deputy = deputy; deputy == nil && u.Degraded {
		u.Floor = cluster.MaxHead(u.Floor, head)
	}
}

// actionWithDeputy tells a drop on a missed ping from one that has the evidence for an approval.
func actionWithDeputy(cause wire.Cause) Action {
	if cause.Quick() {
		return ActionDrop
	}
	return ActionDegrade
}

// relieve runs inside edit. A disk that was declared lost is set aside, as a partner's is: see declared.go.
func (t *txn) relieve(u *Unit) {
	if u.Deputy.PrimaryGivenUp && u.QuarantinedOn(u.Primary) == nil {
		u.Quarantined = append(slices.Clone(u.Quarantined), cluster.QuarantinedCopy{Server: u.Primary, Incomplete: u.Incomplete,
			Declared: true, LostAt: t.presentLostAt(u, u.Primary)})
	}
	u.degradeOnto(u.Secondary)
	u.Lost, u.Lacking, u.LostBoot = false, false, 0
}

// reviewDeputy ends the term of a deputy once an edit has changed which copies its log is between.
func (u *Unit) reviewDeputy(before *Unit) {
	if u.Deputy != before.Deputy {
		return
	}
	samePair := u.Degraded && u.Primary == before.Primary && u.Secondary == before.Secondary
	if !samePair || u.Accepted != before.Accepted {
		u.Deputy = nil
	}
}

// reviewFormerDeputy tells the stale copy where its log is after a dismissal. It takes that log before a refill erases its head.
func (t *txn) reviewFormerDeputy(u, before *Unit) {
	isStillBehind := u.Degraded && u.Secondary == before.Secondary && u.Accepted == before.Accepted
	switch {
	case u.HasDeputy() || !isStillBehind || t.before(9):
		u.FormerDeputy = nil
	case before.HasDeputy():
		u.FormerDeputy = &cluster.FormerDeputy{Server: before.Deputy.Server, Named: before.Deputy.Named}
	}
}

// MoveAwaitsDeputy reports whether the unit's move may not end yet. Its target would become the only current copy (lastcopy.go).
// A deputy follows one primary, so its term would end, and writes would go to one disk.
func (s *State) MoveAwaitsDeputy(u *Unit) bool {
	return u.HasDeputy() && u.Target != 0 && u.Leaving == u.Primary && s.Node(u.Target).Rack == s.Node(u.Primary).Rack
}

// audienceOf lists the servers that are told of a unit's record. It may repeat one.
func audienceOf(u *cluster.Unit) []cluster.NodeID {
	ids := append(holdersOf(u), u.Retained()...)
	if u.HasDeputy() {
		ids = append(ids, u.Deputy.Server)
	}
	return ids
}
