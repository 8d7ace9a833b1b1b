package placement

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
)

// A restore without some disk may go by an old description of a volume, and the log then repeats that at ever later
// epochs. So when the disk returns, it does not matter which description was saved last:
//
//   - The larger size holds, since no volume shrinks.
//   - Of what an operator sets, the later word holds. But if each history changed the access lists
//     without the other's changes, only what both allow does: an edit of one entry repeats all the others.
//   - If the volume changed hands both in the history that was missed and since, each of
//     those writers has missed the other's writes. It then has no owner, and the bars of both.

// date notes what a decision about a volume has changed.
func (t *txn) date(v *volume, action Action) {
	if t.before(5) {
		return
	}
	switch now := t.epoch().epoch; action {
	case ActionCreate:
		v.Dates = datedAt(now)
		if v.Shared && t.unlistedOn(v.Name) != nil {
			t.forgetWriter(v)
		}
	case ActionAccess:
		v.Dates.Listed = now
	case ActionTrash:
		v.Dates.Defined = now
	case ActionShare, ActionUndelete:
		v.Dates.Defined = now
		t.forgetWriter(v)
	}
}

// dateOwners notes the changes of owners and bars in the open epoch.
func (t *txn) dateOwners() {
	for _, id := range t.open.owners {
		if v := t.volumes[id]; v != nil && !t.before(5) {
			v.Dates.Handed = t.open.epoch
		}
	}
}

func datedAt(e cluster.Epoch) cluster.Dates { return cluster.Dates{Defined: e, Listed: e, Handed: e} }

// dateVolumes gives the volumes of an earlier release what it did not keep.
func (t *txn) dateVolumes() {
	for _, v := range t.p.Volumes {
		v.Dates, v.LastWriter = datedAt(t.p.Epoch), v.Ownership.ownerName()
	}
}

// dated does the same for a description, and makes its Accounted cover its owner.
func (r *restoration) dated(d wire.Described) wire.Described {
	if r.before(5) {
		return d
	}
	if d.Dates.Handed == 0 && d.Dates.Unseen == nil {
		d.Dates, d.LastWriter = datedAt(d.At), (&Ownership{Owner: d.Owner}).ownerName()
	}
	if d.Owner != nil {
		d.Accounted = max(d.Accounted, d.Owner.Generation)
	}
	return d
}

// returned lists the descriptions from before the last restore, oldest first. That restore may have had an older backup than this one.
func (r *restoration) returned() []wire.Described {
	all := slices.Clone(r.catalog.Returned) // no entry before format 5 has any
	if b := &r.backup.p; !r.before(5) && b.Epoch < r.backup.lastRestore(r.catalog) {
		for _, v := range b.Volumes {
			all = append(all, wire.Described{Description: r.description(v), At: b.Epoch})
		}
	}
	slices.SortStableFunc(all, func(a, b wire.Described) int { return cmp.Compare(a.At, b.At) })
	return all
}

// catchUp adds what a description has that an earlier restore did not see.
func (r *restoration) catchUp(d wire.Described) {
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
func (r *restoration) merge(v *volume, d wire.Described, apart cluster.Unseen) {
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
		r.sharing[v.ID] = clientsOfBoth(r.sharing[v.ID].Clients, d.Clients)
		v.Dates.Handed = r.p.Restored // so that no description is taken to come after this
	case d.Dates.Handed > v.Dates.Handed:
		o.Owner, o.Barred, v.LastWriter, v.Dates.Handed = d.Owner, d.Barred, d.LastWriter, d.Dates.Handed
		r.accounted[v.ID], r.sharing[v.ID] = d.Accounted, d.Description
	}
	r.extend(v, v.Size)
}

func (r *restoration) catchUpLists(v *volume, d wire.Described, bothChanged bool) {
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

func (r *restoration) catchUpSize(v *volume, d wire.Described) {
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
func (r *restoration) noteUnseen(v *volume, highest cluster.Generation) {
	unseen := cluster.Unseen{After: r.describedAt[v.ID], Before: r.p.Restored, Accounted: max(r.accounted[v.ID], highest)}
	v.Dates.Unseen = append(slices.Clip(v.Dates.Unseen), unseen)
}

// recallVolumes starts each volume from what the backup knows of it.
func (r *restoration) recallVolumes() {
	for _, v := range r.backup.p.Volumes {
		r.accounted[v.ID], r.describedAt[v.ID] = v.Ownership.accounted(), cmp.Or(r.backup.p.Forked, r.backup.p.Epoch)
		if !r.before(5) {
			r.sharing[v.ID] = r.description(v)
			v.LastWriter = r.sharing[v.ID].LastWriter
		}
	}
}

// accountedOn returns the highest generation that a copy can know while the volume's writers are as its records have them.
// A restore skips generations, so what was accounted for after one says nothing of a copy that it left out.
func (r *restoration) accountedOn(v *volume, c found) cluster.Generation {
	for _, u := range v.Dates.Unseen {
		if c.heard() < u.Before {
			return min(u.Accounted, r.accounted[v.ID])
		}
	}
	return r.accounted[v.ID]
}
