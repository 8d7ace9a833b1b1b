package placement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
	"causeway/internal/control/owners"
)

// reborn reports whether a unit was made after the log lost its end. The lost
// history may have given the same ID to a unit of another volume.
func (r *restoration5) reborn(u *Unit) bool {
	return r.backup.p.Forked != 0 && u.Born > r.backup.p.Forked && u.Born <= r.backup.p.Epoch
}

// recallDestroyed takes the destroyed volumes from the catalog if that is newer than the backup, which
// may be of a log that an earlier restore has replaced. No ID that either knows is given out again.
func (r *restoration5) recallDestroyed() {
	if r.before(5) || r.catalog == nil || r.catalog.Destroyed == nil {
		return
	}
	d := r.catalog.Destroyed
	r.p.Destroyed, r.p.LastVolume = certain(d), max(r.p.LastVolume, d.Issued)
	if len(d.Spans) > 0 {
		r.p.LastVolume = max(r.p.LastVolume, d.Spans[len(d.Spans)-1].Last)
	}
}

// settleDestroyed leaves every volume that any disk has either in the state, or known to be destroyed.
func (r *restoration5) settleDestroyed() {
	if r.before(5) {
		return
	}
	d := r.destroyed()
	for id := range r.deleted {
		d.Add(id)
	}
	for id := range r.volumes {
		d.Remove(id)
	}
	r.p.Destroyed = d.Spans
}

// restoreVolumes brings the volumes up to date with their descriptions, and makes room in
// them for every unit that was found. Units of a destroyed volume are left to be dropped.
func (r *restoration5) restoreVolumes() {
	reach, unseen := map[cluster.VolumeID]*reach5{}, map[cluster.VolumeID]bool{}
	for _, id := range slices.Sorted(maps.Keys(r.copies)) {
		for _, c := range r.copies[id] {
			reach[id.Volume()] = reach[id.Volume()].with(c, r.surelyUsed(c))
			unseen[id.Volume()] = unseen[id.Volume()] || c.leftOut
		}
	}
	known := func(id cluster.VolumeID) bool {
		if r.before(5) {
			return r.volumes[id] != nil || id > r.backup.p.LastVolume || unseen[id]
		}
		return r.volumes[id] != nil || !r.Destroyed(id)
	}
	if r.catalog != nil {
		returned, branches := r.returned(), r.branches()
		for _, d := range r.catalog.Volumes {
			if known(d.ID) || !r.backup.Knows(d.At) { // an old log may since have emptied it from the trash
				r.emptied[d.ID] = !known(d.ID) && r.catalog.Processes != nil || r.backup.Destroyed(d.ID)
				r.restoreDescribed(r.dated(d), reach[d.ID] != nil && reach[d.ID].stored)
			}
		}
		for _, d := range returned {
			r.catchUp(r.dated(d))
		}
		for _, d := range branches {
			r.rejoin(r.dated(d))
		}
	}
	for _, id := range slices.Sorted(maps.Keys(reach)) {
		if known(id) && (r.volumes[id] != nil || !r.deleted[id]) {
			r.makeRoom(id, reach[id])
		}
	}
	r.p.Volumes = slices.SortedFunc(maps.Values(r.volumes), func(a, b *volume) int { return cmp.Compare(a.ID, b.ID) })
	r.settleDestroyed()
	r.separateNames()
}

// surelyUsed returns how much of its unit a copy shows the volume to have had. A write to an
// Incomplete unit may have marked the rest of its chunk as missing, even beyond the volume's end.
func (r *restoration5) surelyUsed(c found5) int64 {
	u := r.Unit(c.Unit)
	incomplete := c.Standing != nil && c.Standing.Incomplete || u != nil && u.Incomplete
	if r.before(5) || !incomplete || c.End == 0 {
		return c.End
	}
	return (c.End-1)/cluster.ChunkSize*cluster.ChunkSize + cluster.BlockSize
}

// reach5 is how far the copies of one volume's units go.
type reach5 struct {
	written
	units  int
	used   int64 // how much of the last unit the volume surely had
	stored bool  // some copy has data
}

// with takes copies in the order of their units.
func (r *reach5) with(c found5, used int64) *reach5 {
	if r == nil {
		r = &reach5{}
	}
	if c.Unit.Index() >= r.units {
		r.units, r.Last, r.used = c.Unit.Index()+1, 0, 0
	}
	r.used = max(r.used, used)
	r.Last, r.Longest, r.stored = max(r.Last, c.End), max(r.Longest, c.End), r.stored || !c.Empty
	return r
}

func (r *restoration5) restoreDescribed(d wire.Described, stored bool) {
	v := r.volumes[d.ID]
	switch {
	case v != nil && (r.backup.Knows(d.At) || r.reborn(v.Records[0])): // the log knows better
	case d.Gone:
		r.deleted[d.ID] = true
		if v != nil && stored {
			r.keepDeleted(v)
		} else if v != nil {
			r.note(fact.Fact{Kind: fact.StaysDeleted, Name: v.Name})
			delete(r.volumes, d.ID)
		}
	case !plausible(d.Volume):
	case v == nil:
		r.volumes[d.ID] = &volume{}
		r.describe(r.volumes[d.ID], d)
		if !d.SizesUnknown {
			r.note(fact.Fact{Kind: fact.BackAsDescribed, Name: d.Name, Size: d.Size, UnitSize: d.UnitSize})
		}
	case v.SizesUnknown && d.Units() >= len(v.Records), v.UnitSize == d.UnitSize && d.Size >= v.Size:
		if d.Size > v.Size && !v.SizesUnknown {
			r.note(fact.Fact{Kind: fact.GrewAsDescribed, Name: d.Name, Size: d.Size})
		}
		r.describe(v, d)
	case v.UnitSize == d.UnitSize && !r.before(5): // it grew in a history that an earlier restore missed
		d.Size = v.Size
		r.describe(v, d)
	}
}

// keepDeleted keeps a destroyed volume whose data only an operator may delete. It
// first gives up its name, which may since have passed to a volume that is in use.
func (r *restoration5) keepDeleted(v *volume) {
	switch was := v.Name; {
	case r.before(5):
		r.note(fact.Fact{Kind: fact.DeletedButStored, Name: was})
	case v.Trash != nil:
		r.note(fact.Fact{Kind: fact.EmptiedButStored, Name: was})
	case slices.ContainsFunc(r.catalog.Volumes, func(d wire.Described) bool { return d.Name == was && !d.Gone && !d.InTrash }):
		v.Name = r.spareName(v.ID)
		r.note(fact.Fact{Kind: fact.DeletedButStored, Name: v.Name, Other: was})
	default:
		r.note(fact.Fact{Kind: fact.DeletedButStored, Name: was})
	}
}

func (r *restoration5) describe(v *volume, d wire.Described) {
	v.Volume, v.Ownership.Owner, v.Ownership.Barred = d.Volume, d.Owner, d.Barred
	v.LastWriter, v.Dates, v.Series = d.LastWriter, d.Dates, cmp.Or(d.Series, v.Series)
	r.sharing[v.ID] = d.Description
	r.accounted[v.ID], r.describedAt[v.ID] = max(r.accounted[v.ID], d.Accounted), d.At
	r.extend(v, d.Size)
	r.describeTrash(v, d)
}

func (r *restoration5) describeTrash(v *volume, d wire.Described) {
	if !d.InTrash {
		v.Trash = nil
	} else if v.Trash == nil {
		// A deletion is known by its epoch, so each gets its own among those that the restore skips.
		v.Trash = &trashed{Epoch: r.p.Epoch - restoreSkip + cluster.Epoch(v.ID), Wall: r.cmd.Stamp.Wall}
		r.note(fact.Fact{Kind: fact.StaysInTrash, Name: v.Name})
	}
	if d.Trashed != 0 { // so the trash keeps its order, by which undelete chooses among namesakes
		v.Trash = &trashed{Epoch: d.Trashed, Wall: d.TrashedAt}
	}
}

// extend gives a volume a size, and records that fit it.
func (r *restoration5) extend(v *volume, size int64) {
	for v.Size = size; len(v.Records) < v.Units(); {
		v.Records = append(v.Records, &Unit{Unit: cluster.Unit{ID: cluster.UnitOf(v.ID, len(v.Records)), Born: r.p.Epoch}})
	}
	for _, u := range v.Records {
		u.Size, u.Shared = v.UnitSize, v.Shared
	}
	if !v.SizesUnknown {
		v.Written = nil
	} else if v.Written == nil {
		v.Written = &written{}
	}
}

// makeSpace deals with data that no description accounts for.
func (r *restoration5) makeRoom(id cluster.VolumeID, found *reach5) {
	v := r.volumes[id]
	switch {
	case v == nil:
		v = &volume{Volume: cluster.Volume{ID: id, Name: r.spareName(id), UnitSize: cluster.MaxUnitSize, Readers: []string{cluster.Nobody}, SizesUnknown: r.catalog != nil}}
		r.volumes[id] = v
		if !v.SizesUnknown {
			r.note(fact.Fact{Kind: fact.UnitSizeGuessed, Name: v.Name, UnitSize: v.UnitSize})
		}
	case v.SizesUnknown:
	case found.units > len(v.Records), int64(found.units-1)*v.UnitSize+found.used > roundUp(v.Size, cluster.BlockSize):
		r.note(fact.Fact{Kind: fact.GrewToLastUnit, Name: v.Name})
	default:
		return
	}
	r.extend(v, max(v.Size, int64(found.units)*v.UnitSize))
	if v.SizesUnknown {
		v.Written = &found.written
		v.Written.Partly = (r.anyGone || r.anyOld) && !r.before(5)
		r.note(fact.Fact{Kind: fact.SizesUnknown, Name: v.Name})
	}
}

func (r *restoration5) spareName(id cluster.VolumeID) string {
	name := fmt.Sprintf("recovered-%d", id)
	for r.volumeNames[name] != nil {
		name += "_"
	}
	return name
}

// separateNames leaves a name that has been used again with its newest volume.
func (r *restoration5) separateNames() {
	clear(r.volumeNames)
	var older []*volume
	for _, v := range slices.Backward(r.p.Volumes) {
		switch {
		case v.Trash != nil:
		case r.volumeNames[v.Name] == nil:
			r.volumeNames[v.Name] = v
		default:
			older = append(older, v)
		}
	}
	for _, v := range older {
		name := r.spareName(v.ID)
		r.note(fact.Fact{Kind: fact.Renamed, Name: v.Name, Other: name})
		v.Name = name
	}
}

// dated does the same for a description, and makes its Accounted cover its owner.
func (r *restoration5) dated(d wire.Described) wire.Described {
	if r.before(5) {
		return d
	}
	if d.Dates.Handed == 0 && d.Dates.Unseen == nil {
		d.Dates, d.LastWriter = datedAt(d.At), (&owners.Ownership{Owner: d.Owner}).OwnerName()
	}
	if d.Owner != nil {
		d.Accounted = max(d.Accounted, d.Owner.Generation)
	}
	return d
}

// returned lists the descriptions from before the last restore, oldest first. That restore may have had an older backup than this one.
func (r *restoration5) returned() []wire.Described {
	all := slices.Clone(r.catalog.Returned) // no entry before format 5 has any
	if b := &r.backup.p; !r.before(5) && b.Epoch < r.backup.lastRestore5(r.catalog) {
		for _, v := range b.Volumes {
			all = append(all, wire.Described{Description: r.description(v), At: b.Epoch})
		}
	}
	slices.SortStableFunc(all, func(a, b wire.Described) int { return cmp.Compare(a.At, b.At) })
	return all
}

// catchUp adds what a description has that an earlier restore did not see.
func (r *restoration5) catchUp(d wire.Described) {
	v := r.volumes[d.ID]
	if v == nil || !plausible(d.Volume) {
		return
	}
	at := slices.IndexFunc(v.Dates.Unseen, func(u cluster.Unseen) bool { return u.Has(d.At) })
	if at < 0 {
		return
	}
	v.Dates.Unseen = slices.Clone(v.Dates.Unseen)
	unseen := &v.Dates.Unseen[at]
	r.merge(v, d, *unseen)
	unseen.After, unseen.Accounted = d.At, max(unseen.Accounted, d.Accounted)
}

// merge adds a description of another history to a volume. Neither knew what the other changed in the epochs that are apart.
func (r *restoration5) merge(v *volume, d wire.Described, apart cluster.Unseen) {
	both := func(ours, theirs cluster.Epoch) bool {
		return ours != theirs && ours > apart.After && apart.Has(theirs)
	}
	r.catchUpSize(v, d)
	v.Series = cmp.Or(v.Series, d.Series)
	v.Swapped, v.SharedAt = max(v.Swapped, d.Swapped), max(v.SharedAt, d.SharedAt)
	r.catchUpLists(v, d, both(v.Dates.Listed, d.Dates.Listed))
	if d.Dates.Defined > v.Dates.Defined {
		v.Name, v.Shared, v.Dates.Defined = d.Name, d.Shared, d.Dates.Defined
		r.describeTrash(v, d)
	}
	switch o := &v.Ownership; {
	case both(v.Dates.Handed, d.Dates.Handed):
		o.Owner, o.Barred, v.LastWriter = nil, distinct(slices.Concat(o.Barred, d.Barred)), ""
		r.sharing[v.ID] = clientsOfBoth5(r.sharing[v.ID].Clients, d.Clients)
		v.Dates.Handed = r.p.Restored // so that no description is taken to come after this
	case d.Dates.Handed > v.Dates.Handed:
		o.Owner, o.Barred, v.LastWriter, v.Dates.Handed = d.Owner, d.Barred, d.LastWriter, d.Dates.Handed
		r.accounted[v.ID], r.sharing[v.ID] = d.Accounted, d.Description
	}
	r.extend(v, v.Size)
}

func (r *restoration5) catchUpLists(v *volume, d wire.Described, bothChanged bool) {
	switch {
	case !bothChanged && v.Dates.ListedAfter(d.Dates.Listed):
	case !bothChanged && d.Dates.ListedAfter(v.Dates.Listed):
		v.Readers, v.Writers, v.Dates.Listed = d.Readers, d.Writers, d.Dates.Listed
	case slices.Equal(v.Readers, d.Readers) && slices.Equal(v.Writers, d.Writers):
		v.Dates.Listed = r.p.Restored
	default:
		if v.Dates.Listed != r.p.Restored {
			r.note(fact.Fact{Kind: fact.ListsMerged, Name: v.Name})
		}
		v.Readers, v.Writers = cluster.CommonAccess(&v.Volume, &d.Volume)
		v.Dates.Listed = r.p.Restored // so that no description is taken to come after these
	}
}

func (r *restoration5) catchUpSize(v *volume, d wire.Described) {
	switch {
	case d.SizesUnknown:
	case v.SizesUnknown && d.Units() >= len(v.Records):
		v.Size, v.UnitSize, v.SizesUnknown = d.Size, d.UnitSize, false
		r.note(fact.Fact{Kind: fact.BackAsDescribed, Name: d.Name, Size: d.Size, UnitSize: d.UnitSize})
	case v.UnitSize == d.UnitSize && d.Size > v.Size:
		v.Size = d.Size
		r.note(fact.Fact{Kind: fact.GrewAsDescribed, Name: v.Name, Size: d.Size})
	}
}

// noteUnseen records how far this restore could follow a volume, whose copies have generations up to highest.
func (r *restoration5) noteUnseen(v *volume, highest cluster.Generation) {
	unseen := cluster.Unseen{After: r.describedAt[v.ID], Before: r.p.Restored, Accounted: max(r.accounted[v.ID], highest)}
	v.Dates.Unseen = append(slices.Clip(v.Dates.Unseen), unseen)
}

// recallVolumes starts each volume from what the backup knows of it.
func (r *restoration5) recallVolumes() {
	for _, v := range r.backup.p.Volumes {
		r.accounted[v.ID], r.describedAt[v.ID] = v.Ownership.Accounted(), cmp.Or(r.backup.p.Forked, r.backup.p.Epoch)
		if !r.before(5) {
			r.sharing[v.ID] = r.description(v)
			v.LastWriter = r.sharing[v.ID].LastWriter
		}
	}
}

// accountedOn returns the highest generation that a copy can know while the volume's writers are as its records have them.
// A restore skips generations, so what was accounted for after one says nothing of a copy that it left out.
func (r *restoration5) accountedOn(v *volume, c found5) cluster.Generation {
	for _, u := range v.Dates.Unseen {
		if c.heard() < u.Before {
			return min(u.Accounted, r.accounted[v.ID])
		}
	}
	return r.accounted[v.ID]
}

// forked5 returns the last epoch before the log's histories parted, or zero.
func (s *State) forked5(c *catalog5) cluster.Epoch {
	if c == nil {
		return s.p.Forked
	}
	return cmp.Or(c.Forked, s.p.Forked)
}

// heedFork5 corrects the fork of a log that was exposed. It had only one epoch to go by, and may have taken a later gap for the fork.
func (t *txn) heedFork5(c *catalog5) {
	if !t.before(5) && t.p.Forked != 0 {
		t.p.Forked = t.forked5(c)
	}
}

// branches lists the descriptions from after a fork, those of the backup first. It is called before any volume is changed.
func (r *restoration5) branches() (all []wire.Described) {
	if r.catalog.Forked == 0 { // as in every entry before format 5
		return nil
	}
	for _, v := range r.backup.p.Volumes {
		if !slices.Contains(r.catalog.Replaced, v.ID) {
			all = append(all, wire.Described{Description: r.description(v), At: r.backup.p.Epoch})
		}
	}
	return append(all, r.catalog.Branches...)
}

// rejoin adds what a description has from after the fork. Either history may have given a new volume's ID to another.
func (r *restoration5) rejoin(d wire.Described) {
	v := r.volumes[d.ID]
	if v == nil || !plausible(d.Volume) || r.reborn(v.Records[0]) {
		return
	}
	r.merge(v, d, cluster.Unseen{After: r.catalog.Forked, Before: r.p.Restored})
	r.accounted[v.ID], r.describedAt[v.ID] = max(r.accounted[v.ID], d.Accounted), min(r.describedAt[v.ID], r.catalog.Forked)
}

// merelyRepeated reports whether an epoch is of the log that was reverted, and left its unit as it was at the fork.
// Such a record is no answer to what the lost history decided, though its epoch is higher.
func (r *restoration5) merelyRepeated(e, accepted cluster.Epoch, head cluster.Head, doubts *wire.Doubts) bool {
	fork := r.backup.p.Forked
	return !r.before(5) && fork != 0 && e > fork && r.backup.Knows(e) && accepted <= fork && head.Epoch <= fork &&
		(doubts == nil || !doubts.Lost && len(doubts.Declared)+len(doubts.Awaited) == 0)
}

// backdate corrects the standing of a copy that only the log that was reverted has called current.
func (r *restoration5) backdate(c *found5) {
	if s := c.Standing; s != nil && s.Current && r.merelyRepeated(s.Epoch, s.Accepted, c.Head, c.Doubts) {
		c.Standing = new(*s)
		c.Standing.Epoch = r.backup.p.Forked
	}
}
