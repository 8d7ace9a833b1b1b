package placement

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
)

// found is one copy on a server's disk.
type found struct {
	server cluster.NodeID
	wire.Holding
	// leftOut is set if an earlier restore did not see this disk.
	leftOut bool
	// afterEarlyRestore is set if the disk last ran under a restore that kept no restore history.
	afterEarlyRestore bool
	// early and parted are as in the disk's past.
	early, parted bool
	// outOfTouch is set if the disk was reverted or its server was down, so that it may not have heard that it is stale.
	outOfTouch bool
}

// current reports whether the copy last heard that it had every write, or cannot say.
func (c found) current() bool { return c.Standing == nil || c.Standing.Current }

// inTouch reports whether the copy is current, and would have heard if it were not.
func (c found) inTouch() bool { return c.current() && !c.outOfTouch }

// heard returns the last epoch of its unit that the copy is known to have had.
func (c found) heard() cluster.Epoch {
	if c.Standing == nil {
		return c.Head.Epoch
	}
	return max(c.Head.Epoch, c.Standing.Epoch)
}

// accepted returns the last accepted loss that the copy knows of.
func (c found) accepted() cluster.Epoch {
	if c.Standing == nil {
		return c.Loss
	}
	return max(c.Loss, c.Standing.Accepted)
}

// mayHavePassedOver reports whether the copy went on without some of another's writes, under a record of which no catalog tells.
// That may have been an accepted loss, even if the term is Unbroken: a stale copy's process can outlast its partner.
func (c found) mayHavePassedOver(other found) bool {
	if c.Standing != nil || c.Head.Epoch <= other.heard() {
		return false
	}
	termsUnknown := c.Since == 0 || other.Since == 0 || len(c.Terms) >= cluster.RecentTerms
	later := c.Terms.After(other.Since)
	return termsUnknown || len(later) > 0 && other.Head.Compare(later[0].Inherited) > 0
}

// heedHead corrects the standing of a quarantined copy, and has been written since.
// An operator went back to it, so shortly before a crash that its catalog had yet to say so.
func (c *found) heedHead() {
	if s := c.Standing; s != nil && s.Quarantined && c.Kept == wire.KeptForOperator && c.Head.Epoch > s.Epoch {
		c.Standing = &wire.Standing{Epoch: c.Head.Epoch, Accepted: c.Head.Epoch, Current: true, Incomplete: s.Incomplete}
		c.LostAt = 0
	}
}

// placeUnits puts every unit on its newest copy.
func (r *restoration) placeUnits() {
	var present []*Node
	for _, n := range r.p.Nodes {
		if n.Role == cluster.Server && !n.Removed && !n.DiskLost {
			present = append(present, n)
		}
	}
	var lost []cluster.UnitID
	diverged, withQuarantined := 0, 0
	for u := range r.Units() {
		quarantinedInBackup, acceptedInBackup := slices.Clone(u.Quarantined), u.Accepted
		formerHolders := slices.Concat(u.Holders(), u.Dropped)
		copies := r.recall(u, r.copies[u.ID])
		switch rivals := r.line.fork.rivals(copies); {
		case rivals != nil:
			r.replace(u, rivals, present, true)
			diverged++
		case r.lacksWrites(u, copies):
			r.replace(u, copies, present, true)
			lost = append(lost, u.ID)
			if len(copies) > 0 { // an operator is offered the secondary's copy
				u.Primary, u.Secondary = u.Secondary, u.Primary
				r.keepDeputy(u, copies[0])
			}
		default:
			r.replace(u, copies, present, false)
			r.keepDeputy(u, copies[0])
		}
		r.keepUnplaced(u, copies, formerHolders)
		r.dateQuarantined(u)
		r.recallComparisons(u, quarantinedInBackup, acceptedInBackup)
		r.heedLosses(u, copies)
		r.showHeads(u)
		if len(u.Quarantined) > len(u.Spares()) {
			withQuarantined++
		}
	}
	if withQuarantined > 0 {
		r.note(fact.Fact{Kind: fact.QuarantinedAfterRestore, Count: withQuarantined})
	}
	if diverged > 0 {
		r.note(fact.Fact{Kind: fact.CopiesDiverged, Count: diverged})
	}
	if len(lost) > 0 {
		r.note(fact.Fact{Kind: fact.NoWholeCopy, Count: len(lost)})
		r.note(fact.Fact{Kind: fact.NoWholeCopyIn, Names: r.volumesOf(slices.Values(lost))})
	}
}

// keepUnplaced gives the copies with data that replace had no place for a record, so that nothing overwrites them.
func (r *restoration) keepUnplaced(u *Unit, copies []found, formerHolders []cluster.NodeID) {
	for _, id := range u.Sources {
		if u.HasCopy(id) { // there was no other server
			u.dropSource(id)
			u.Quarantined = append(u.Quarantined, cluster.QuarantinedCopy{Server: id, Incomplete: u.Incomplete})
		}
	}
	for _, c := range copies {
		switch {
		case c.Empty || u.Holds(c.server):
		case !u.Lost && r.hasMovedAway(c, copies[0], formerHolders):
			u.Sources = append(u.Sources, c.server)
		default:
			u.Quarantined = append(u.Quarantined, cluster.QuarantinedCopy{Server: c.server, Incomplete: u.Incomplete, Spare: c.Kept == wire.KeptAsSpare && !u.Lost})
		}
	}
}

// hasMovedAway reports whether a copy with no place is only an earlier state of the newest, which its server had yet to delete.
// As a source it stays until two current copies lack no block, and needs no operator. formerHolders are the backup's.
func (r *restoration) hasMovedAway(c, newest found, formerHolders []cluster.NodeID) bool {
	wasListed := c.Standing != nil && !c.Standing.Quarantined || c.Standing == nil && slices.Contains(formerHolders, c.server)
	oneHistory := r.line.fork.at == 0 && !r.anyOld && !c.leftOut && !c.early && !c.parted
	isOutdated := newest.Standing != nil && c.heard() < newest.Standing.Epoch
	return !r.before(9) && oneHistory && wasListed && isOutdated && c.Kept == wire.KeptForOperator
}

// recallComparisons keeps the backup's advice on the quarantined copies. The disks have none,
// so after a later acceptance any of them may be one that nobody has compared.
func (r *restoration) recallComparisons(u *Unit, inBackup []cluster.QuarantinedCopy, accepted cluster.Epoch) {
	for i := range u.Quarantined {
		quarantined := &u.Quarantined[i]
		known := slices.IndexFunc(inBackup, func(a cluster.QuarantinedCopy) bool { return a.Server == quarantined.Server })
		switch {
		case r.before(7), quarantined.Spare:
		case u.Accepted != accepted:
			quarantined.Uncompared = true
		case known >= 0:
			was := inBackup[known]
			quarantined.Uncompared, quarantined.LedUntil, quarantined.Second = was.Uncompared, was.LedUntil, was.Second
		}
	}
}

// dateQuarantined notes when each quarantined copy was last written.
func (r *restoration) dateQuarantined(u *Unit) {
	for _, c := range r.copies[u.ID] {
		if quarantined := u.QuarantinedOn(c.server); quarantined != nil {
			quarantined.Written = c.Head.Epoch
		}
	}
}

// recall brings a unit's Accepted, Floor, Incomplete, Aside and Sources up to date with
// what its holders last heard. It returns the copies that are in neither list.
func (r *restoration) recall(u *Unit, copies []found) (rest []found) {
	for _, c := range copies {
		if c.accepted() > u.Accepted { // an operator has started the unit afresh
			u.Accepted, u.Floor, u.Incomplete, u.InUse, u.LostAt = c.accepted(), cluster.Head{}, false, 0, 0
		}
	}
	wasIncomplete := u.Incomplete
	for _, c := range copies {
		if s := c.Standing; s != nil && s.Accepted == u.Accepted {
			u.Incomplete = u.Incomplete || s.Incomplete && !s.Quarantined && s.Accepted != 0 // only an acceptance makes it so
			u.InUse = max(u.InUse, c.InUse)                                                  // only an acceptance changes it
			if !s.Quarantined {
				u.LostAt = max(u.LostAt, c.LostAt)
			}
			if s.Floor.Compare(u.Floor) > 0 {
				u.Floor = s.Floor
			}
		}
	}
	declared, copies := r.recallDoubts(u, copies)
	u.Quarantined, u.Sources = declared, nil
	for i, c := range copies {
		// One that has not heard of the acceptance was passed over by it. One that
		// an earlier restore left out may have writes that the newest never had.
		rival := c.leftOut && i > 0 && c.Head != copies[0].Head
		// One that is to be refilled from the accepted copy, and is still ahead of it, has the history that was passed over.
		unfilled := !c.current() && c.Head.Epoch < u.Accepted &&
			slices.ContainsFunc(copies[i+1:], func(o found) bool { return o.current() && o.heard() >= u.Accepted })
		passedOver := !c.Empty && (c.heard() < u.Accepted || rival || unfilled || copies[0].mayHavePassedOver(c))
		switch s := c.Standing; {
		case !passedOver && c.Kept == wire.KeptAsSource && len(rest) > 0:
			u.Sources = append(u.Sources, c.server)
		case !passedOver && c.Kept != wire.KeptForOperator: // it is merely stale, and may be the best that is left
			rest = append(rest, c)
		case s != nil && (s.Quarantined || passedOver):
			u.Quarantined = append(u.Quarantined, cluster.QuarantinedCopy{Server: c.server, Incomplete: s.Incomplete, LostAt: c.lostAt()})
		case passedOver:
			u.Quarantined = append(u.Quarantined, cluster.QuarantinedCopy{Server: c.server, Incomplete: wasIncomplete})
		default:
			rest = append(rest, c)
		}
	}
	return rest
}

// lacksWrites reports whether anything shows that the newest of a unit's copies is not whole.
func (r *restoration) lacksWrites(u *Unit, copies []found) bool {
	if len(copies) == 0 {
		return true // its data may have been deleted
	}
	best, anyGone := copies[0], len(r.gone) > 0
	unfilled := best.Head == cluster.Head{} && (!best.Empty || r.emptied[u.ID.Volume()])
	stillLost := u.Lost && best.Head.Epoch < u.Epoch
	switch {
	case unfilled, stillLost, best.Head.Compare(u.Floor) < 0, r.deleted[u.ID.Volume()], r.isBehindOwnLog(u, best):
		return true
	case r.anyOld && !slices.ContainsFunc(copies, func(c found) bool { return c.inTouch() && c.heard() >= best.heard() }):
		return true
	case anyGone && !r.allPartnersFound(copies) && (best.outOfTouch || !r.wentOnWithout[u.ID]):
		return true // a server that is gone may have been its partner, and have written alone
	case anyGone && !r.stayed(copies):
		return true // or the unit may have moved there, as the last thing that these servers did
	case anyGone && slices.ContainsFunc(r.contemporaries(copies), r.awaitsGonePendingReplica):
		return true
	case r.line.fork.since(u.Born) && u.Born < r.p.Restored && r.line.fork.lost(best.Head.Epoch):
		return true // the lost end gave its ID to another unit
	case r.mayBeOfEarlyRivals(r.copies[u.ID]), r.mayBeOfNamesakes(u, copies):
		return true
	}
	// A copy that knows itself to be stale will do only if it has all that a current one has.
	saysCurrent := func(c found) bool { return c.current() && c.heard() >= best.heard() }
	return !slices.ContainsFunc(copies, saysCurrent) && !r.hasUninformedCurrent(u, copies) && !r.tookOverUnsaved(copies)
}

// stayed reports whether some copy shows that its unit has not moved to servers of which nothing is found.
//
// Before a move can end, the heads of the current copies enter the epoch of the record that it ends in (replica/learner.go).
// So a catalog either has that record, which names the target, or a later one, or it is older than its own copy's head.
// A copy with no catalog shows nothing: the file that is missing or has rotted may have been any of those.
//
// A target that lists the unit under that record and has nothing of it has not begun, unless it has deleted the copy since and
// saved no catalog. It deletes only while two other servers have the unit. With one server gone, one of those is found, and has heard more.
func (r *restoration) stayed(copies []found) bool {
	return slices.ContainsFunc(r.contemporaries(copies), func(c found) bool {
		switch {
		case !c.inTouch() || c.Standing == nil:
			return false
		case c.Doubts != nil && c.Doubts.Target != "":
			isTarget := func(o found) bool {
				unbegun := len(r.gone) == 1 && !o.outOfTouch && o.Standing != nil && o.Standing.Epoch == c.Standing.Epoch
				return r.Name(o.server) == c.Doubts.Target && (!o.Empty || o.Head != cluster.Head{} || unbegun)
			}
			return c.Standing.Epoch >= c.Head.Epoch && slices.ContainsFunc(copies, isTarget)
		}
		return c.Standing.Epoch >= c.Head.Epoch
	})
}

// allPartnersFound reports whether the copies that are found rule out that one on a server which is gone went on without them.
// Two that are current do, unless their record lists a third: that one may have dropped both, and neither have heard.
func (r *restoration) allPartnersFound(copies []found) bool {
	listsGone := func(c found) bool { return c.Doubts != nil && slices.ContainsFunc(c.Doubts.Copies, r.isGone) }
	latest := r.contemporaries(copies)
	return paired(latest) && !slices.ContainsFunc(latest, listsGone)
}

// awaitsGonePendingReplica reports whether a copy was waiting for a server that is gone. A lost end of the log may have counted that one.
func (r *restoration) awaitsGonePendingReplica(c found) bool {
	return c.Doubts != nil && slices.ContainsFunc(c.Doubts.PendingReplicas, r.isGone)
}

func (r *restoration) isGone(name string) bool { return r.named[name] == nil || r.named[name].DiskLost }

// paired reports whether two copies take themselves for current. One alone shows nothing: it is
// not told that it has been left behind, and the other servers may have stopped before they heard.
func paired(copies []found) bool {
	return len(slices.DeleteFunc(slices.Clone(copies), func(c found) bool { return !c.current() })) >= 2
}

// contemporaries leaves out the copies that have heard less than the first. Such a
// copy may have been replaced long ago, so it shows nothing of who had the unit last.
// Where no disk has a catalog, nothing says what any has heard, and only the heads count.
func (r *restoration) contemporaries(copies []found) []found {
	if !slices.ContainsFunc(r.line.pasts, func(p *past) bool { return !p.isBackup() }) {
		return copies
	}
	return slices.DeleteFunc(slices.Clone(copies), func(c found) bool { return c.heard() < copies[0].heard() })
}

// replace puts a unit on the first of the copies. present spans two racks.
func (r *restoration) replace(u *Unit, copies []found, present []*Node, lost bool) {
	// In order of preference: who has data, who had the unit, anyone.
	var choices []*Node
	for _, c := range copies {
		choices = append(choices, r.Node(c.server))
	}
	for _, id := range u.Copies() {
		if n := r.Node(id); n != nil && !n.DiskLost && !n.Removed {
			choices = append(choices, n)
		}
	}
	turn := (u.ID.Index() + int(u.ID.Volume())) % len(present)
	choices = slices.Concat(choices, present[turn:], present[:turn])
	if retained := u.Retained(); len(retained) > 0 {
		choices = append(slices.DeleteFunc(slices.Clone(choices), func(n *Node) bool { return slices.Contains(retained, n.ID) }), choices...)
	}
	primary := choices[0]
	secondary := choices[slices.IndexFunc(choices, func(n *Node) bool { return n.Rack != primary.Rack })]

	// Only copies that were found fill further places. The leader adds any more, as it does for any unit with too few.
	stale := []cluster.NodeID{secondary.ID}
	for _, c := range copies {
		wanted := 1+len(stale) < r.copiesWanted(u, copies[0])
		if wanted && r.apart(slices.Concat(stale, []cluster.NodeID{primary.ID, c.server})) && !slices.Contains(u.Retained(), c.server) {
			stale = append(stale, c.server)
		}
	}

	var head cluster.Head
	if len(copies) > 0 {
		head = copies[0].Head
	}
	moved, side := u.Moved, u.Side
	movedSince := u.Primary != 0 && slices.ContainsFunc(copies, func(c found) bool {
		return c.current() && !u.HasCopy(c.server)
	})
	*u = Unit{Unit: cluster.Unit{
		ID: u.ID, Epoch: r.p.Epoch, Size: u.Size, Shared: u.Shared, Born: u.Born,
		Accepted: u.Accepted, Incomplete: u.Incomplete, InUse: u.InUse, Quarantined: u.Quarantined, Awaited: u.Awaited, Sources: u.Sources,
		Floor: head, Lost: lost, LostAt: u.LostAt, Inherited: u.Inherited, Rollback: u.Rollback,
	}, SparedRollback: u.SparedRollback}
	u.SetCopies([]cluster.NodeID{primary.ID}, stale)
	if lost {
		u.Side = side
	}
	u.Moved = moved
	if movedSince { // no disk says when, so its cooldown starts now
		r.moved(u)
	}
}

// copiesWanted is as many as the volume asks for, or as the newest copy knew of: the unit may have had yet to lose one.
func (r *restoration) copiesWanted(u *Unit, newest found) int {
	wanted := r.volumes[u.ID.Volume()].CopyCount()
	if newest.Doubts != nil {
		wanted = max(wanted, min(len(newest.Doubts.Copies), cluster.MaxCopies))
	}
	return wanted
}

// newestFirst orders copies by head. Among equals a current one comes first, and a spare last, behind the copy that replaced it.
func newestFirst(a, b found) int {
	rank := func(c found) int {
		switch {
		case c.current():
			return 0
		case c.Kept != wire.KeptAsSpare:
			return 1
		}
		return 2
	}
	return cmp.Or(b.Head.Compare(a.Head), rank(a)-rank(b))
}
