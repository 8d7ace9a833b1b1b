package placement

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/cluster/writers"
	"causeway/internal/control/fact"
	"causeway/internal/control/owners"
)

// vacated returns, for the catalogs, the names that have clients and no volume. Nothing else would tell a restore of those.
func (s *State) vacated() []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(s.p.ClientTables)), maps.Keys(s.p.Hashed))
	for _, u := range s.p.Unlisted {
		names = append(names, u.Name)
	}
	hasVolume := func(name string) bool { return s.volumeNames[name] != nil }
	names = slices.DeleteFunc(names, hasVolume)
	var read []string
	for _, u := range s.p.Unlisted {
		if len(u.Snapshots) > 0 && !hasVolume(u.Name) {
			read = append(read, u.Name)
		}
	}
	for _, e := range s.p.SnapshotReaders {
		if name, _, _ := cluster.SplitExport(e.Export); !hasVolume(name) {
			read = append(read, name)
		}
	}
	for _, h := range s.p.HashedReaders {
		if name, _, _ := cluster.SplitExport(h.Export); !hasVolume(name) {
			read = append(read, name)
		}
	}
	for _, name := range distinct(read) {
		names = append(names, s.vacatedExports(name)...)
	}
	return distinct(names)
}

// doubtClients works out, for the volumes and for the names that have none now, who wrote last.
func (r *restoration) doubtClients() {
	all := map[string]*owners.Unlisted{}
	for _, u := range r.p.Unlisted {
		all[u.Name] = &owners.Unlisted{Name: u.Name}
	}
	for _, vacated := range r.catalog.Vacated {
		name, _, _ := cluster.SplitExport(vacated)
		all[name] = &owners.Unlisted{Name: name}
	}
	for _, v := range slices.Concat(r.backup.p.Volumes, r.p.Volumes) {
		all[v.Name] = &owners.Unlisted{Name: v.Name}
	}
	for _, v := range r.p.Volumes {
		u := r.lastWriter(v)
		r.owners().RecallProcesses(v.Name, r.sharing[v.ID].Processes)
		if v.Trash != nil {
			continue // if it leaves the trash, nobody is vouched for
		}
		all[v.Name] = u
		r.owners().RecallClients(v.owned(), u, r.sharing[v.ID], r.redefined[v.ID])
		// Whatever the backup's client table holds against the last writer has since been cleared: see LastWriterOf.
		// What the description lists has not. That is an earlier run, which may only be frozen, or a client that is no guest.
		r.owners().EditClientTable(v.Name, func(records owners.ClientTable) owners.ClientTable {
			return records.Forget(func(e owners.ClientRecord) bool {
				return u.Last != "" && e.Identity == u.Last && e.OutdatedOn(v.ID) && !slices.Contains(r.sharing[v.ID].Clients.Listed, e.Remembered())
			})
		})
		if r.sharing[v.ID].GuestsOnly && u.Last != "" { // as if one of its guests had been the first to write
			u.First, u.Last = &owners.FirstWriter{Identity: u.Last}, ""
		}
	}
	for _, v := range r.p.Volumes {
		for _, name := range v.FormerNames { // as with ClientRecord.Renamed
			all[name] = cmp.Or(all[name], &owners.Unlisted{Name: name})
			all[name].Written = true
		}
	}
	r.recallRetired()
	r.noteSnapshotNames()
	for name, u := range all {
		u.Snapshots = r.snapshotNames[name]
	}
	r.p.Unlisted = slices.SortedFunc(maps.Values(all), func(a, b *owners.Unlisted) int { return strings.Compare(a.Name, b.Name) })
	for name, v := range r.volumeNames {
		v.Retired = r.retired(name, v)
	}
	if slices.ContainsFunc(r.p.Volumes, func(v *volume) bool { _, restricted := r.Vouched(v.ID); return restricted }) {
		r.note(fact.Fact{Kind: fact.ClientsUnknown})
	}
}

// lastWriter checks a volume's recorded writer against its copies. A generation there that the records
// do not account for may be that of a later writer, of which no catalog had yet heard.
func (r *restoration) lastWriter(v *volume) *owners.Unlisted {
	o, u := &v.Ownership, &owners.Unlisted{Name: v.Name, Written: v.LastWriter != "" || v.Inherited > 0}
	var highest, unaccounted cluster.Generation
	for _, unit := range v.Records {
		for _, c := range r.copies[unit.ID] {
			// A head shows no write: a resync leaves one too.
			highest, u.Written = max(highest, c.Generation), u.Written || c.Generation != 0 || !c.Empty
			if c.Generation > r.accountedOn(v, c) {
				unaccounted = max(unaccounted, c.Generation)
			}
		}
	}
	switch {
	case unaccounted == 0:
	case o.Owner != nil && unaccounted < o.Owner.Generation: // it went on without a copy that somebody else may have written
		o.Owner, v.LastWriter = nil, ""
	case o.Owner != nil && writers.Overtakable(unaccounted):
		owner := *o.Owner
		owner.Generation = unaccounted // so an attach goes on only if that generation is its own
		o.Owner, v.LastWriter = &owner, ""
	default:
		v.LastWriter = ""
	}
	r.noteUnseen(v, highest)
	u.Last = v.LastWriter
	return u
}
