package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// No catalog lists snapshots' readers, so after a restore anybody may have been reading any snapshot that it knows of.
// Another snapshot of such a name is therefore only for the identities that an operator has readmitted.

// noteSnapshotNames adds what the names stand for now. A schedule never uses a name again.
func (r *restoration) noteSnapshotNames() {
	for _, v := range r.p.Volumes {
		for _, p := range v.Snapshots.List {
			named := wire.NamedSnapshot{Name: p.Name, ID: p.ID}
			reusable := p.State == cluster.SnapshotReady && len(p.Periods) == 0
			if reusable && !r.before(7) && !slices.Contains(r.snapshotNames[v.Name], named) {
				r.snapshotNames[v.Name] = append(r.snapshotNames[v.Name], named)
			}
		}
	}
}

// recallSnapshotNames begins with the backup's, and those of its own restores.
func (r *restoration) recallSnapshotNames() {
	r.snapshotNames = map[string][]wire.NamedSnapshot{}
	for _, u := range r.p.Unlisted {
		r.snapshotNames[u.Name] = slices.Clone(u.Snapshots)
	}
	r.noteSnapshotNames()
}

// refusesReader reports whether an identity may have been reading another snapshot of a name before the restore.
func (u *unlisted) refusesReader(identity string, reads wire.NamedSnapshot) bool {
	if u == nil || slices.Contains(u.Readers, identity) || slices.Contains(u.Readers, cluster.Principal(identity)) {
		return false
	}
	return slices.ContainsFunc(u.Snapshots, func(was wire.NamedSnapshot) bool { return was.Name == reads.Name && was.ID != reads.ID })
}

// readmitReader reports whether the identity was in doubt.
func (u *unlisted) readmitReader(identity string) bool {
	if u == nil || len(u.Snapshots) == 0 || slices.Contains(u.Readers, identity) {
		return false
	}
	u.Readers = append(slices.Clone(u.Readers), identity)
	return true
}
