package owners

import "slices"

// Clients return by name, with their caches. To those of the old name a rename is a deletion, and to those of the new
// one it is another volume's return from the trash: both kinds are outdated, and every generation so far is fenced.
// An operator may also point a client of the old name at the new one, cache and all. So what is known of those goes along.

// PassClientsOn is called just before a volume takes another name: by a rename, from the trash, or as it is recovered.
func (t Change) PassClientsOn(v Volume, to string) {
	from := v.Name
	t.FenceAll(v)
	v.SharedAt = v.Ownership.Fence.Horizon
	t.copyClients(v, to)
	t.copyProcesses(v, to)
	t.ReturnToClientTables(v, to)
	for i, e := range t.clients.ClientTables[from] {
		// A socket serves a deleted volume's namesake, and its attach keeps the old processes off that. Marking one would shut all out.
		leftToAttach := e.kind == socketProcess && v.InTrash
		t.clients.ClientTables[from][i].Renamed = e.Renamed || e.Volume == v.ID && !leftToAttach && !e.mayStartAfresh()
	}
	t.copyUnlisted(from, to)
	if u := t.UnlistedOn(from); u != nil {
		u.Written = true
		if namesake, found := t.namesakeOf(v); !found || namesake.LastWriter != u.Last {
			u.Last = ""
		}
	}
	t.log.Announce(v.ID, NewOwner)
	v.LastWriter = ""
}

// copyClients adds the client table and hashed tags of a volume's name to another's. It leaves out the clients of a volume
// that has taken the name meanwhile, since those have no reason to follow.
func (t Change) copyClients(v Volume, to string) {
	from := v.Name
	namesake, hasNamesake := t.namesakeOf(v)
	listed, identities := map[ClientRecord]bool{}, map[string]bool{}
	for _, e := range t.clients.ClientTables[to] {
		listed[e], identities[e.Identity] = true, true
	}
	for _, e := range t.clients.ClientTables[from] {
		if hasNamesake && e.Volume == namesake.ID {
			continue
		}
		e.state = max(e.state, lost)
		if identities[e.Identity] || t.clients.Hashed[to].mention(e.Identity) {
			e.Outdated = true // or a guest would pass for the successor of the one that is outdated there
		}
		if e.kind != socketWriter && !listed[e] {
			listed[e] = true
			t.EditClientTable(to, func(r ClientTable) ClientTable { return append(r, e) })
		}
	}
	for _, tag := range t.clients.Hashed[from].Tags {
		t.hash(to, tag)
	}
	t.outdateHashedSharedWriters(to, func(ClientRecord) bool { return true }) // they are another volume's
	hashed := t.clients.Hashed[to]
	if sharedWriters := t.clients.Hashed[from].SharedWriters; sharedWriters.Volume == v.ID {
		hashed.SharedWriters = sharedWriterHashes{v.ID, slices.Clone(sharedWriters.Tags), slices.Clone(sharedWriters.Bare)}
	}
	hashed.Bare = distinct(slices.Concat(hashed.Bare, t.clients.Hashed[from].Bare))
	t.setHashed(to, hashed)
}

// copyUnlisted does the same for the clients that a restore has forgotten. If both names have some, nobody is vouched for.
func (t Change) copyUnlisted(from, to string) {
	t.UnlistedOn(to).forgetWriter()
	old := t.UnlistedOn(from)
	if old == nil {
		return
	}
	at, found := t.findUnlisted(to)
	if found {
		t.clients.Unlisted[at].Cleared, t.clients.Unlisted[at].First = nil, nil
		return
	}
	copied := *old
	copied.Name = to
	t.clients.Unlisted = slices.Insert(t.clients.Unlisted, at, &copied)
}

// namesakeOf returns the volume that has taken the name of one in the trash.
func (s View) namesakeOf(v Volume) (namesake Volume, found bool) {
	if !v.InTrash {
		return Volume{}, false
	}
	return s.cluster.VolumeByName(v.Name)
}

// CanRememberBoth reports whether the clients of two names would fit under the second.
func (s View) CanRememberBoth(from, to string) bool {
	records := len(s.clients.ClientTables[from]) + len(s.clients.ClientTables[to])
	tags := s.clients.Hashed[from].len() + s.clients.Hashed[to].len()
	return !s.HasClients(to) || records <= MaxClientRecords && tags <= MaxHashed
}
