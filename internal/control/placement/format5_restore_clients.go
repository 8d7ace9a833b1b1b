package placement

import (
	"maps"
	"slices"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/cluster/writers"
	"causeway/internal/control/fact"
	"causeway/internal/control/owners"
)

// doubtClients works out, for the volumes and for the names that have none now, who wrote last.
func (r *restoration5) doubtClients() {
	if r.before(5) {
		return
	}
	all := map[string]*owners.Unlisted{}
	for _, u := range r.p.Unlisted {
		all[u.Name] = &owners.Unlisted{Name: u.Name}
	}
	for _, name := range r.catalog.Vacated {
		all[name] = &owners.Unlisted{Name: name}
	}
	for _, v := range slices.Concat(r.backup.p.Volumes, r.p.Volumes) {
		all[v.Name] = &owners.Unlisted{Name: v.Name}
	}
	for _, v := range r.p.Volumes {
		u := r.lastWriter(v)
		if v.Trash != nil {
			continue // if it leaves the trash, nobody is vouched for
		}
		all[v.Name] = u
		r.recallClients(v, u)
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
	r.p.Unlisted = slices.SortedFunc(maps.Values(all), func(a, b *owners.Unlisted) int { return strings.Compare(a.Name, b.Name) })
	if slices.ContainsFunc(r.p.Volumes, func(v *volume) bool { _, restricted := r.Vouched(v.ID); return restricted }) {
		r.note(fact.Fact{Kind: fact.ClientsUnknown})
	}
}

// lastWriter checks a volume's recorded writer against its copies. A generation there that the records
// do not account for may be that of a later writer, of which no catalog had yet heard.
func (r *restoration5) lastWriter(v *volume) *owners.Unlisted {
	o, u := &v.Ownership, &owners.Unlisted{Name: v.Name, Written: v.LastWriter != ""}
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

// clientsOfBoth5 describes the clients of a volume that changed hands in two histories. It holds against them what either does.
func clientsOfBoth5(ours, theirs cluster.Clients) cluster.Description {
	return cluster.Description{Clients: cluster.Clients{
		Listed: slices.Concat(ours.Listed, theirs.Listed), Restricted: ours.Restricted || theirs.Restricted, Released: max(ours.Released, theirs.Released),
	}}
}

// recallClients brings the backup's client table up to date with a volume's description.
func (r *restoration5) recallClients(v *volume, u *owners.Unlisted) {
	d := r.sharing[v.ID].Clients
	complete := d.Complete && r.sharing[v.ID].Shared == v.Shared
	u.GuestsListed = complete && !v.Shared
	if v.Shared {
		u.Spared, u.Restricted, u.Vouched, u.Released = v.ID, d.Restricted, d.Vouched, d.Released
	}
	if v.Shared && d.Restricted {
		u.Written, u.Last = true, ""
	}
	described, guests := map[cluster.Remembered]bool{}, map[string]bool{}
	for _, c := range d.Listed {
		described[c], guests[c.Identity] = true, guests[c.Identity] || c.Guest
	}
	r.owners().EditClientTable(v.Name, func(records owners.ClientTable) owners.ClientTable {
		records = records.Forget(func(e owners.ClientRecord) bool { // it has since been readmitted, or the description has it as it is now
			return v.Shared && complete && !described[e.Remembered()] && (v.owned().Outdates(e) || e.Guest && guests[e.Identity])
		})
		for _, e := range records {
			delete(described, e.Remembered())
		}
		for _, c := range d.Listed {
			if described[c] {
				records = append(records, owners.LostRecord(c))
			}
			delete(described, c)
		}
		return records
	})
}

// keptDone returns the catalogs' outcomes, and marks the successes whose effects the restore may have lost. Every server hears
// of an outcome, but only a volume's own hear what became of it, and they may have been the ones that saved nothing.
//
// A description has the effect of every command up to its epoch, and of none after. No key is forgotten: by the time
// of a repeat, its volume's name may have passed to another.
func (r *restoration5) keptDone() (kept []cluster.Done) {
	described := map[cluster.VolumeID]cluster.Epoch{}
	for _, v := range slices.Concat(r.catalog.Volumes, r.catalog.Branches, r.catalog.Returned) {
		described[v.ID] = max(described[v.ID], v.At)
	}
	undone := r.undone()
	for _, d := range r.catalog.Done {
		undescribed := d.Volume != 0 && described[d.Volume] < d.Epoch && !r.Destroyed(d.Volume)
		listedAgain := r.deleted[d.Volume] && r.Volume(d.Volume) != nil // it was destroyed, but some of its data is left
		if !d.Refused && (undescribed || listedAgain || d.Loss != nil && undone(d)) {
			d = unknown(d)
		}
		kept = append(kept, d)
	}
	return kept
}

// recallDone adds the requests that only the catalogs remember. No entry before format 5 has any.
// A success outweighs a refusal, which can only be of a repeat that met a log without the first outcome.
// So does one whose effect is unknown. That also takes the place of the backup's record of it.
func (r *restoration5) recallDone() {
	known, succeeded, doubted := map[cluster.Nonce]bool{}, map[cluster.Nonce]bool{}, map[cluster.Nonce]cluster.Epoch{}
	done := r.keptDone()
	for _, d := range done {
		succeeded[d.Request] = succeeded[d.Request] || !d.Refused
		if d.Unknown {
			doubted[d.Request] = d.Epoch
		}
	}
	outweighed := func(a answer) bool {
		return a.Refusal != "" && (succeeded[a.Request] || doubted[a.Request] != 0 && a.Refusal != unknownAfterRestore)
	}
	answers := slices.DeleteFunc(slices.Clone(r.p.Answers), func(a answer) bool {
		return outweighed(a) || a.Loss != nil && doubted[a.Request] == a.Epoch
	})
	for _, a := range answers {
		known[a.Request] = true
	}
	for _, d := range done {
		a := answer{Request: d.Request, Epoch: d.Epoch, Loss: d.Loss, Volume: cluster.Volume{ID: d.Volume, Name: d.Name, Size: d.Size, UnitSize: d.UnitSize, Shared: d.Shared}}
		if v := r.Volume(d.Volume); v != nil {
			a.Volume.Readers, a.Volume.Writers = v.Readers, v.Writers
		}
		if d.Unknown {
			a.Refusal = unknownAfterRestore
		} else if d.Refused {
			a.Refusal = refusedBeforeRestore
		}
		if !known[d.Request] && !outweighed(a) {
			answers = append(answers, a)
		}
	}
	r.keepAnswers(answers)
}

// undone returns a test of whether the units, as they have been placed, go against a decision that their disks had saved.
// An accepted unit waits again if too many servers are gone. A copy that was given up is set aside again if it had yet to be deleted.
func (r *restoration5) undone() func(cluster.Done) bool {
	waiting, served, revived := false, map[cluster.Epoch]int{}, map[string]bool{}
	for u := range r.Units() {
		if waiting = waiting || u.Lost; !u.Lost {
			served[u.Accepted]++
		}
		for _, c := range r.copies[u.ID] {
			if (c.Standing == nil || !c.Standing.Quarantined) && slices.Contains(u.Retained(), c.server) {
				revived[r.Name(c.server)] = true
			}
		}
	}
	return func(d cluster.Done) bool {
		return waiting && served[d.Epoch] < d.Loss.Accepted || revived[d.Loss.Server]
	}
}
