package placement

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
)

// found5 is one copy on a server's disk.
type found5 struct {
	server cluster.NodeID
	wire.Holding
	// leftOut is set if an earlier restore did not see this disk.
	leftOut bool
	// rival is set if the disk ran under a restore of which the last one knew nothing.
	rival bool
	// restored is the restore that the disk last ran under, if its catalog says.
	restored cluster.Epoch
	// outOfTouch is set if the disk was reverted or its server was down, so that it may not have heard that it is stale.
	outOfTouch bool
}

// current reports whether the copy last heard that it had every write, or cannot say.
func (c found5) current() bool { return c.Standing == nil || c.Standing.Current }

// hasData reports whether the copy has chunks, or is a rival's that a client has emptied. Its zeros are then what that side wrote.
func (c found5) hasData() bool { return !c.Empty || c.rival && c.Written != 0 }

// inTouch reports whether the copy is current, and would have heard if it were not.
func (c found5) inTouch() bool { return c.current() && !c.outOfTouch }

// heard returns the last epoch of its unit that the copy is known to have had.
func (c found5) heard() cluster.Epoch {
	if c.Standing == nil {
		return c.Head.Epoch
	}
	return max(c.Head.Epoch, c.Standing.Epoch)
}

// heedHead corrects the standing of a quarantined copy, and has been written since.
// An operator went back to it, so shortly before a crash that its catalog had yet to say so.
func (c *found5) heedHead() {
	if s := c.Standing; s != nil && s.Quarantined && c.Kept == wire.KeptForOperator && c.Head.Epoch > s.Epoch {
		c.Standing = &wire.Standing{Epoch: c.Head.Epoch, Accepted: c.Head.Epoch, Current: true, Incomplete: s.Incomplete}
	}
}

// placeUnits puts every unit on its newest copy.
func (r *restoration5) placeUnits() {
	var present []*Node
	for _, n := range r.p.Nodes {
		if n.Role == cluster.Server && !n.Removed && !n.DiskLost {
			present = append(present, n)
		}
	}
	var lost, unconfirmed []cluster.UnitID
	diverged, withQuarantined := 0, 0
	partings := r.chooseSides()
	for u := range r.Units() {
		opposed, copies := partings[u.ID.Volume()].opposedCopies(r.copies[u.ID])
		if r.catalog != nil {
			copies = r.recall(u, copies)
		}
		u.Quarantined = append(u.Quarantined, opposed...)
		rivals := r.backup.rivals5(copies)
		switch {
		case rivals != nil:
			r.replace(u, rivals, present, true)
			diverged++
		case r.lacksWrites(u, copies) || r.hasRivalData(u):
			r.replace(u, copies, present, true)
			lost = append(lost, u.ID)
			if r.catalog != nil && len(copies) > 0 { // an operator is offered the secondary's copy
				u.Primary, u.Secondary = u.Secondary, u.Primary
			}
		default:
			r.replace(u, copies, present, false)
			if r.catalog != nil && r.anyGone && len(copies) == 1 { // only in entries before format 5
				unconfirmed = append(unconfirmed, u.ID)
			}
		}
		if !r.before(5) {
			keepUnplaced5(u, copies)
			r.dateQuarantined(u)
			if len(u.Quarantined) > len(u.Spares()) {
				withQuarantined++
			}
		}
	}
	r.offerSides(partings)
	if withQuarantined > 0 {
		r.note(fact.Fact{Kind: fact.QuarantinedAfterRestore, Count: withQuarantined})
	}
	if diverged > 0 {
		r.note(fact.Fact{Kind: fact.CopiesDiverged, Count: diverged})
	}
	if len(lost) > 0 {
		r.note(fact.Fact{Kind: fact.NoWholeCopy, Count: len(lost)})
	}
	if len(lost) > 0 && r.catalog != nil {
		r.note(fact.Fact{Kind: fact.NoWholeCopyIn, Names: r.volumesOf(slices.Values(lost))})
	}
	if len(unconfirmed) > 0 {
		r.note(fact.Fact{Kind: fact.OneCopyFound, Count: len(unconfirmed), Names: r.volumesOf(slices.Values(unconfirmed))})
	}
}

// keepUnplaced5 gives the copies with data that replace had no place for a record, so that nothing overwrites them.
func keepUnplaced5(u *Unit, copies []found5) {
	for _, id := range u.Sources {
		if id == u.Primary || id == u.Secondary { // there was no other server
			u.dropSource(id)
			u.Quarantined = append(u.Quarantined, cluster.QuarantinedCopy{Server: id, Incomplete: u.Incomplete})
		}
	}
	for _, c := range copies {
		if c.hasData() && !u.Holds(c.server) {
			u.Quarantined = append(u.Quarantined, cluster.QuarantinedCopy{Server: c.server, Incomplete: u.Incomplete, Spare: c.Kept == wire.KeptAsSpare && !u.Lost})
		}
	}
}

// dateQuarantined notes when each quarantined copy was last written.
func (r *restoration5) dateQuarantined(u *Unit) {
	for _, c := range r.copies[u.ID] {
		if quarantined := u.QuarantinedOn(c.server); quarantined != nil {
			quarantined.Written = c.Head.Epoch
		}
	}
}

// recall brings a unit's Accepted, Floor, Incomplete, Aside and Sources up to date with
// what its holders last heard. It returns the copies that are in neither list.
func (r *restoration5) recall(u *Unit, copies []found5) (rest []found5) {
	for _, c := range copies {
		if s := c.Standing; s != nil && s.Accepted > u.Accepted { // an operator has started the unit afresh
			u.Accepted, u.Floor, u.Incomplete, u.InUse = s.Accepted, cluster.Head{}, false, 0
		}
	}
	wasIncomplete := u.Incomplete
	for _, c := range copies {
		if s := c.Standing; s != nil && s.Accepted == u.Accepted {
			u.Incomplete = u.Incomplete || s.Incomplete && !s.Quarantined
			u.InUse = max(u.InUse, c.InUse) // only an acceptance changes it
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
		rival := c.leftOut && i > 0 && (c.Head != copies[0].Head || r.before(5))
		// One that is to be refilled from the accepted copy, and is still ahead of it, has the history that was passed over.
		unfilled := !r.before(5) && !c.current() && c.Head.Epoch < u.Accepted &&
			slices.ContainsFunc(copies[i+1:], func(o found5) bool { return o.current() && o.heard() >= u.Accepted })
		passedOver := c.hasData() && (c.heard() < u.Accepted || rival || unfilled)
		switch s := c.Standing; {
		case !passedOver && c.Kept == wire.KeptAsSource && len(rest) > 0:
			u.Sources = append(u.Sources, c.server)
		case !passedOver && c.Kept != wire.KeptForOperator: // it is merely stale, and may be the best that is left
			rest = append(rest, c)
		case s != nil && (s.Quarantined || passedOver):
			u.Quarantined = append(u.Quarantined, cluster.QuarantinedCopy{Server: c.server, Incomplete: s.Incomplete})
		case passedOver:
			u.Quarantined = append(u.Quarantined, cluster.QuarantinedCopy{Server: c.server, Incomplete: wasIncomplete})
		default:
			rest = append(rest, c)
		}
	}
	return rest
}

// lacksWrites reports whether anything shows that the newest of a unit's copies is not whole.
func (r *restoration5) lacksWrites(u *Unit, copies []found5) bool {
	var best found5
	if len(copies) > 0 {
		best = copies[0]
	}
	halfFilled := len(copies) > 0 && best.Head == cluster.Head{} && !best.Empty
	behind := best.Head.Compare(u.Floor) < 0
	if halfFilled || u.Lost && best.Head.Epoch < u.Epoch {
		return true
	}
	// Of the servers that the backup has as current, those that are here, and whether one is gone.
	var here []cluster.NodeID
	vanished := false
	for _, id := range []cluster.NodeID{u.Primary, u.Secondary} {
		if n := r.Node(id); n != nil && u.Current(id) && n.DiskLost {
			vanished = true
		} else if n != nil && u.Current(id) && !n.Removed {
			here = append(here, id)
		}
	}
	switch {
	case r.catalog == nil:
		return len(copies) == 0 && vanished && len(here) == 0 || behind && (len(copies) > 0 || vanished)
	case behind || r.deleted[u.ID.Volume()]:
		return true
	case r.anyOld && !slices.ContainsFunc(copies, func(c found5) bool { return c.inTouch() && c.heard() >= best.heard() }):
		return true
	case !r.before(5) && r.anyGone && !paired5(r.contemporaries(copies)) && (best.outOfTouch || !r.wentOnWithout[u.ID]):
		return true // a server that is gone may have been its partner, and have written alone
	case !r.before(5) && r.anyGone && len(copies) > 0 && !r.stayed(copies):
		return true // or the unit may have moved there, as the last thing that these servers did
	case !r.before(5) && (len(copies) == 0 || best.Head == cluster.Head{} && r.emptied[u.ID.Volume()]):
		return true // its data may have been deleted
	case len(copies) == 0:
		// It was never written, unless it was deleted or is on servers that are gone. A disk with
		// no catalog does not list an unwritten unit, so there the backup's word stands.
		unlisted := slices.ContainsFunc(here, func(id cluster.NodeID) bool { return !r.hasCatalog[id] })
		return len(u.Quarantined) > 0 || r.anyGone && !unlisted || r.emptied[u.ID.Volume()]
	case r.reborn(u) && !r.backup.Knows(best.Head.Epoch):
		return true
	}
	// A copy that knows itself to be stale will do only if it has all that a current one has.
	return !best.current() && !slices.ContainsFunc(copies, func(c found5) bool { return c.current() && c.heard() >= best.heard() })
}

// stayed reports whether some copy shows that its unit has not moved to servers of which nothing is found.
//
// Before a move can end, the heads of the current copies enter the epoch of the record that it ends in (replica/learner.go).
// So a catalog either has that record, which names the target, or a later one, or it is older than its own copy's head.
// A copy with no catalog shows nothing: the file that is missing or has rotted may have been any of those.
//
// A target that lists the unit under that record and has nothing of it has not begun, unless it has deleted the copy since and
// saved no catalog. It deletes only while two other servers have the unit. With one server gone, one of those is found, and has heard more.
func (r *restoration5) stayed(copies []found5) bool {
	return slices.ContainsFunc(r.contemporaries(copies), func(c found5) bool {
		switch {
		case !c.inTouch() || c.Standing == nil:
			return false
		case c.Doubts != nil && c.Doubts.Target != "":
			isTarget := func(o found5) bool {
				unbegun := len(r.gone) == 1 && !o.outOfTouch && o.Standing != nil && o.Standing.Epoch == c.Standing.Epoch
				return r.Name(o.server) == c.Doubts.Target && (!o.Empty || o.Head != cluster.Head{} || unbegun)
			}
			return c.Standing.Epoch >= c.Head.Epoch && slices.ContainsFunc(copies, isTarget)
		}
		return c.Standing.Epoch >= c.Head.Epoch
	})
}

// paired5 reports whether two copies take themselves for current. One alone shows nothing: it is
// not told that it has been left behind, and the other servers may have stopped before they heard.
func paired5(copies []found5) bool {
	return len(slices.DeleteFunc(slices.Clone(copies), func(c found5) bool { return !c.current() })) >= 2
}

// contemporaries leaves out the copies that have heard less than the first. Such a
// copy may have been replaced long ago, so it shows nothing of who had the unit last.
// Where no disk has a catalog, nothing says what any has heard, and only the heads count.
func (r *restoration5) contemporaries(copies []found5) []found5 {
	if r.before(5) || r.catalog.Epoch == 0 {
		return copies
	}
	return slices.DeleteFunc(slices.Clone(copies), func(c found5) bool { return c.heard() < copies[0].heard() })
}

// replace puts a unit on the first of the copies. present spans two racks.
func (r *restoration5) replace(u *Unit, copies []found5, present []*Node, lost bool) {
	// In order of preference: who has data, who had the unit, anyone.
	var choices []*Node
	for _, c := range copies {
		choices = append(choices, r.Node(c.server))
	}
	for _, id := range []cluster.NodeID{u.Primary, u.Secondary} {
		if n := r.Node(id); n != nil && !n.DiskLost && !n.Removed {
			choices = append(choices, n)
		}
	}
	turn := (u.ID.Index() + int(u.ID.Volume())) % len(present)
	choices = slices.Concat(choices, present[turn:], present[:turn])
	if r.catalog == nil {
		u.Sources = nil
	}
	if retained := u.Retained(); len(retained) > 0 {
		choices = append(slices.DeleteFunc(slices.Clone(choices), func(n *Node) bool { return slices.Contains(retained, n.ID) }), choices...)
	}
	primary := choices[0]
	secondary := choices[slices.IndexFunc(choices, func(n *Node) bool { return n.Rack != primary.Rack })]

	var head cluster.Head
	if len(copies) > 0 {
		head = copies[0].Head
	}
	moved, side := u.Moved, u.Side
	movedSince := u.Primary != 0 && slices.ContainsFunc(copies, func(c found5) bool {
		return c.current() && c.server != u.Primary && c.server != u.Secondary
	})
	*u = Unit{Unit: cluster.Unit{
		ID: u.ID, Epoch: r.p.Epoch, Size: u.Size, Shared: u.Shared, Born: u.Born,
		Accepted: u.Accepted, Incomplete: u.Incomplete, InUse: u.InUse, Quarantined: u.Quarantined, Awaited: u.Awaited, Sources: u.Sources,
		Primary: primary.ID, Secondary: secondary.ID, Degraded: true, Floor: head, Lost: lost,
	}}
	if lost {
		u.Side = side
	}
	switch {
	case r.before(5):
	case movedSince: // no disk says when, so its cooldown starts now
		r.moved(u)
	default:
		u.Moved = moved
	}
}

func newestFirst5(a, b found5) int {
	stale := func(c found5) int {
		if c.current() {
			return 0
		}
		return 1
	}
	return cmp.Or(b.Head.Compare(a.Head), stale(a)-stale(b))
}

// recallDoubts marks a unit that was last known to be lost. It returns the copies that a declaration had set aside, and the others.
// Those stay as they were, so that their heads are still weighed (declared.go).
func (r *restoration5) recallDoubts(u *Unit, copies []found5) (declared []cluster.QuarantinedCopy, rest []found5) {
	if r.before(5) {
		return nil, copies
	}
	doubts, at := wire.DoubtsOf(&u.Unit, r.Name), u.Epoch
	if r.merelyRepeated(at, u.Accepted, cluster.Head{}, doubts) {
		at = r.backup.p.Forked
	}
	for _, c := range copies {
		if c.Standing != nil && c.Standing.Epoch > at {
			doubts, at = c.Doubts, c.Standing.Epoch
		}
	}
	if doubts == nil {
		doubts = &wire.Doubts{}
	}
	if doubts.Lost {
		u.Lost, u.Epoch = true, at
	}
	u.Awaited, u.Side = doubts.Awaited, doubts.Side
	if slices.ContainsFunc(copies, func(c found5) bool { return c.Head.Epoch >= at }) { // it has been served since
		u.Side = nil
	}
	r.wentOnWithout[u.ID] = !slices.ContainsFunc(r.gone, func(name string) bool {
		return !slices.ContainsFunc(doubts.Declared, func(a wire.NamedQuarantinedCopy) bool { return a.Name == name && a.Declared })
	})
	for _, c := range copies {
		name := r.Name(c.server)
		i := slices.IndexFunc(doubts.Declared, func(a wire.NamedQuarantinedCopy) bool { return a.Name == name })
		switch {
		case c.Empty && c.Head == cluster.Head{}, c.heard() > at:
			rest = append(rest, c)
		case i >= 0:
			quarantined := doubts.Declared[i].QuarantinedCopy
			quarantined.Server = c.server
			declared = append(declared, quarantined)
		case u.awaits(name, c.heard()):
			declared = append(declared, cluster.QuarantinedCopy{Server: c.server, Incomplete: u.Incomplete, Declared: true})
		default:
			rest = append(rest, c)
		}
	}
	for _, a := range doubts.Declared {
		found := slices.ContainsFunc(declared, func(kept cluster.QuarantinedCopy) bool { return r.Name(kept.Server) == a.Name })
		if a.Declared && !a.Stale && !found { // a later restore may find it
			u.await(a.Name, at)
		}
	}
	return declared, rest
}

type side5 int

const (
	lastSide5 side5 = iota + 1
	rivalSide5
)

// parting5 is what became of a volume after the sides parted. It is zero unless a client has written the volume since.
type parting5 struct {
	chosen side5
	// accounted is the highest generation until then. Only a higher one shows a write, since a resync moves a head too.
	accounted cluster.Generation
	// restored is the last restore of the chosen side.
	restored cluster.Epoch
	// several is set if the rivals are of several sides. Of those that wrote, the one with the highest epochs is then chosen.
	several bool
}

func (p parting5) wrote(c found5) bool { return c.Written > p.accounted }

func (p parting5) isChosen(c found5) bool {
	return c.side() == p.chosen && (!p.several || c.restored == p.restored)
}

func (c found5) side() side5 {
	if c.rival {
		return rivalSide5
	}
	return lastSide5
}

// offerable reports whether a copy has been filled, and its own side has not quarantined it.
func (c found5) offerable() bool {
	return c.Head != cluster.Head{} && c.Standing != nil && !c.Standing.Quarantined
}

// chooseSides returns the partings of the volumes that both sides had.
func (r *restoration5) chooseSides() map[cluster.VolumeID]parting5 {
	if r.catalog == nil || len(r.catalog.Rivals) == 0 { // as in every entry before format 5
		return nil
	}
	earlier := map[cluster.VolumeID][]wire.Described{}
	for _, d := range r.catalog.Returned {
		earlier[d.ID] = append(earlier[d.ID], d)
	}
	partings := map[cluster.VolumeID]parting5{}
	for _, d := range r.catalog.Volumes {
		shared, rivals := sharedRestores5(d.Dates.Unseen, earlier[d.ID])
		if r.volumes[d.ID] == nil || rivals == 0 {
			continue
		}
		p := parting5{accounted: d.Dates.Unseen[shared].Accounted}
		switch {
		case r.anyCopy(d.ID, func(c found5) bool { return !c.leftOut && p.wrote(c) }):
			p.chosen = lastSide5
		case !r.anyCopy(d.ID, func(c found5) bool { return c.rival && p.wrote(c) }):
			continue
		default:
			p.chosen, p.several = rivalSide5, rivals > 1
		}
		for _, u := range r.UnitsOf(d.ID) {
			for _, c := range r.copies[u.ID] {
				if c.side() == p.chosen && p.wrote(c) {
					p.restored = max(p.restored, c.restored)
				}
			}
		}
		partings[d.ID] = p
	}
	return partings
}

// sharedRestores5 compares the restores that a volume has been through with those in its other descriptions.
// It returns how many came before the first parting, and how many sides parted from these.
func sharedRestores5(ours []cluster.Unseen, others []wire.Described) (shared, rivals int) {
	shared = len(ours)
	firsts := map[cluster.Epoch]bool{}
	for _, d := range others {
		for i, theirs := range d.Dates.Unseen[:min(len(ours), len(d.Dates.Unseen))] {
			if theirs.Before != ours[i].Before {
				shared, firsts[theirs.Before] = min(shared, i), true
				break
			}
		}
	}
	return shared, len(firsts)
}

func (r *restoration5) anyCopy(id cluster.VolumeID, is func(found5) bool) bool {
	return slices.ContainsFunc(r.UnitsOf(id), func(u *Unit) bool { return slices.ContainsFunc(r.copies[u.ID], is) })
}

// opposedCopies takes out of a unit's copies those that the rival has written, if the last restore's side is chosen and has one
// to offer. The unit then takes nothing from their history, such as that it is incomplete.
func (p parting5) opposedCopies(copies []found5) (opposed []cluster.QuarantinedCopy, rest []found5) {
	if p.chosen != lastSide5 || !slices.ContainsFunc(copies, func(c found5) bool { return !c.leftOut && c.offerable() }) {
		return nil, copies
	}
	for _, c := range copies {
		if c.rival && p.wrote(c) {
			opposed = append(opposed, c.quarantined())
		} else {
			rest = append(rest, c)
		}
	}
	return opposed, rest
}

func (c found5) quarantined() cluster.QuarantinedCopy {
	return cluster.QuarantinedCopy{Server: c.server, Incomplete: c.Standing == nil || c.Standing.Incomplete}
}

// offerSides records the Side of the units that wait. An earlier restore's choice for a volume stands.
func (r *restoration5) offerSides(partings map[cluster.VolumeID]parting5) {
	for _, v := range r.p.Volumes {
		chosenBefore := slices.ContainsFunc(v.Records, func(u *Unit) bool { return u.Side != nil })
		for _, u := range v.Records {
			switch p := partings[v.ID]; {
			case !u.Lost:
			case chosenBefore:
				r.withholdRivals(u)
				r.offerReturned(u)
			case p.chosen != 0:
				u.Side = r.sideOf(r.copies[u.ID], p)
			}
			r.keepOffered(u)
		}
	}
}

// sideOf names the chosen side's best copies of a unit. It returns nil if neither side wrote the unit, and the
// chosen one never served it whole. The newest copy then fits as well as any, and may have more.
func (r *restoration5) sideOf(copies []found5, p parting5) *cluster.Side {
	own := slices.DeleteFunc(slices.Clone(copies), func(c found5) bool { return !p.isChosen(c) || !c.offerable() })
	slices.SortStableFunc(own, func(a, b found5) int { return cmp.Compare(b.Standing.Accepted, a.Standing.Accepted) })
	served := len(own) > 0 && own[0].current() && !own[0].Standing.Incomplete
	if !served && !slices.ContainsFunc(copies, p.wrote) {
		return nil
	}
	offer := &cluster.Side{Restored: p.restored}
	for _, c := range own {
		if c.Head == own[0].Head {
			offer.Servers, offer.Head = append(offer.Servers, r.Name(c.server)), c.Head
		}
	}
	return offer
}

// withholdRivals offers nothing in place of a rival's copy, of which the earlier choice may have known nothing.
func (r *restoration5) withholdRivals(u *Unit) {
	offer := cluster.Side{Servers: []string{r.Name(cmp.Or(u.NewestQuarantined(), u.Secondary))}}
	if u.Side != nil {
		offer = *u.Side
	}
	if slices.ContainsFunc(offer.Servers, r.fromRival) {
		offer.Servers = slices.DeleteFunc(slices.Clone(offer.Servers), r.fromRival)
		u.Side = &offer
	}
}

// offerReturned ranks the copies of the chosen side that the earlier choice did not see with the one that it named.
// A disk that last ran under that side's restore is of that side, so its head compares with the recorded one.
func (r *restoration5) offerReturned(u *Unit) {
	if u.Side == nil || u.Side.Restored == 0 {
		return
	}
	offer := *u.Side
	for _, c := range r.copies[u.ID] {
		switch name := r.Name(c.server); {
		case c.Head.Compare(offer.Head) < 0: // its disk may have been reverted since the choice
			offer.Servers = slices.DeleteFunc(slices.Clone(offer.Servers), func(listed string) bool { return listed == name })
		case c.restored != offer.Restored || !c.offerable():
		case c.Head.Compare(offer.Head) > 0:
			offer.Servers, offer.Head = []string{name}, c.Head
		case c.Head == offer.Head && !slices.Contains(offer.Servers, name):
			offer.Servers = append(slices.Clip(offer.Servers), name)
		}
	}
	u.Side = &offer
}

// keepOffered quarantines an offered copy that has no place in the record, as one with no chunks may not.
func (r *restoration5) keepOffered(u *Unit) {
	for _, c := range r.copies[u.ID] {
		if u.Side != nil && slices.Contains(u.Side.Servers, r.Name(c.server)) && c.Head != (cluster.Head{}) && !u.Holds(c.server) {
			u.Quarantined = append(u.Quarantined, c.quarantined())
		}
	}
}

// holdDisputed makes the units of each disputed volume wait.
func (r *restoration5) holdDisputed() {
	if r.catalog == nil {
		return
	}
	for _, id := range r.catalog.Disputed {
		if v := r.volumes[id]; v != nil {
			r.deleted[id] = true
			r.note(fact.Fact{Kind: fact.DestroyedOnOneSide, Name: v.Name})
		}
	}
}

// trustWhole takes back that a unit is incomplete, where that was said only in a history which its copies had no part in.
// Their records are from after the acceptance, and yet know nothing of it.
func (r *restoration5) trustWhole() {
	for u := range r.Units() {
		placed := slices.DeleteFunc(slices.Clone(r.copies[u.ID]), func(c found5) bool { return c.Empty || c.server != u.Primary && c.server != u.Secondary })
		doubtful := func(c found5) bool {
			s := c.Standing
			return s == nil || s.Incomplete || s.Accepted >= u.Accepted || s.Epoch < max(u.Accepted, c.Head.Epoch) || c.Head == cluster.Head{}
		}
		if !r.before(5) && len(placed) > 0 && !slices.ContainsFunc(placed, doubtful) {
			u.Incomplete, u.InUse = false, 0
		}
	}
}

func (r *restoration5) fromRival(server string) bool {
	return r.catalog != nil && slices.Contains(r.catalog.Rivals, server)
}

// hasRivalData reports whether a rival's disk has data of a unit.
func (r *restoration5) hasRivalData(u *Unit) bool {
	return slices.ContainsFunc(r.copies[u.ID], func(c found5) bool { return c.rival && c.hasData() })
}

// rivals5 returns a unit's best copy from the lost history and its best from since
// the fork, if it has both. Neither then has all of the other's writes, whichever
// head is higher. The copies are given newest first.
func (s *State) rivals5(copies []found5) []found5 {
	lost := slices.IndexFunc(copies, func(c found5) bool { return !s.Knows(c.Head.Epoch) })
	since := slices.IndexFunc(copies, func(c found5) bool { return s.Knows(c.Head.Epoch) && c.Head.Epoch > s.p.Forked })
	if s.p.Forked == 0 || lost < 0 || since < 0 {
		return nil
	}
	return []found5{copies[lost], copies[since]}
}

// offerLast5 puts a server that has come back on an old or empty disk behind the others that have the chosen side's copy.
func (t *txn) offerLast5(server string) {
	for _, u := range t.Degraded() {
		if u.Side == nil || !t.before(6) {
			continue
		}
		if at := slices.Index(u.Side.Servers, server); at >= 0 && at < len(u.Side.Servers)-1 {
			offer := *u.Side
			offer.Servers = slices.Concat(offer.Servers[:at], offer.Servers[at+1:], []string{server})
			t.edit(u, func() { u.Side = &offer })
		}
	}
}
