package backup

import (
	"cmp"
	"slices"
)

// A volume's backups are in the order of their snapshots. But snapshots' IDs rise only while the cluster is not reverted or
// restored from rival disks, and it cannot know that it was. So each backup is ranked against those that it finds in
// the place as it begins, and its record names any whose order it cannot tell. No command guesses that.

// compareAge sorts two backups of one origin, oldest first. Only precedes says whether that order is known.
func compareAge(x, y Backup) int {
	return cmp.Or(cmp.Compare(x.record.History, y.record.History), cmp.Compare(x.Snapshot.ID, y.Snapshot.ID), cmp.Compare(x.ID, y.ID))
}

// precedes reports whether a backup is known to be of the same volume as another, and older.
func (b Backup) precedes(o Backup) bool {
	unordered := slices.Contains(b.record.Unordered, o.ID) || slices.Contains(o.record.Unordered, b.ID)
	return b.Origin == o.Origin && compareAge(b, o) < 0 && !unordered
}

// predates reports whether every sign says that a backup has older data than one of another volume of its cluster.
// The order of the backups does not, since a volume that gets a name may copy a snapshot from before the other's time.
func (b Backup) predates(o Backup) bool {
	return b.VolumeID < o.VolumeID && b.Snapshot.ID <= o.Snapshot.ID && !b.Snapshot.Taken.After(o.Snapshot.Taken)
}

// disputed reports whether two backups are of different histories, and a later one could not place itself after either.
// The cluster may then have returned to the earlier history.
func disputed(x, y Backup, later []Backup) bool {
	return x.record.History != y.record.History && slices.ContainsFunc(later, func(b Backup) bool {
		return slices.Contains(b.record.Unordered, x.ID) && slices.Contains(b.record.Unordered, y.ID)
	})
}

// rank sets a new record's History and Unordered. fresh means that its snapshot was taken after the last look.
func (c *creation) rank(r *record, fresh bool) {
	for _, b := range filter(c.backups, Backup.unknown) { // its records may come back, and show any history
		r.Unordered = append(r.Unordered, b.ID)
	}
	seen := filter(c.backups, func(b Backup) bool { return b.Origin == c.origin })
	if len(seen) == 0 {
		return
	}
	last := seen[len(seen)-1]
	r.History = last.record.History
	switch {
	case !fresh:
		r.Unordered = append(r.Unordered, c.unordered(describe(r, Unfinished), seen)...)
	case r.Snapshot.ID <= last.Snapshot.ID: // it is the latest, whatever its ID
		c.Notef("The cluster has gone back since backup %s, which may have writes that the volume lacks.", last.Ref())
		r.History++
	}
}

// unordered returns the IDs of the backups that may be either older or newer than a new one of an existing snapshot.
//
// One that began earlier and has a lower ID is older, unless the cluster has left its history for an earlier one.
// A higher ID proves nothing, since it may be of a history that was lost, unless the volume still has that snapshot too.
// Nor does it help that such a backup precedes an older one: the cluster may have returned to its history.
func (c *creation) unordered(next Backup, seen []Backup) (ids []string) {
	held := filter(seen, c.holds)
	abandoned := func(b Backup) bool {
		return !c.holds(b) && slices.ContainsFunc(held, func(h Backup) bool {
			return h.record.History < b.record.History && h.Snapshot.ID >= b.Snapshot.ID
		})
	}
	isOlder := func(b Backup) bool {
		return b.Snapshot.ID < next.Snapshot.ID && !abandoned(b) || b.Snapshot.is(next.Snapshot)
	}
	for _, b := range seen {
		isNewer := compareAge(next, b) < 0 && c.holds(b)
		if !isNewer && !isOlder(b) {
			ids = append(ids, b.ID)
		}
	}
	return ids
}
