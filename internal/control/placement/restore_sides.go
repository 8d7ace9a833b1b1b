package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// After opposite restores (restore_rivals.go), a unit's highest head may be on either side. If clients have written a volume on
// both, to offer each unit's highest would make a volume that neither side ever had. So the last restore's side is offered.
// The rival's copies are set aside whole, and an operator can still accept them.

// opposedCopies takes out of a unit's copies those that a client has written on the rival side, if the
// other side has written the volume too. It leaves them if that side has no copy of this unit to offer.
func (r *restoration) opposedCopies(copies []found, written map[cluster.VolumeID]cluster.Generation) (opposed []cluster.Aside, rest []found) {
	if !slices.ContainsFunc(copies, func(c found) bool { return !c.leftOut && c.offerable() }) {
		return nil, copies
	}
	for _, c := range copies {
		if accounted, both := written[c.Unit.Volume()]; both && r.fromRival(r.Name(c.server)) && c.Generation > accounted {
			opposed = append(opposed, cluster.Aside{Server: c.server, Incomplete: c.Standing == nil || c.Standing.Incomplete})
		} else {
			rest = append(rest, c)
		}
	}
	return opposed, rest
}

// offerOnlyWriter has status offer the rival's copy of a unit, if a client has written that and the other side has not written the volume.
// An acceptance alone gives that side the higher head. Only the advice changes: the unit waits, and every copy stays where it is.
func (r *restoration) offerOnlyWriter(u *Unit, idle map[cluster.VolumeID]cluster.Generation) {
	accounted, isIdle := idle[u.ID.Volume()]
	newest := slices.IndexFunc(r.copies[u.ID], func(c found) bool {
		return r.fromRival(r.Name(c.server)) && c.Generation > accounted && c.offerable()
	})
	if !isIdle || newest < 0 {
		return
	}
	if aside := u.AsideOn(r.copies[u.ID][newest].server); aside != nil {
		aside.Written = r.p.Epoch // later than any head, which is what NewestAside goes by
	}
}

// offerable reports whether a copy has been filled, and its own side has not set it aside.
func (c found) offerable() bool {
	return c.Head != cluster.Head{} && c.Standing != nil && !c.Standing.Aside
}

// writtenBesideRivals returns the volumes that a client has written on the last restore's side, and those that none has. Each comes with
// the highest generation that that restore knew it to have. A head shows no write, since a resync leaves one too.
func (r *restoration) writtenBesideRivals() (written, idle map[cluster.VolumeID]cluster.Generation) {
	if r.catalog == nil || len(r.catalog.Rivals) == 0 { // as in every entry before format 5
		return nil, nil
	}
	written, idle = map[cluster.VolumeID]cluster.Generation{}, map[cluster.VolumeID]cluster.Generation{}
	for _, d := range r.catalog.Volumes {
		for _, unseen := range d.Dates.Unseen {
			switch {
			case unseen.Before != r.backup.lastRestore(r.catalog):
			case r.writtenAfter(d, unseen.Accounted):
				written[d.ID] = unseen.Accounted
			default:
				idle[d.ID] = unseen.Accounted
			}
		}
	}
	return written, idle
}

func (r *restoration) writtenAfter(d wire.Described, accounted cluster.Generation) bool {
	return r.volumes[d.ID] != nil && slices.ContainsFunc(r.UnitsOf(d.ID), func(u *Unit) bool {
		return slices.ContainsFunc(r.copies[u.ID], func(c found) bool { return !c.leftOut && c.Generation > accounted })
	})
}
