package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
)

// These rules replay the entries of formats up to 5, and never change.

// admitSharedWriter5 registers a writer of a shared volume.
func (t *txn) admitSharedWriter5(v *volume, q *wire.Register) (a wire.Registered) {
	w := q.Writer
	t.editClientTable(v.Name, func(r clientTable) clientTable {
		r = t.loseEarlier5(r, q).forget(func(e clientRecord) bool {
			return t.abandoned(e) || e.Socket && (t.volumes[e.Volume] == nil || e.Lost && e.Identity == w.Identity && e.before(q.Boot))
		})
		for i, e := range r { // this writer is news to the clients of other volumes, so their connections' ends no longer clear them
			r[i].Covered = e.Covered && (e.Volume == v.ID || e.Identity == w.Identity)
		}
		at := slices.IndexFunc(r, func(e clientRecord) bool { return e.Is(w) })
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
		if at < 0 && len(r) >= maxClientRecords {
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
		own := clientRecord{Writer: w, Boot: q.Boot, Guest: q.Guest, Socket: !q.Plain, Volume: v.ID}
		if own.Socket || at < 0 {
			r = append(r.forget(func(e clientRecord) bool { return e.Is(w) }), own)
		}
		a.Follows = slices.ContainsFunc(r, own.replaces)
		return r
	})
	return a
}

// beginSharing5 takes note of a first write, by a writer that began with this generation.
func (t *txn) beginSharing5(v *volume, w cluster.Writer, began cluster.Generation) (refusal wire.Refusal) {
	replaced := map[cluster.Nonce]bool{}
	t.editClientTable(v.Name, func(r clientTable) clientTable {
		at := slices.IndexFunc(r, func(e clientRecord) bool { return e.Is(w) })
		if at < 0 || r[at].retired() {
			refusal = wire.Replaced
			return r
		}
		own := r[at]
		own.Generation = began
		followed := func(e clientRecord) bool { return own.replaces(e) && !own.Socket && own.standsFor(e, v.ID) }
		for i, e := range r {
			if own.replaces(e) {
				replaced[e.Token], r[i].Ousted = true, true
				r[i].Beside = own.beside(e)
				r[i].Covered = followed(e) && r[i].Beside && !e.Lost && e.current()
			}
		}
		return r.forget(func(e clientRecord) bool { return followed(e) && !e.Covered })
	})
	t.endWriters(v, true, func(e cluster.Writer) bool { return e.Identity == w.Identity && replaced[e.Token] })
	return refusal
}

// absentSharedWriters5 returns the identities that may return to a shared volume with a cache, or with a write to repeat.
func (s *State) absentSharedWriters5(v *volume) (identities []string) {
	for _, e := range s.p.ClientTables[v.Name] {
		absent := s.lost(e) || e.Ousted || e.Generation <= v.Ownership.Ended
		if v.Shared && e.Volume == v.ID && absent && !e.Outdated && !e.Covered && !v.Ownership.bars(e.Identity) {
			identities = append(identities, e.Identity)
		}
	}
	return distinct(identities)
}

// setShared5 fences every client so far. A gateway follows the rules of the kind of volume that a client
// opened, and the log refuses to register one for the other kind. So no writer outlasts the change.
func (t *txn) setShared5(c *SetShared) error {
	v, err := t.volume(c.Name)
	if err != nil {
		return err
	}
	t.result.Volume = v.Volume
	if err := v.needsSizes(); err != nil || v.Shared == c.Shared {
		return err
	}
	if users := t.Users(v.ID); len(users) > 0 {
		return OpenForChange(v.Name, users)
	}
	v.Shared = c.Shared
	t.fenceAll(v)
	if !t.before(5) {
		v.SharedAt = v.Ownership.Fence.Horizon
	}
	for _, u := range v.Records {
		t.edit(u, func() { u.Shared = v.Shared })
	}
	if !v.Shared || t.before(5) { // the log does not see a shared volume's writes
		t.editClientTable(v.Name, func(r clientTable) clientTable {
			r = r.forget(t.abandoned)
			for i := range r {
				r[i].outdate(v.ID)
			}
			return r.forget(func(e clientRecord) bool { return e.Socket })
		})
	}
	t.decideVolume(v, ActionShare, fact.Fact{Kind: fact.SharingSet, On: v.Shared})
	return nil
}

// listSharedWriters puts the writers of an earlier release's shared volumes on their client tables.
//
// That release marked every client as its volume became shared, and heeded the marks only if that ended. Nothing
// tells those marks from the ones that another's write had left. So all stay, and count from now on.
func (t *txn) listSharedWriters() {
	for _, v := range t.p.Volumes {
		if !v.Shared || v.Trash != nil {
			continue
		}
		t.editClientTable(v.Name, func(r clientTable) clientTable {
			for _, w := range v.Ownership.Writers {
				r = append(r, clientRecord{Writer: w, Socket: w.Attach, Volume: v.ID})
			}
			return r
		})
	}
}
