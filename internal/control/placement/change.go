package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
)

// Why a server's Change is safe to grant.
//
// Each is a compare-and-swap on the unit's epoch, so of two copies that ask to
// write alone one wins, and the loser's request names an epoch that is gone.
// Only a current copy can win, so the winner holds every acknowledged write.
//
// Rejoin and FinishMove make a copy current on the primary's word. That word
// holds only while the primary acknowledges nothing without that copy. To take
// it back the primary commits Renew, and the old request then misses its epoch.
// A primary that restarts cannot know what it had asked, so the log takes
// requests only from a server's latest process. And a copy that loses its disk
// after it caught up bumps the epoch of all its units when it next joins.
//
// Every current copy has every acknowledged write, so any of them may lead, and any may be dropped while another
// stays. How many copies there are matters only to the evidence, and to the floor: two that stay may have unequal heads.

// changes applies Changes, and answers them.
func (t *txn) changes(changes []Change) {
	t.changeInGroups(changes)
	t.deferDrops(changes)
	for _, c := range changes {
		t.result.Changed = append(t.result.Changed, t.answerChange(&c))
	}
}

func (t *txn) answerChange(c *Change) (answer wire.Changed) {
	for _, claim := range c.Claims {
		switch u := t.Unit(claim.Unit); {
		case u == nil || c.Kind == wire.Waive:
		case t.isDeferred(c, &claim) && t.holdsDeferral(u, c, &claim):
			answer.Lent = append(slices.Grow(answer.Lent, len(c.Claims)-len(answer.Lent)), u.lent())
		default:
			answer.Units = append(answer.Units, u.Unit)
		}
	}
	return answer
}

// isLatestProcess reports whether a Change comes from the last process that has joined in its server's name.
func (s *State) isLatestProcess(c *Change) bool {
	n := s.Node(c.From)
	return n != nil && !n.Removed && n.Joined == c.Joined
}

// changeInGroups makes one decision for each kind and partner.
func (t *txn) changeInGroups(changes []Change) {
	type key struct {
		kind    wire.ChangeKind
		cause   wire.Cause
		partner cluster.NodeID
		effect  effect
	}
	var order []key
	groups := map[key][]*Change{}
	add := func(c Change, claims []wire.Claim, e effect) {
		k := key{c.Kind, c.Cause, c.Partner, e}
		if groups[k] == nil {
			order = append(order, k)
		}
		c.Claims = claims
		groups[k] = append(groups[k], &c)
	}
	for _, c := range changes {
		for e, claims := range t.splitByEffect(&c) {
			if effect(e) == ordinary || len(claims) > 0 {
				add(c, claims, effect(e))
			}
		}
	}
	for _, k := range order {
		t.changeGroup(groups[k], k.effect)
	}
}

// effect sorts out the claims that are no plain approval to write alone, nor the end of one. Each kind gets decisions of its own.
type effect int

const (
	ordinary effect = iota
	// onSpare is a copy that goes or comes beside two that stay current.
	onSpare
	// onDeputy is one that goes as a deputy is named, or comes while one is.
	onDeputy
	dismissal
	relief
	effects
)

func (t *txn) splitByEffect(c *Change) (claims [effects][]wire.Claim) {
	for _, claim := range c.Claims {
		if !t.isDeferred(c, &claim) && !c.Kind.EndsDeferral() {
			e := t.effectOf(c, &claim)
			claims[e] = append(claims[e], claim)
		}
	}
	return claims
}

func (t *txn) effectOf(c *Change, claim *wire.Claim) effect {
	switch u := t.Unit(claim.Unit); {
	case u == nil, u.refillsBy(c):
	case u.changesSpare(c.Kind):
		return onSpare
	case u.relievedBy(c):
		return relief
	case c.Kind == wire.Degrade && u.HasDeputy():
		return dismissal
	case c.Kind == wire.Degrade && t.NamesDeputy(u, c, claim), c.Kind == wire.Rejoin && u.HasDeputy():
		return onDeputy
	}
	return ordinary
}

func (u *Unit) changesSpare(kind wire.ChangeKind) bool {
	switch kind {
	case wire.Degrade:
		return u.CanSpareOne()
	case wire.Rejoin:
		return !u.Degraded && !u.AllCurrent()
	}
	return kind == wire.FinishMove && u.Cause == MoveAdd
}

func (t *txn) changeGroup(group []*Change, e effect) {
	if group[0].Kind == wire.Quarantine {
		for _, c := range group {
			t.takeStrays(c)
		}
		return
	}
	var askers []cluster.NodeID
	var evidence []string
	var blame cluster.VerdictKind
	for _, c := range group {
		if !t.isLatestProcess(c) {
			continue
		}
		before := len(t.touched)
		for _, claim := range c.Claims {
			if u := t.at(Ref{claim.Unit, claim.Epoch}); u != nil && (!u.Lost || u.relievedBy(c) || c.Kind == wire.OfferLog) {
				if c.Kind == wire.FinishMove && u.Cause == MoveEvacuate {
					blame = cluster.VerdictServer
				} else if c.Kind == wire.FinishMove && u.Cause == MoveRebuild {
					blame = cluster.VerdictDown
				} else if c.Kind == wire.FinishMove && u.Cause == MoveSlow {
					blame = cluster.VerdictSlow
				}
				t.change(c, u, claim)
			}
		}
		if len(t.touched) > before {
			askers = append(askers, c.From)
			evidence = append(evidence, c.Evidence...)
		}
	}

	c := group[0]
	if c.Kind == wire.Rejoin || c.Kind == wire.FinishMove {
		t.endAbsences()
	}
	askers = distinct(askers)
	d := Decision{Verdict: blame, Servers: t.Names(askers), Evidence: distinct(evidence)}
	d.Fact = fact.Fact{Names: t.Names(askers), Count: len(t.touched)}
	if p := t.Node(c.Partner); p != nil {
		d.Fact.Other, d.Servers = p.Name, append(d.Servers, p.Name)
		if p.Down && c.Kind == wire.Degrade {
			d.Verdict = cluster.VerdictDown
		} else if p.Slow && c.Kind == wire.Degrade {
			d.Verdict = cluster.VerdictSlow
		} else if p.Held && c.Kind == wire.Degrade {
			d.Verdict = cluster.VerdictAmbiguous
		}
	}
	switch spare := e == onSpare; {
	case e == relief:
		d.Action, d.Fact.Kind = actionWithDeputy(c.Cause), fact.Relieved
	case e == dismissal:
		d.Action, d.Fact.Kind = ActionDegrade, fact.DeputyDismissed
	case e == onDeputy && c.Kind == wire.Degrade:
		d.Action, d.Fact.Kind = actionWithDeputy(c.Cause), fact.DeputyNamed
		d.Fact.On = c.Cause == wire.Stalled || c.Cause == wire.Slow
	case e == onDeputy:
		d.Action, d.Fact.Kind = ActionRejoin, fact.DeputyEnded
	case spare && c.Kind == wire.Degrade:
		d.Action, d.Fact.Kind, d.Fact.On = ActionDrop, fact.Dropped, c.Cause == wire.Differs
	case spare && c.Kind == wire.FinishMove:
		d.Action, d.Fact.Kind = ActionFinishMove, fact.CopyAdded
	case spare:
		d.Action, d.Fact.Kind = ActionRejoin, fact.SpareRejoined
	case c.Kind == wire.Lead:
		d.Action, d.Fact.Kind = ActionSwap, fact.Leads
	case c.Kind == wire.Degrade:
		d.Action, d.Fact.Kind = ActionDegrade, fact.AloneSinceUnreachable
		switch c.Cause {
		case wire.Stalled:
			d.Fact.Kind = fact.AloneSinceStalled
		case wire.Slow:
			d.Fact.Kind = fact.AloneSinceSlow
		case wire.Differs:
			d.Fact.Kind = fact.AloneSinceBehind
		case wire.NoRoom:
			d.Fact.Kind = fact.AloneSinceFull
		}
	case c.Kind == wire.Rejoin:
		d.Action, d.Fact.Kind = ActionRejoin, fact.Rejoined
	case c.Kind == wire.FinishMove:
		d.Action, d.Fact.Kind = ActionFinishMove, fact.Moved
	case c.Kind == wire.ReleaseSource:
		d.Action, d.Fact.Kind = ActionReleaseSource, fact.SourceReleased
	case c.Kind == wire.ShowHead:
		d.Action, d.Fact.Kind = ActionQuarantine, fact.DiskTurnedUp
	default:
		t.close()
		return
	}
	t.decide(d)
}

func (t *txn) change(c *Change, u *Unit, claim wire.Claim) {
	raiseFloor := func() { u.Floor = cluster.MaxHead(u.Floor, claim.Head) }
	partner := c.Partner
	if t.before(6) {
		partner = partner5(c, u)
	}
	switch primary := c.From == u.Primary; {
	case u.Deferred != nil: // the claim is enact's, since any other is outdated by then
		t.edit(u, func() {})
	case c.Kind == wire.Degrade:
		named := *c
		named.Partner = partner
		if t.MayGrant(u, &named, &claim) {
			t.degrade(u, &named, &claim)
		}
	case c.Kind == wire.Lead && !primary && u.Current(c.From) && u.CopyCount() > cluster.MinCopies:
		t.edit(u, func() { u.Promote(c.From) })
	case c.Kind == wire.Rejoin && primary && slices.Contains(u.StaleCopies(), partner):
		t.editDropping(u, func() {
			u.Rejoin(partner)
			t.freeSpares(u, claim.Lacks)
			raiseFloor()
		})
		t.p.Totals.BytesResynced += max(0, claim.Bytes)
	case c.Kind == wire.FinishMove && primary && u.Target != 0 && (t.before(9) || !t.MoveAwaitsDeputy(u)):
		cause := u.Cause
		t.editDropping(u, func() {
			t.replaceLeaving(u, claim.Lacks)
			raiseFloor()
			t.endMove(u)
		}).Finished = cause
		t.p.Totals.BytesMoved += max(0, claim.Bytes)
		t.p.Totals.Moves++
	case c.Kind == wire.Advance && primary && !u.Lacking: // only in old logs
		raiseFloor()
	case c.Kind == wire.ReleaseSource && primary && !u.Degraded && slices.Contains(u.Sources, c.Partner):
		t.editDropping(u, func() { u.dropSource(c.Partner) })
	case c.Kind == wire.ShowHead && u.QuarantinedOn(c.From) != nil && u.QuarantinedOn(c.From).Declared && !t.before(5):
		t.edit(u, func() { t.noteReturned(u, c.From, claim) })
	case c.Kind == wire.OfferLog:
		t.offerLog(u, c, claim.Since)
	case c.Kind == wire.Renew && primary:
		t.edit(u, func() {
			// A current secondary may not have reached the primary's head, and
			// would then take itself for an old disk.
			if !u.Degraded {
				return
			}
			raiseFloor()
			lacking := c.Cause == wire.Differs
			if over := t.Node(u.Primary).Over; lacking && !u.Lacking && len(over) > 0 {
				u.LostBoot = over[len(over)-1]
			}
			u.Lacking = lacking
		})
	}
}

// MayDrop reports whether the log would drop a copy at another's request. A copy may name itself while there is a spare.
//
// A server that is Unheard may have dropped all the others in a lost end of the log (gap.go), and written alone. They would
// show nothing of that if they were off by then, so no number of them goes on without it (journal/design/three-copies-after-a-power-cut.md).
// Nor is another dropped in its place: that would serve nobody, and leave one copy if the unheard one is then given up.
func (s *State) MayDrop(u *Unit, asker, dropped cluster.NodeID) bool {
	if !u.Current(asker) || !u.Current(dropped) {
		return false
	}
	if s.isUnheard(dropped) || slices.ContainsFunc(u.OtherCurrent(asker), s.isUnheard) {
		return false
	}
	return u.CanSpareOne() || dropped != asker
}

// degradeOnto makes one of the copies the primary and the only current
// one. A move goes on: Leaving names a server, not a role.
func (u *Unit) degradeOnto(id cluster.NodeID) { u.SetCopies([]cluster.NodeID{id}, u.OtherCopies(id)) }

// endMove forgets a unit's move and starts its cooldown. It runs inside edit.
func (t *txn) endMove(u *Unit) {
	u.Target, u.Leaving, u.Paused, u.Cause = 0, 0, false, ""
	t.moved(u)
}

func (t *txn) moved(u *Unit) { u.Moved, t.p.Clock.LastMoved = t.p.Epoch, t.p.Epoch }
