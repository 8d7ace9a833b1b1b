package placement

import "slices"

// Clients return by name, with their caches. So whenever other data comes under a name, whoever may have cached
// what it had before is outdated in the same entry. The kind of data makes no difference: a cache fits the zeros of a new
// volume no better than a clone's blocks, or a snapshot's.
//
// The log knows a name's clients in three ways, and all are covered. The client table's client records are marked. Those that a restore has
// forgotten lose their last writer (unlisted.go). Hashed tags are outdated on every volume of their name already.

// outdateCaches is called when a volume's name comes to mean other data, with no new owner. Stale picks the client records that have not seen it.
func (t *txn) outdateCaches(v *volume, stale func(clientRecord) bool) {
	t.outdateRecords(v.Name, v, stale)
	t.forgetWriter(v)
}

// outdateRecords marks some of a name's client records as outdated on a volume.
func (t *txn) outdateRecords(name string, v *volume, stale func(clientRecord) bool) {
	t.outdateHashedSharedWriters(name, stale)
	r := t.p.ClientTables[name]
	for i := range r {
		if stale(r[i]) {
			r[i].outdate(v.ID)
		}
	}
}

// openedBy reports whether a client record is to this volume, and unseenBy whether it is to another of its name.
func (v *volume) openedBy(e clientRecord) bool { return e.Volume == v.ID }
func (v *volume) unseenBy(e clientRecord) bool { return e.Volume != v.ID }

// outdateOnNew keeps the clients of a name's earlier volumes off one that has just been made.
//
// An attach keeps its own old processes off it, even across a restart. To mark one would shut that socket's new
// processes out too, and only guards against a relay. So that is done only for a clone, which has data to harm.
// The same goes for a client that has left, and can take no new name.
func (t *txn) outdateOnNew(v *volume) {
	if t.before(7) || !t.hasClients(v.Name) {
		return
	}
	admitted := t.admittedTo(v)
	t.outdateCaches(v, func(e clientRecord) bool {
		spared := (e.Process || e.mayStartAfresh()) && v.Inherited == 0
		return v.unseenBy(e) && !spared && !admitted[e.Identity]
	})
}

// admittedTo returns the identities that level 6 has let into a volume, and vouches for them.
// They may have it mounted, and an upgrade stops nobody.
func (t *txn) admittedTo(v *volume) map[string]bool {
	admitted, forgotten := map[string]bool{}, t.unlistedOn(v.Name)
	for _, e := range t.p.ClientTables[v.Name] {
		if !v.openedBy(e) || !e.current() {
			continue
		}
		admitted[e.Identity] = true
		if !e.Untagged && !e.Process && !forgotten.mayBeOutdated(e.Identity) {
			forgotten.clear(e.Identity)
		}
	}
	return admitted
}

// outdateOnUnwritten does that, at the upgrade to level 7, for the volumes that were made before. A first write has done it for the others.
func (t *txn) outdateOnUnwritten() {
	inTrash := map[string]bool{}
	for _, v := range t.trash {
		inTrash[v.Name] = true
	}
	for _, v := range t.p.Volumes {
		if v.Trash != nil || v.Shared || v.LastWriter != "" {
			continue
		}
		// A restore doubts the clients of every name. Those of an empty volume that it found have seen no other data, unless it has had a namesake.
		foundEmpty := v.Inherited == 0 && v.Records[0].Born <= t.p.Restored
		anyDestroyed := len(t.p.Destroyed) > 0 // nothing keeps their names
		if !foundEmpty || anyDestroyed || inTrash[v.Name] || slices.ContainsFunc(t.p.ClientTables[v.Name], v.unseenBy) {
			t.outdateOnNew(v)
		}
	}
}

// returnToClientTables is called as a volume leaves the trash or is renamed. It has data that the clients of other volumes of its
// new name have not seen. And if that is not its old name, its own clients will not learn of further writes.
func (t *txn) returnToClientTables(v *volume, name string) {
	t.outdateRecords(name, v, v.unseenBy)
	if name != v.Name {
		t.outdateRecords(v.Name, v, v.openedBy)
	}
}

// hasOutdated reports whether any client is outdated on a volume, or may be.
func (s *State) hasOutdated(v *volume) bool {
	return slices.ContainsFunc(s.p.ClientTables[v.Name], v.outdates) || len(s.p.Hashed[v.Name].Tags) > 0 || s.keepsUnlistedOut(v)
}
