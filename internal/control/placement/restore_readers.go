package placement

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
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
//
// A server keeps a vacated name even if its snapshot returns, as from the trash. So from level 9 such a name has the ID of
// the snapshot that was read by it, if there was only one. That snapshot alone is then no stranger to the name's readers.

// idMark stands between a vacated name and that ID. No snapshot's name has it.
const idMark = "#"

const vacatedIDsLevel cluster.Level = 9

// maxRetired bounds the retired names under one volume's name. More are summed up as owners.AnySnapshot.
const maxRetired = 64

// retired returns the retired names under a volume's name. bearer has that name now, and may be nil.
func (s *State) retired(name string, bearer *volume) []string {
	return namesOfRetired(s.retiredIDs(name, bearer))
}

func namesOfRetired(ids map[string]cluster.SnapshotID) []string {
	if len(ids) > maxRetired {
		return []string{owners.AnySnapshot}
	}
	return slices.Sorted(maps.Keys(ids))
}

// retiredIDs has the snapshot that each retired name stood for, or zero if there were several.
func (s *State) retiredIDs(name string, bearer *volume) map[string]cluster.SnapshotID {
	ids := map[string]cluster.SnapshotID{}
	add := func(was wire.NamedSnapshot) {
		var now cluster.Snapshot
		if bearer != nil {
			now, _ = bearer.export(was.Name)
		}
		if now.ID == 0 || now.ID != was.ID {
			noteID(ids, was)
		}
	}
	prefix := name + "@"
	for _, e := range s.p.SnapshotReaders {
		if snapshot, ofName := strings.CutPrefix(e.Export, prefix); ofName && !e.Scheduled {
			add(wire.NamedSnapshot{Name: snapshot, ID: e.Snapshot})
		}
	}
	for _, h := range s.p.HashedReaders {
		if snapshot, ofName := strings.CutPrefix(h.Export, prefix); ofName {
			add(wire.NamedSnapshot{Name: snapshot, ID: h.Snapshot})
		}
	}
	if u := s.UnlistedOn(name); u != nil {
		for _, was := range u.Snapshots {
			add(was)
		}
	}
	return ids
}

func noteID(ids map[string]cluster.SnapshotID, was wire.NamedSnapshot) {
	if other, known := ids[was.Name]; known && other != was.ID {
		was.ID = 0
	}
	ids[was.Name] = was.ID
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

// vacatedExports returns, as VOLUME@SNAPSHOT or VOLUME@SNAPSHOT#ID, the retired names under a name that no volume has.
func (s *State) vacatedExports(name string) (exports []string) {
	ids := s.retiredIDs(name, nil)
	for _, snapshot := range namesOfRetired(ids) {
		export := cluster.SnapshotExport(name, snapshot)
		if id := ids[snapshot]; id != 0 && s.Level() >= vacatedIDsLevel {
			export = fmt.Sprintf("%s%s%d", export, idMark, id)
		}
		exports = append(exports, export)
	}
	return exports
}

// recallRetired takes the retired names from the catalogs. One that has no ID stands for a snapshot unlike any other.
func (r *restoration) recallRetired() {
	add := func(volume string, gone wire.NamedSnapshot) {
		if !slices.Contains(r.snapshotNames[volume], gone) {
			r.snapshotNames[volume] = append(r.snapshotNames[volume], gone)
		}
	}
	for _, d := range slices.Concat(r.catalog.Volumes, r.catalog.Returned) {
		for _, snapshot := range d.Retired {
			add(d.Name, wire.NamedSnapshot{Name: snapshot})
		}
	}
	ids := map[string]cluster.SnapshotID{}
	for _, name := range r.catalog.Vacated {
		export, digits, _ := strings.Cut(name, idMark)
		id, _ := strconv.ParseUint(digits, 10, 64) // zero if there are none
		noteID(ids, wire.NamedSnapshot{Name: export, ID: cluster.SnapshotID(id)})
	}
	for _, export := range slices.Sorted(maps.Keys(ids)) {
		if volume, snapshot, isExport := strings.Cut(export, "@"); isExport {
			add(volume, wire.NamedSnapshot{Name: snapshot, ID: ids[export]})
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
