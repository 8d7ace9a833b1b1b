package placement

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
	"causeway/internal/control/owners"
)

// A restore without some disk may go by an old description of a volume, and the log then repeats that at ever later
// epochs. So when the disk returns, it does not matter which description was saved last:
//
//   - The larger size holds, since no volume shrinks.
//   - If nothing about the volume has changed since, and nobody has written to it, the disk's description is simply the later one.
//   - Otherwise the volume stays as it is, but nobody gains by what was missed. If that changed its access lists, it is
//     closed until an operator sets them. If that changed its hands, it has no last writer, and the bars of both.

// date notes what a decision about a volume has changed.
func (t *txn) date(v *volume, action Action) {
	if t.before(5) {
		return
	}
	switch now := t.epoch().epoch; action {
	case ActionCreate:
		v.Dates = datedAt(now)
		if v.Shared && t.UnlistedOn(v.Name) != nil {
			t.owners().ForgetWriter(v.owned())
		}
	case ActionAccess:
		v.Dates.Listed = now
	case ActionTrash, ActionRename, ActionCopies, ActionLimit:
		v.Dates.Defined = now
	case ActionShare, ActionUndelete:
		v.Dates.Defined = now
		if action == ActionShare || !t.returnsAsShared(v) {
			t.owners().ForgetWriter(v.owned())
		}
	}
}

// returnsAsShared reports whether a volume that leaves the trash is to the clients that a restore forgot what it was
// before: shared, and with the only data that their name has had. Whatever else comes under a name ends its Spared.
func (t *txn) returnsAsShared(v *volume) bool {
	u := t.UnlistedOn(v.Name)
	return !t.before(7) && v.Shared && u != nil && u.Spared == v.ID && v.Swapped < t.p.Restored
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
		v.Dates, v.LastWriter = datedAt(t.p.Epoch), v.Ownership.OwnerName()
	}
}

// dated does the same for a description, and makes its Accounted cover its owner.
func (r *restoration) dated(d wire.Described) wire.Described {
	if d.Dates.Handed == 0 && d.Dates.Unseen == nil {
		d.Dates, d.LastWriter = datedAt(d.At), (&owners.Ownership{Owner: d.Owner}).OwnerName()
	}
	if d.Owner != nil {
		d.Accounted = max(d.Accounted, d.Owner.Generation)
	}
	return d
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
	r.catchUpSize(v, d)
	r.catchUpSnapshots(v, d, *unseen)
	v.Series, v.FormerNames = cmp.Or(v.Series, d.Series), distinct(slices.Concat(v.FormerNames, d.FormerNames))
	if d.Inherited > v.Inherited { // it was recovered without knowing that it is a clone
		v.Parent, v.Inherited = d.Parent, d.Inherited
	}
	v.Flattened = cmp.Or(v.Flattened, d.Flattened)
	r.catchUpRollback(v, d, *unseen)
	v.catchUpArchives(d.Archives)
	v.Swapped, v.SharedAt = max(v.Swapped, d.Swapped), max(v.SharedAt, d.SharedAt)
	if max(v.Dates.Defined, v.Dates.Listed, v.Dates.Handed) <= unseen.After && !r.writtenSince(v, *unseen) {
		r.takeMissed(v, d, *unseen)
	} else {
		r.passOver(v, d, *unseen)
	}
	r.extend(v, v.Size)
	unseen.After, unseen.Accounted = d.At, max(unseen.Accounted, d.Accounted)
}

func (r *restoration) catchUpSnapshots(v *volume, d wire.Described, unseen cluster.Unseen) {
	missed := r.describedSnapshots(&d.Description)
	set, doubt := v.Snapshots.With(missed, unseen.After).WithSchedule(missed)
	v.Snapshots = set
	if doubt {
		r.note(fact.Fact{Kind: fact.SchedulesDiffer, Name: v.Name})
	}
}

// writtenSince reports whether a client has written to a volume since an earlier restore. No date shows that of a shared volume.
func (r *restoration) writtenSince(v *volume, restore cluster.Unseen) bool {
	return r.anyCopy(v, func(c found) bool { return c.Head.Epoch >= restore.Before && c.Written > restore.Accounted })
}

// takeMissed dates what it takes with this restore, so that no other description passes for a later one.
func (r *restoration) takeMissed(v *volume, d wire.Described, missed cluster.Unseen) {
	if missed.Has(d.Dates.Defined) {
		if d.Name != v.Name {
			r.note(fact.Fact{Kind: fact.MissedRename, Name: v.Name, Other: d.Name})
			v.FormerNames = distinct(append(slices.Clone(v.FormerNames), v.Name))
		}
		r.redefined[v.ID] = d.Name != v.Name || d.Shared != v.Shared || v.Trash != nil
		v.Name, v.Shared, v.Copies, v.Dates.Defined = d.Name, d.Shared, d.Copies, r.p.Restored
		v.Limits = d.Limits
		r.describeTrash(v, d)
	}
	if missed.Has(d.Dates.Listed) {
		v.Readers, v.Writers, v.Given, v.Dates.Listed = d.Readers, d.Writers, d.Given, r.p.Restored
	}
	if missed.Has(d.Dates.Handed) {
		v.Ownership.Owner, v.Ownership.Barred, v.LastWriter, v.Dates.Handed = d.Owner, d.Barred, d.LastWriter, r.p.Restored
		r.accounted[v.ID], r.sharing[v.ID] = d.Accounted, d.Description
	}
}

// passOver leaves a volume as it is, and shuts out whom the changes that were missed may have.
func (r *restoration) passOver(v *volume, d wire.Described, missed cluster.Unseen) {
	sameLists := slices.Equal(v.Readers, d.Readers) && slices.Equal(v.Writers, d.Writers)
	if missed.Has(d.Dates.Listed) && !sameLists {
		r.closeVolume(v)
	}
	if missed.Has(d.Dates.Handed) {
		r.disown(d)
	}
	for i, done := range r.catalog.Done {
		if done.Volume == v.ID && !done.Refused && missed.Has(done.Epoch) {
			r.catalog.Done[i] = unknown(done)
		}
	}
}

// disown deals with a volume that changed hands in another history. Each history's writers have missed the other's writes.
func (r *restoration) disown(d wire.Described) {
	v := r.volumes[d.ID]
	if v == nil {
		return
	}
	v.Ownership.Owner, v.LastWriter, v.Dates.Handed = nil, "", r.p.Restored
	v.Ownership.Barred = distinct(slices.Concat(v.Ownership.Barred, d.Barred))
	both := owners.ClientsOfBoth(r.sharing[v.ID].Clients, d.Clients)
	both.Processes = slices.Concat(r.sharing[v.ID].Processes, d.Processes)
	r.sharing[v.ID] = both
}

func (r *restoration) catchUpSize(v *volume, d wire.Described) {
	switch {
	case d.SizesUnknown:
	case v.SizesUnknown && d.Units() >= len(v.Records):
		v.Size, v.UnitSize, v.Stripe, v.SizesUnknown = d.Size, d.UnitSize, d.Stripe, false
		r.note(fact.Fact{Kind: fact.BackAsDescribed, Name: d.Name, Size: d.Size, UnitSize: d.UnitSize})
	case v.Layout() == d.Layout() && d.Size > v.Size:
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
		r.accounted[v.ID], r.describedAt[v.ID] = v.Ownership.Accounted(), r.line.backupEpoch()
		r.sharing[v.ID] = r.description(v)
		v.LastWriter = r.sharing[v.ID].LastWriter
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
