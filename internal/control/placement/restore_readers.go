package placement

import (
	"slices"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
)

// No catalog lists snapshots' readers, so after a restore anybody may have been reading any snapshot that it knows of.
// Another snapshot of such a name is therefore only for the identities that an operator has readmitted.
//
// A snapshot may also have come and gone since the backup. So a name that has outlived its snapshot, and has a reader, is retired,
// and the catalogs keep it: in the description of the volume that now has the volume's name, or else among the vacated names.

// maxRetired bounds the retired names under one volume's name. More are summed up as owners.AnySnapshot.
const maxRetired = 64

// retired returns the retired names under a volume's name. bearer has that name now, and may be nil.
func (s *State) retired(name string, bearer *volume) (names []string) {
	add := func(was wire.NamedSnapshot) {
		var now cluster.Snapshot
		if bearer != nil {
			now, _ = bearer.export(was.Name)
		}
		if now.ID == 0 || now.ID != was.ID {
			names = append(names, was.Name)
		}
	}
	prefix := name + "@"
	for _, e := range s.p.SnapshotReaders {
		if snapshot, ofName := strings.CutPrefix(e.Export, prefix); ofName && !e.Scheduled {
			add(wire.NamedSnapshot{Name: snapshot, ID: e.Snapshot})
		}
	}
	if u := s.UnlistedOn(name); u != nil {
		for _, was := range u.Snapshots {
			add(was)
		}
	}
	names = distinct(names)
	if len(names) > maxRetired {
		return []string{owners.AnySnapshot}
	}
	return names
}

// noteRetired is called in an epoch that changes the volume of a name, or its snapshots.
func (t *txn) noteRetired(name string) {
	if v := t.volumeNames[name]; v != nil {
		v.Retired = t.retired(name, v)
		return
	}
	open := t.epoch()
	open.vacated = append(open.vacated, t.vacatedExports(name)...)
}

// vacatedExports returns, as VOLUME@SNAPSHOT, the retired names under a name that no volume has.
func (s *State) vacatedExports(name string) (exports []string) {
	for _, snapshot := range s.retired(name, nil) {
		exports = append(exports, name+"@"+snapshot)
	}
	return exports
}

// recallRetired takes the retired names from the catalogs. Each stands for a snapshot with no ID, which is so unlike any other.
func (r *restoration) recallRetired() {
	add := func(volume, snapshot string) {
		if gone := (wire.NamedSnapshot{Name: snapshot}); !slices.Contains(r.snapshotNames[volume], gone) {
			r.snapshotNames[volume] = append(r.snapshotNames[volume], gone)
		}
	}
	for _, d := range slices.Concat(r.catalog.Volumes, r.catalog.Returned) {
		for _, snapshot := range d.Retired {
			add(d.Name, snapshot)
		}
	}
	for _, name := range r.catalog.Vacated {
		if volume, snapshot, isExport := strings.Cut(name, "@"); isExport {
			add(volume, snapshot)
		}
	}
}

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
