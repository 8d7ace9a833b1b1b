package placement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
)

func plausible(v cluster.Volume) bool {
	return v.ID != 0 && volumeName.MatchString(v.Name) && checkAccess(v.Readers, v.Writers) == nil &&
		v.Layout().Valid() && v.Size > 0 && v.Units() <= MaxVolumeUnits && v.Copies >= 0 && v.Copies <= cluster.MaxCopies
}

// recallDestroyed takes the destroyed volumes from the past that is followed. No ID that it knows is given out again.
func (r *restoration) recallDestroyed() {
	for _, p := range r.line.pasts {
		r.p.DestroyedIn = r.p.DestroyedIn.With(p.catalog.DestroyedIn...)
	}
	d := r.line.followed.catalog.Destroyed
	if d == nil || r.line.followed.isBackup() {
		return
	}
	r.p.Destroyed, r.p.LastVolume = certain(d), max(r.p.LastVolume, d.Issued)
	if len(d.Spans) > 0 {
		r.p.LastVolume = max(r.p.LastVolume, d.Spans[len(d.Spans)-1].Last)
	}
}

// settleDestroyed leaves every volume that any disk has either in the state, or known to be destroyed.
func (r *restoration) settleDestroyed() {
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
func (r *restoration) restoreVolumes() {
	reach := map[cluster.VolumeID]*reach{}
	for _, id := range slices.Sorted(maps.Keys(r.copies)) {
		for _, c := range r.copies[id] {
			reach[id.Volume()] = reach[id.Volume()].with(c, r.surelyUsed(c))
		}
		reach[id.Volume()].noteInheritance(r.copies[id][0])
	}
	known := func(id cluster.VolumeID) bool { return r.volumes[id] != nil || !r.Destroyed(id) }
	for _, d := range r.catalog.Volumes {
		if known(d.ID) || !r.line.backupKnows(d.At) { // an old log may since have emptied it from the trash
			r.emptied[d.ID] = !known(d.ID) && r.line.followed.catalog.Processes != nil || r.backup.Destroyed(d.ID)
			r.restoreDescribed(r.dated(d), reach[d.ID] != nil && reach[d.ID].stored)
		}
	}
	for _, d := range r.catalog.Returned {
		r.catchUp(r.dated(d))
	}
	for _, d := range r.catalog.Parted {
		r.disown(d)
	}
	for _, id := range slices.Sorted(maps.Keys(reach)) {
		if known(id) && (r.volumes[id] != nil || !r.deleted[id]) {
			r.makeRoom(id, reach[id])
		}
	}
	r.dropTraceless(reach)
	r.p.Volumes = slices.SortedFunc(maps.Values(r.volumes), func(a, b *volume) int { return cmp.Compare(a.ID, b.ID) })
	r.settleDestroyed()
	r.restoreClones()
	r.closeHalfRolledBack()
	r.separateNames()
	r.doubtUndescribed()
}

// doubtUndescribed deals with the volumes whose last names no disk knows. Any of them may have taken another's.
func (r *restoration) doubtUndescribed() {
	described := map[cluster.VolumeID]bool{}
	for _, d := range r.catalog.Volumes {
		described[d.ID] = true
	}
	rest := slices.DeleteFunc(slices.Clone(r.p.Volumes), func(v *volume) bool { return described[v.ID] })
	if len(rest) < 2 {
		return
	}
	var names []string
	for _, v := range rest {
		if !v.SizesUnknown {
			r.redefined[v.ID], names = true, append(names, v.Name)
		}
	}
	if len(names) > 0 {
		r.note(fact.Fact{Kind: fact.NamedAsInBackup, Names: names[:min(len(names), namedVolumes)]})
	}
}

// surelyUsed returns how much of its unit a copy shows the volume to have had. A write to an
// Incomplete unit may have marked the rest of its chunk as missing, even beyond the volume's end.
func (r *restoration) surelyUsed(c found) int64 {
	u := r.Unit(c.Unit)
	incomplete := c.Standing != nil && c.Standing.Incomplete || u != nil && u.Incomplete
	if !incomplete || c.End == 0 {
		return c.End
	}
	return (c.End-1)/cluster.ChunkSize*cluster.ChunkSize + cluster.BlockSize
}

// reach is how far the copies of one volume's units go.
type reach struct {
	written
	units  int
	used   map[int]int64 // how much of each unit with data the volume surely had
	stored bool          // some copy has data
	clone  bool          // some unit leaves blocks to a parent

	parentEnds map[int]int64
}

// noteInheritance takes a unit's newest copy. One that a client has written has been told how far its parent reaches.
func (r *reach) noteInheritance(c found) {
	r.clone = r.clone || c.Inherits
	if c.Since != 0 && !c.Empty && c.Head != (cluster.Head{}) {
		r.parentEnds[c.Unit.Index()] = c.Inherited
	}
}

// with takes copies in the order of their units.
func (r *reach) with(c found, used int64) *reach {
	if r == nil {
		r = &reach{written: written{Ends: map[int]int64{}}, used: map[int]int64{}, parentEnds: map[int]int64{}}
	}
	if c.Unit.Index() >= r.units {
		r.units, r.Last = c.Unit.Index()+1, 0
	}
	if i := c.Unit.Index(); c.End > 0 {
		r.used[i], r.Ends[i] = max(r.used[i], used), max(r.Ends[i], c.End)
	}
	r.Last, r.Longest, r.stored = max(r.Last, c.End), max(r.Longest, c.End), r.stored || !c.Empty
	return r
}

func (r *restoration) restoreDescribed(d wire.Described, stored bool) {
	v := r.volumes[d.ID]
	switch {
	case v != nil && r.line.backupKnows(d.At): // the log knows better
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
	case v.SizesUnknown && d.Units() >= len(v.Records), v.Layout() == d.Layout() && d.Size >= v.Size:
		if d.Size > v.Size && !v.SizesUnknown {
			r.note(fact.Fact{Kind: fact.GrewAsDescribed, Name: d.Name, Size: d.Size})
		}
		r.describe(v, d)
	case v.Layout() == d.Layout(): // it grew in a history that an earlier restore missed
		d.Size = v.Size
		r.describe(v, d)
	}
}

// keepDeleted keeps a destroyed volume whose data only an operator may delete. It
// first gives up its name, which may since have passed to a volume that is in use.
func (r *restoration) keepDeleted(v *volume) {
	switch was := v.Name; {
	case v.Trash != nil:
		r.note(fact.Fact{Kind: fact.EmptiedButStored, Name: was})
	case slices.ContainsFunc(r.catalog.Volumes, func(d wire.Described) bool { return d.Name == was && !d.Gone && !d.InTrash }):
		v.Name = r.spareName(v.ID)
		r.note(fact.Fact{Kind: fact.DeletedButStored, Name: v.Name, Other: was})
	default:
		r.note(fact.Fact{Kind: fact.DeletedButStored, Name: was})
	}
}

func (r *restoration) describe(v *volume, d wire.Described) {
	v.Volume, v.Ownership.Owner, v.Ownership.Barred = d.Volume, d.Owner, d.Barred
	v.LastWriter, v.Dates, v.Series = d.LastWriter, d.Dates, cmp.Or(d.Series, v.Series)
	v.Snapshots, v.FormerNames = r.describedSnapshots(&d.Description), d.FormerNames
	r.sharing[v.ID] = d.Description
	r.accounted[v.ID], r.describedAt[v.ID] = max(r.accounted[v.ID], d.Accounted), d.At
	r.extend(v, d.Size)
	r.describeTrash(v, d)
}

func (r *restoration) describeTrash(v *volume, d wire.Described) {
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
func (r *restoration) extend(v *volume, size int64) {
	for v.Size = size; len(v.Records) < v.Units(); {
		v.Records = append(v.Records, &Unit{Unit: cluster.Unit{ID: cluster.UnitOf(v.ID, len(v.Records)), Born: r.p.Epoch}})
	}
	for _, u := range v.Records {
		v.stamp(u)
	}
	if !v.SizesUnknown {
		v.Written = nil
	} else if v.Written == nil {
		v.Written = &written{}
	}
}

// makeSpace deals with data that no description accounts for.
func (r *restoration) makeRoom(id cluster.VolumeID, found *reach) {
	v := r.volumes[id]
	switch {
	case v == nil:
		v = &volume{Volume: cluster.Volume{ID: id, Name: r.spareName(id), UnitSize: cluster.MaxUnitSize, Readers: []string{cluster.Nobody}, SizesUnknown: true}}
		r.volumes[id] = v
	case v.SizesUnknown:
	case found.units > len(v.Records), endOf(v.Layout(), found.used) > roundUp(v.Size, cluster.BlockSize):
		r.note(fact.Fact{Kind: fact.GrewToLastUnit, Name: v.Name})
	default:
		return
	}
	// It ends where the first unit begins that nothing shows it to have had.
	layout := v.Layout()
	units := max(found.units, layout.Units(endOf(layout, found.used)))
	r.extend(v, max(v.Size, layout.VolumeOffset(units, 0)))
	if v.SizesUnknown {
		v.Written = &found.written
		v.Written.Partly = len(r.gone) > 0 || r.anyOld
		if found.clone && !r.before(7) {
			v.Written.Inherits, v.Written.ParentEnds = true, found.parentEnds
		}
		r.note(fact.Fact{Kind: fact.SizesUnknown, Name: v.Name})
		if found.clone {
			r.note(fact.Fact{Kind: fact.ParentUnknown, Name: v.Name, On: r.before(7)})
		}
	}
}

// recoveredPrefix begins the names that a restore makes up.
const recoveredPrefix = "recovered-"

func (r *restoration) spareName(id cluster.VolumeID) string {
	name := fmt.Sprint(recoveredPrefix, id)
	for r.volumeNames[name] != nil {
		name += "_"
	}
	return name
}

// missedWhole reports whether nothing has described a volume since the last restore, as if that did not know of it.
func (r *restoration) missedWhole(v *volume) bool {
	return r.describedAt[v.ID] < r.line.lastRestore()
}

// separateNames leaves a name that has been used again with the volume that had it last, whose clients may return by it.
// A name that an earlier restore missed, and takeMissed has just dated, has had no clients since. Nor has a volume that it missed.
func (r *restoration) separateNames() {
	hadName := func(v *volume) cluster.Epoch {
		if v.Dates.Defined == r.p.Restored || r.missedWhole(v) {
			return 0
		}
		return v.Dates.Defined
	}
	inOrder := slices.SortedStableFunc(slices.Values(r.p.Volumes), func(a, b *volume) int { return cmp.Compare(hadName(a), hadName(b)) })
	bearers := map[string]int{}
	for _, v := range inOrder {
		bearers[v.Name]++
	}
	for _, v := range inOrder {
		r.redefined[v.ID] = r.redefined[v.ID] || r.missedWhole(v) && bearers[v.Name] > 1
	}
	clear(r.volumeNames)
	var older []*volume
	for _, v := range slices.Backward(inOrder) {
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
