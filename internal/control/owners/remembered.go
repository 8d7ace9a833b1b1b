package owners

import (
	"slices"

	"causeway/internal/cluster"
)

// One identity can be several clients: a tool and a guest, or two runs of a guest. So a volume's description has
// the client table's own entries, and a restore puts them back. The client table's rules then hold for them as they did before.
//
// A description is saved when the owner changes, and not for each connection. But a guest becomes the owner as it opens,
// so the guests are all there. So are a shared volume's outdated clients, since no write there outdates anybody.

func (v *ClientRecord) Remembered() cluster.Remembered {
	return cluster.Remembered{
		Identity: v.Identity, Start: v.Start, Boot: v.Boot, Generation: v.Generation,
		Volume: v.Volume, Outdated: v.Outdated, Replaced: v.Replaced, Guest: v.Guest, Untagged: v.Untagged,
		Departed: v.Untagged && v.Departed(),
	}
}

func LostRecord(c cluster.Remembered) ClientRecord {
	state := lost
	if c.Departed {
		state = departed
	}
	return ClientRecord{
		Writer: cluster.Writer{Identity: c.Identity, Start: c.Start, Generation: c.Generation, Untagged: c.Untagged},
		Boot:   c.Boot, Volume: c.Volume, Guest: c.Guest, state: state, staleness: staleness{Outdated: c.Outdated, Replaced: c.Replaced},
	}
}

func (s View) DescribeClients(v Volume) (d cluster.Clients) {
	if v.InTrash {
		return d
	}
	r, u := s.clients.ClientTables[v.Name], s.UnlistedOn(v.Name)
	tool := s.outdatedBesideGuest(v)
	described := func(e ClientRecord) bool { return e.Guest || tool(e) } // outdated guests too: a release with no bar keeps those, and nothing that only stands for them
	if v.Shared {
		followed := r.followedRuns() // without its successor, such a run would shut every start out
		described = func(e ClientRecord) bool { return v.Outdates(e) || e.Guest && followed[e.Identity] }
	}
	for _, e := range r {
		if described(e) && e.kind != socketProcess {
			d.Listed = append(d.Listed, e.Remembered())
		}
	}
	if hashed := s.clients.Hashed[v.Name]; v.Shared || hashed.mention(v.LastWriter) {
		d.Hashed = hashed.Changed
	}
	d.Complete = v.Shared || u == nil || u.GuestsListed || slices.Contains(u.Cleared, v.LastWriter)
	d.NamesGuests = s.cluster.Level() >= 8 && len(s.clients.Hashed[v.Name].Tags) == 0 && !u.mayHideGuests()
	if v.Shared && u != nil {
		d.Vouched, d.Restricted = s.Vouched(v.ID)
		d.Released = u.Released
	}
	if !v.Shared && v.LastWriter == "" && s.cluster.Level() >= 7 { // its copies may be empty, so nothing else would tell a restore
		d.Restricted = s.hasOutdated(v)
	}
	return d
}

// ClientsOfBoth describes the clients of a volume that changed hands in two histories. It holds against them what either does.
func ClientsOfBoth(ours, theirs cluster.Clients) cluster.Description {
	return cluster.Description{Clients: cluster.Clients{
		Listed: slices.Concat(ours.Listed, theirs.Listed), Restricted: ours.Restricted || theirs.Restricted, Released: max(ours.Released, theirs.Released),
	}}
}

// RecallClients brings the backup's client table up to date with a volume's description.
func (t Change) RecallClients(v Volume, u *Unlisted, description cluster.Description, redefined bool) {
	d := description.Clients
	complete := d.Complete && description.Shared == v.Shared
	u.GuestsListed, u.NamesGuests = complete && !v.Shared, d.NamesGuests && !redefined
	if v.Shared {
		u.Spared, u.Restricted, u.Vouched, u.Released = v.ID, d.Restricted, d.Vouched, d.Released
	}
	if d.Restricted {
		u.Written, u.Last = true, ""
	}
	// The backup lacks some outdated tags, or this restore outdates all. Only a restore's own rule then keeps them out, so it must spare nobody who may be one.
	if d.Hashed > t.clients.Hashed[v.Name].Changed || redefined {
		u.Written, u.Last, u.GuestsListed = true, "", false
		u.Restricted, u.Vouched = v.Shared, nil
	}
	described, guests := map[cluster.Remembered]bool{}, map[string]bool{}
	for _, c := range d.Listed {
		described[c], guests[c.Identity] = true, guests[c.Identity] || c.Guest
	}
	t.EditClientTable(v.Name, func(records ClientTable) ClientTable {
		records = records.Forget(func(e ClientRecord) bool { // it has since been readmitted, or the description has it as it is now
			return v.Shared && complete && !described[e.Remembered()] && (v.Outdates(e) || e.Guest && guests[e.Identity])
		})
		for _, e := range records {
			delete(described, e.Remembered())
		}
		for _, c := range d.Listed {
			if described[c] {
				records = append(records, LostRecord(c))
			}
			delete(described, c)
		}
		return records
	})
}
