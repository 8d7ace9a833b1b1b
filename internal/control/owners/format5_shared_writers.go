package owners

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// These rules replay the entries of formats up to 5, and never change.

// admitSharedWriter5 registers a writer of a shared volume.
func (t Change) admitSharedWriter5(v Volume, q *wire.Register) (a wire.Registered) {
	w := q.Writer
	t.EditClientTable(v.Name, func(r ClientTable) ClientTable {
		r = t.loseEarlier5(r, q).Forget(func(e ClientRecord) bool {
			return t.abandoned(e) || e.kind == socketWriter && (!t.exists(e.Volume) || e.ended() && e.Identity == w.Identity && e.before(q.Boot))
		})
		for i, e := range r { // this writer is news to the clients of other volumes, so their connections' ends no longer clear them
			r[i].Covered = e.Covered && (e.Volume == v.ID || e.Identity == w.Identity)
		}
		at := slices.IndexFunc(r, func(e ClientRecord) bool { return e.Is(w) })
		switch {
		case !q.Plain && t.unlistedFor(v).refusesSocket(q):
			a.Refusal = wire.Unlisted
		case !q.Plain:
		case q.Since != 0 && (at < 0 || r[at].retired() || r[at].Generation > q.Since): // the last comes of a late copy of its first registration
			a.Refusal = wire.Replaced
		case at >= 0 && r[at].retired(): // this is such a copy
			a.Generation = r[at].Generation
			return r
		default:
			a = t.vet5(r, v, q)
		}
		if at < 0 && len(r) >= MaxClientRecords {
			a.Refusal = wire.Crowded
		}
		if a.Refusal == 0 {
			t.makeRoom(v, w)
			a.Generation, a.Refusal = t.admitWriter5(v, q)
		}
		if a.Refusal != 0 {
			return r
		}
		w.Generation = a.Generation
		own := ClientRecord{Writer: w, Boot: q.Boot, Guest: q.Guest, kind: kindOf(q, socketWriter), Volume: v.ID}
		if own.kind == socketWriter || at < 0 {
			r = append(r.Forget(func(e ClientRecord) bool { return e.Is(w) }), own)
		}
		a.Follows = slices.ContainsFunc(r, own.replaces)
		return r
	})
	return a
}

// beginSharing5 takes note of a first write, by a writer that began with this generation.
func (t Change) beginSharing5(v Volume, w cluster.Writer, began cluster.Generation) (refusal wire.Refusal) {
	replaced := map[cluster.Nonce]bool{}
	t.EditClientTable(v.Name, func(r ClientTable) ClientTable {
		at := slices.IndexFunc(r, func(e ClientRecord) bool { return e.Is(w) })
		if at < 0 || r[at].retired() {
			refusal = wire.Replaced
			return r
		}
		own := r[at]
		own.Generation = began
		followed := func(e ClientRecord) bool {
			return own.replaces(e) && own.kind != socketWriter && own.standsFor(e, v.ID)
		}
		for i, e := range r {
			if own.replaces(e) {
				replaced[e.Token], r[i].Ousted = true, true
				r[i].Beside = own.beside(e)
				r[i].Covered = followed(e) && r[i].Beside && !e.ended() && e.current()
			}
		}
		return r.Forget(func(e ClientRecord) bool { return followed(e) && !e.Covered })
	})
	t.EndWriters(v, true, func(e cluster.Writer) bool { return e.Identity == w.Identity && replaced[e.Token] })
	return refusal
}

// absentSharedWriters5 returns the identities that may return to a shared volume with a cache, or with a write to repeat.
func (s View) absentSharedWriters5(v Volume) (identities []string) {
	for _, e := range s.clients.ClientTables[v.Name] {
		absent := s.lost(e) || e.Ousted || e.Generation <= v.Ownership.Ended
		if v.Shared && e.Volume == v.ID && absent && !e.Outdated && !e.Covered && !v.Ownership.bars(e.Identity) {
			identities = append(identities, e.Identity)
		}
	}
	return distinct(identities)
}

// ListSharedWriters puts the writers of an earlier release's shared volume on its client table.
//
// That release marked every client as its volume became shared, and heeded the marks only if that ended. Nothing
// tells those marks from the ones that another's write had left. So all stay, and count from now on.
func (t Change) ListSharedWriters(v Volume) {
	if !v.Shared || v.InTrash {
		return
	}
	t.EditClientTable(v.Name, func(r ClientTable) ClientTable {
		for _, w := range v.Ownership.Writers {
			r = append(r, ClientRecord{Writer: w, kind: kindOf(&wire.Register{Plain: !w.Attach}, socketWriter), Volume: v.ID})
		}
		return r
	})
}

// OutdateAll5 is what the end of sharing did, and before format 5 its beginning too.
func (t Change) OutdateAll5(v Volume) {
	t.EditClientTable(v.Name, func(r ClientTable) ClientTable {
		r = r.Forget(t.abandoned)
		for i := range r {
			r[i].outdate(v.ID)
		}
		return r.Forget(func(e ClientRecord) bool { return e.kind == socketWriter })
	})
}
