package owners

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A shared volume's writers are on the client table too. They do not outdate each other. But a release must bar
// one that has lost its connection, and a later volume of the name must keep it out.
//
// The log does not see who writes to a shared volume, or when. So it takes one for written to from the start:
// every client of another volume of its name is outdated there. No client becomes so while it is one of the writers.
//
// The client table also orders a client's plain connections: same_client.go says which those are. A client may give a write up,
// connect again, and write the same blocks. Nothing tells its old write, when that arrives late, from one that was sent
// late: a proxy may hold it, and answer for the client. So a writer's first write replaces its client's earlier
// connections. They are fenced, and only a connection that is open and has not been replaced gets another generation.
// One that only opens the volume replaces nobody, so a migration's source writes to the end.
//
// The write that was given up may also be the later connection's first, if its client has gone back to an earlier one. So where
// one of those may have written since it opened, that first write only replaces them, and is hung up on. See gateway/siblings.go.
//
// An attach's socket is one writer, which is never replaced or outdated. Its writes are numbered before they enter the
// network, and the attach remembers its processes.

// Outdates reports whether a client record's client may have a cache that is not of this volume's data.
func (v Volume) Outdates(e ClientRecord) bool {
	return e.OutdatedOn(v.ID) || v.Shared && e.kind != socketWriter && e.Volume != v.ID
}

// retired reports whether a shared writer's connection may never write again.
func (v *ClientRecord) retired() bool { return v.ended() || v.Ousted }

// admitSharedWriter registers a writer of a shared volume.
func (t Change) admitSharedWriter(v Volume, q *wire.Register) (a wire.Registered) {
	w, client := q.Writer, t.clientOf(v, q)
	t.EditClientTable(v.Name, func(r ClientTable) ClientTable {
		r = r.lose(func(old cluster.Writer) bool {
			return old.Identity != w.Identity && slices.Contains(q.Fence, old.Generation) && client.has(old)
		})
		r = t.loseEarlier(r, q).Forget(func(e ClientRecord) bool {
			rebooted := e.ended() && e.Identity == w.Identity && e.before(q.Boot)
			return e.kind == socketWriter && (!t.exists(e.Volume) || rebooted)
		})
		at := slices.IndexFunc(r, func(e ClientRecord) bool { return e.Is(w) })
		switch {
		case !q.Plain && t.unlistedFor(v).refusesSocket(q):
			a.Refusal = wire.Unlisted
		case !q.Plain && q.Since != 0:
		case !q.Plain:
			a = t.vet(r, v, q)
		case q.Since != 0 && (at < 0 || r[at].retired() || r[at].Generation > q.Since): // the last comes of a late copy of its first registration
			a.Refusal = wire.Replaced
		case at >= 0 && r[at].retired(): // this is such a copy
			a.Generation = r[at].Generation
			return r
		default:
			a = t.vet(r, v, q)
		}
		if at < 0 && len(r) >= MaxClientRecords || !t.before(8) && len(q.Processes) > MaxProcesses {
			a.Refusal = wire.Crowded
		}
		if a.Refusal == 0 {
			a.Generation, a.Refusal = t.placeSharedWriter(r, v, q)
		}
		if a.Refusal != 0 {
			return r
		}
		w.Generation = a.Generation
		own := ClientRecord{Writer: w, Boot: q.Boot, Guest: q.Guest, kind: kindOf(q, socketWriter), Volume: v.ID, Initiator: t.isInitiator(q)}
		own.SharedWriter, own.ByTag = true, client.tag != ""
		if q.Since != 0 && at >= 0 && r[at].ignoresItsTag() && !t.before(9) {
			t.settleTag(r, v, at)
		}
		reincarnated := at >= 0 && !r[at].Same(w)
		if own.kind == socketWriter || at < 0 {
			r = append(r.Forget(func(e ClientRecord) bool { return e.Is(w) }), own)
		}
		a.Follows = slices.ContainsFunc(r, own.replaces)
		if !t.before(7) {
			renews := q.Since != 0 && (a.Generation != q.Since || t.before(8)) // one that was not fenced passes no look
			a.Overtaken = own.kind == socketWriter && renews && v.overtaken(q, reincarnated)
			asks := t.arrived(v, w, q)
			a.Follows = a.Follows || asks
		}
		if own.kind == socketWriter && !t.before(8) {
			t.followProcesses(v, q, &a)
		}
		watches := false
		if q.Plain && a.Follows {
			watches = t.listSiblings(r, own, q, &a)
		}
		if q.Plain && !t.before(7) {
			if at < 0 {
				at = len(r) - 1
				r[at].Unclaimed = true
			}
			r[at].Placeless, r[at].Watches = v.Ownership.find(w) < 0, r[at].Watches || watches
			if !a.Follows { // so it will write without asking
				r.claim(at)
			}
		}
		return r
	})
	return a
}

// replaces reports whether a shared writer's first write takes the place of another client record.
func (v *ClientRecord) replaces(e ClientRecord) bool {
	plainWriter := e.kind != socketWriter && e.kind != socketProcess && !e.Departed() && e.kind != viewer
	earlier := e.Volume == v.Volume && e.Generation < v.Generation && !e.Is(v.Writer)
	return plainWriter && earlier && v.client().has(e.Writer)
}

// beginSharing takes note of a first write, by a writer that began with this generation.
func (t Change) beginSharing(v Volume, w cluster.Writer, began cluster.Generation) (refusal wire.Refusal) {
	type connection struct {
		identity string
		token    cluster.Nonce
	}
	replaced := map[connection]bool{}
	t.EditClientTable(v.Name, func(r ClientTable) ClientTable {
		at := slices.IndexFunc(r, func(e ClientRecord) bool { return e.Is(w) })
		if at < 0 || r[at].retired() {
			refusal = wire.Replaced
			return r
		}
		r.claim(at)
		own := r[at]
		own.Generation = began
		for i, e := range r {
			if own.replaces(e) {
				replaced[connection{e.Identity, e.Token}], r[i].Ousted = true, true
			}
		}
		return r.Forget(func(e ClientRecord) bool {
			ended := t.lost(e) || e.before(own.Boot)
			sameIdentity := e.Identity == own.Identity // a release must still bar the tag's other certificates
			return own.replaces(e) && sameIdentity && ended && own.kind != socketWriter && own.standsFor(e, v.ID)
		})
	})
	t.EndWriters(v, true, func(e cluster.Writer) bool { return replaced[connection{e.Identity, e.Token}] })
	if refusal == 0 {
		t.arrivalWrites(v, w)
	}
	return refusal
}

// toSettle returns the writers that a registration must ask for a sign of life: the owner's, or on a shared volume
// those of its client that no first write will replace. Nothing replaces a socket, and a client that joins a
// socket's writer makes no first write.
func (t Change) toSettle(v Volume, q *wire.Register) (earlier []cluster.Writer) {
	client := t.clientOf(v, q)
	joins := !q.Plain && q.Since != 0 && !t.before(8)
	replaceable := map[cluster.Nonce]bool{}
	for _, e := range t.clients.ClientTables[v.Name] {
		if v.Shared && e.kind != socketWriter && !joins && client.has(e.Writer) {
			replaceable[e.Token] = true
		}
	}
	for _, other := range v.Ownership.Writers {
		if !other.Same(q.Writer) && (!v.Shared || client.has(other) && !replaceable[other.Token]) {
			earlier = append(earlier, other)
		}
	}
	return earlier
}

// absentSharedWriters returns the identities that may return to a shared volume with a cache, or with a write to repeat.
func (s View) absentSharedWriters(v Volume) (identities []string) {
	for _, e := range s.clients.ClientTables[v.Name] {
		if e.disconnectedCleanly() && !e.Guest || e.kind == viewer {
			continue
		}
		absent := s.lost(e) || e.Ousted || e.Generation <= v.Ownership.Ended
		if v.Shared && e.Volume == v.ID && absent && !e.Outdated && !v.Ownership.bars(e.Identity) {
			identities = append(identities, e.Identity)
		}
	}
	return distinct(identities)
}

// EndSharing outdates every client, since the log has not seen who wrote while the volume was shared.
func (t Change) EndSharing(v Volume) {
	t.outdateRecords(v.Name, v, func(ClientRecord) bool { return true })
	t.EditClientTable(v.Name, func(r ClientTable) ClientTable {
		return r.Forget(func(e ClientRecord) bool { return e.kind == socketWriter })
	})
}
