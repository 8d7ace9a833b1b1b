package placement

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// After opposite restores (restore_rivals.go), a unit's highest head may be on either side, so to offer each unit's highest
// would make a volume that neither side ever had. Instead, one side is chosen for each volume that a client has written since
// they parted: the last restore's, unless only the rival wrote. A unit that either wrote is offered from that side or not at all.
//
// The choice is recorded in each unit's Side, and so in the catalogs, because no later restore can tell the sides apart.
// It is only advice. The unit waits, both sides' copies are kept, and an operator can accept any of them.

type side int

const (
	lastSide side = iota + 1
	rivalSide
)

// parting is what became of a volume after the sides parted. It is zero unless a client has written the volume since.
type parting struct {
	chosen side
	// accounted is the highest generation until then. Only a higher one shows a write, since a resync moves a head too.
	accounted cluster.Generation
	// restored is the last restore of the chosen side.
	restored cluster.Epoch
	// several is set if the rivals are of several sides. Of those that wrote, the one with the highest epochs is then chosen.
	several bool
}

func (p parting) wrote(c found) bool { return c.Written > p.accounted }

func (p parting) isChosen(c found) bool {
	return c.side() == p.chosen && (!p.several || c.restored == p.restored)
}

func (c found) side() side {
	if c.rival {
		return rivalSide
	}
	return lastSide
}

// offerable reports whether a copy has been filled, and its own side has not set it aside.
func (c found) offerable() bool {
	return c.Head != cluster.Head{} && c.Standing != nil && !c.Standing.Aside
}

// chooseSides returns the partings of the volumes that both sides had.
func (r *restoration) chooseSides() map[cluster.VolumeID]parting {
	if r.catalog == nil || len(r.catalog.Rivals) == 0 { // as in every entry before format 5
		return nil
	}
	earlier := map[cluster.VolumeID][]wire.Described{}
	for _, d := range r.catalog.Returned {
		earlier[d.ID] = append(earlier[d.ID], d)
	}
	partings := map[cluster.VolumeID]parting{}
	for _, d := range r.catalog.Volumes {
		shared, rivals := sharedRestores(d.Dates.Unseen, earlier[d.ID])
		if r.volumes[d.ID] == nil || rivals == 0 {
			continue
		}
		p := parting{accounted: d.Dates.Unseen[shared].Accounted}
		switch {
		case r.anyCopy(d.ID, func(c found) bool { return !c.leftOut && p.wrote(c) }):
			p.chosen = lastSide
		case !r.anyCopy(d.ID, func(c found) bool { return c.rival && p.wrote(c) }):
			continue
		default:
			p.chosen, p.several = rivalSide, rivals > 1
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

// sharedRestores compares the restores that a volume has been through with those in its other descriptions.
// It returns how many came before the first parting, and how many sides parted from these.
func sharedRestores(ours []cluster.Unseen, others []wire.Described) (shared, rivals int) {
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

func (r *restoration) anyCopy(id cluster.VolumeID, is func(found) bool) bool {
	return slices.ContainsFunc(r.UnitsOf(id), func(u *Unit) bool { return slices.ContainsFunc(r.copies[u.ID], is) })
}

// opposedCopies takes out of a unit's copies those that the rival has written, if the last restore's side is chosen and has one
// to offer. The unit then takes nothing from their history, such as that it is incomplete.
func (p parting) opposedCopies(copies []found) (opposed []cluster.Aside, rest []found) {
	if p.chosen != lastSide || !slices.ContainsFunc(copies, func(c found) bool { return !c.leftOut && c.offerable() }) {
		return nil, copies
	}
	for _, c := range copies {
		if c.rival && p.wrote(c) {
			opposed = append(opposed, c.aside())
		} else {
			rest = append(rest, c)
		}
	}
	return opposed, rest
}

func (c found) aside() cluster.Aside {
	return cluster.Aside{Server: c.server, Incomplete: c.Standing == nil || c.Standing.Incomplete}
}

// offerSides records the Side of the units that wait. An earlier restore's choice for a volume stands.
func (r *restoration) offerSides(partings map[cluster.VolumeID]parting) {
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
func (r *restoration) sideOf(copies []found, p parting) *cluster.Side {
	own := slices.DeleteFunc(slices.Clone(copies), func(c found) bool { return !p.isChosen(c) || !c.offerable() })
	slices.SortStableFunc(own, func(a, b found) int { return cmp.Compare(b.Standing.Accepted, a.Standing.Accepted) })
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
func (r *restoration) withholdRivals(u *Unit) {
	offer := cluster.Side{Servers: []string{r.Name(cmp.Or(u.NewestAside(), u.Secondary))}}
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
func (r *restoration) offerReturned(u *Unit) {
	if u.Side == nil || u.Side.Restored == 0 {
		return
	}
	offer := *u.Side
	for _, c := range r.copies[u.ID] {
		switch name := r.Name(c.server); {
		case c.Head.Compare(offer.Head) < 0: // its disk may have been put back since the choice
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

// keepOffered sets aside an offered copy that has no place in the record, as one with no chunks may not.
func (r *restoration) keepOffered(u *Unit) {
	for _, c := range r.copies[u.ID] {
		if u.Side != nil && slices.Contains(u.Side.Servers, r.Name(c.server)) && c.Head != (cluster.Head{}) && !u.Holds(c.server) {
			u.Aside = append(u.Aside, c.aside())
		}
	}
}

// offerLast puts a server that has come back on an old or empty disk behind the others that have the chosen side's copy.
func (t *txn) offerLast(server string) {
	for _, u := range t.Degraded() {
		if u.Side == nil {
			continue
		}
		if at := slices.Index(u.Side.Servers, server); at >= 0 && at < len(u.Side.Servers)-1 {
			offer := *u.Side
			offer.Servers = slices.Concat(offer.Servers[:at], offer.Servers[at+1:], []string{server})
			t.edit(u, func() { u.Side = &offer })
		}
	}
}

// SideCopies lists the servers that still have a copy of a unit that waits with a Side: those
// of the chosen side, and the others. In each list the best comes first.
func (s *State) SideCopies(u *Unit) (chosen, others []cluster.NodeID) {
	has := func(n *Node) bool {
		return n != nil && !n.DiskLost && u.Holds(n.ID) && (!slices.Contains(u.StandIns, n.ID) || u.AsideOn(n.ID) != nil)
	}
	for _, name := range u.Side.Servers {
		if n := s.Named(name); has(n) {
			chosen = append(chosen, n.ID)
		}
	}
	for _, id := range slices.Concat([]cluster.NodeID{u.NewestAside(), u.Secondary, u.Primary}, u.Retained()) {
		if has(s.Node(id)) && !slices.Contains(chosen, id) && !slices.Contains(others, id) {
			others = append(others, id)
		}
	}
	return chosen, others
}
