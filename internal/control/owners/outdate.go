package owners

import "slices"

// Clients return by name, with their caches. So whenever other data comes under a name, whoever may have cached
// what it had before is outdated in the same entry. The kind of data makes no difference: a cache fits the zeros of a new
// volume no better than a clone's blocks, or a snapshot's.
//
// The log knows a name's clients in three ways, and all are covered. The client table's client records are marked. Those that a restore has
// forgotten lose their last writer (unlisted.go). Hashed tags are outdated on every volume of their name already.

// OutdateCaches is called when a volume's name comes to mean other data, with no new owner. Stale picks the client records that have not seen it.
func (t Change) OutdateCaches(v Volume, stale func(ClientRecord) bool) {
	t.outdateRecords(v.Name, v, stale)
	t.ForgetWriter(v)
}

// outdateRecords marks some of a name's client records as outdated on a volume.
func (t Change) outdateRecords(name string, v Volume, stale func(ClientRecord) bool) {
	t.outdateHashedSharedWriters(name, stale)
	r := t.clients.ClientTables[name]
	for i := range r {
		if stale(r[i]) {
			r[i].outdate(v.ID)
		}
	}
}

// OpenedBy reports whether a client record is to this volume, and UnseenBy whether it is to another of its name.
func (v Volume) OpenedBy(e ClientRecord) bool { return e.Volume == v.ID }
func (v Volume) UnseenBy(e ClientRecord) bool { return e.Volume != v.ID }

// OutdateOnNew keeps the clients of a name's earlier volumes off one that has just been made.
//
// An attach keeps its own old processes off it, even across a restart. To mark one would shut that socket's new
// processes out too, and only guards against a relay. So that is done only for a clone, which has data to harm.
// The same goes for a client that has left, and can take no new name.
func (t Change) OutdateOnNew(v Volume) {
	if t.before(7) || !t.HasClients(v.Name) {
		return
	}
	admitted := t.admittedTo(v)
	t.OutdateCaches(v, func(e ClientRecord) bool {
		spared := (e.kind == socketProcess || e.mayStartAfresh()) && v.Inherited == 0
		return v.UnseenBy(e) && !spared && !admitted[e.Identity]
	})
}

// admittedTo returns the identities that level 6 has let into a volume, and vouches for them.
// They may have it mounted, and an upgrade stops nobody.
func (t Change) admittedTo(v Volume) map[string]bool {
	admitted, forgotten := map[string]bool{}, t.UnlistedOn(v.Name)
	for _, e := range t.clients.ClientTables[v.Name] {
		if !v.OpenedBy(e) || !e.current() {
			continue
		}
		admitted[e.Identity] = true
		if !e.Untagged && e.kind != socketProcess && !forgotten.mayBeOutdated(e.Identity) {
			forgotten.clear(e.Identity)
		}
	}
	return admitted
}

// ReturnToClientTables is called as a volume leaves the trash or is renamed. It has data that the clients of other volumes of its
// new name have not seen. And if that is not its old name, its own clients will not learn of further writes.
func (t Change) ReturnToClientTables(v Volume, name string) {
	t.outdateRecords(name, v, v.UnseenBy)
	if name != v.Name {
		t.outdateRecords(v.Name, v, v.OpenedBy)
	}
}

// hasOutdated reports whether any client is outdated on a volume, or may be.
func (s View) hasOutdated(v Volume) bool {
	return slices.ContainsFunc(s.clients.ClientTables[v.Name], v.Outdates) || len(s.clients.Hashed[v.Name].Tags) > 0 || s.keepsUnlistedOut(v)
}
