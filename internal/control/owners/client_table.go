package owners

import (
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

const (
	// MaxClientRecords bounds one client table. At the bound new clients are refused: to forget one could let it write.
	MaxClientRecords = 16_384
	// MaxOrphanClientTables bounds the client tables whose volumes have been deleted.
	MaxOrphanClientTables = 100_000
)

// ClientTable lists the clients that were given a writable export under one volume's name, and may still have a cache of it.
//
// NBD has no session. A client that reconnects keeps its cache, and looks like a new one. So every connection is
// listed before its client can read, every first write marks the client records of all other caches as outdated, and an outdated
// client record shuts out whoever may be its client. No sign of life can show that a new connection is another
// client's: a proxy answers for a client that has gone, and a client may reconnect before it closes.
//
// A tag names one cache, however many connections it has. A cache may outlast a clean disconnect, as a saved guest's
// does. So a tag stays listed, and a client that starts afresh takes a new one.
//
// An identity with no tag may be several programs. So there every connection counts as a cache of its own when
// it writes. But any of them may be an outdated one's return, even at another address. clean_disconnect.go says how a tool can be run twice.
//
// An attach tells the processes on its socket apart by their tokens. But behind a relay that forks, a client returns as a new
// process. So the client table lists those too, and one that is outdated shuts its socket out.
//
// Clients reconnect by name, so a client table outlasts its volume. It is changed in place, and never handed out.
type ClientTable []ClientRecord

// clientTables go by a volume's name. None is empty.
type clientTables map[string]ClientTable

func (r ClientTable) Forget(which func(ClientRecord) bool) ClientTable {
	return slices.DeleteFunc(r, which)
}

func (r ClientTable) count(which func(ClientRecord) bool) (n int) {
	for _, e := range r {
		if which(e) {
			n++
		}
	}
	return n
}

// lose marks the connections that are still open as lost.
func (r ClientTable) lose(which func(cluster.Writer) bool) ClientTable {
	for i := len(r) - 1; i >= 0; i-- {
		if !r[i].ended() && which(r[i].Writer) {
			r = r.disconnect(i, lost)
		}
	}
	return r
}

// disconnect takes note of how a connection has ended. Each client keeps one client record for all those that have ended on a volume.
func (r ClientTable) disconnect(i int, how connectionState) ClientTable {
	v := r[i]
	v.state = how
	at := slices.IndexFunc(r, func(o ClientRecord) bool { return o.ended() && o.alike(v) })
	if r[i].ended() || at < 0 {
		r[i] = v
		return r
	}
	all := &r[at]
	if all.disconnectedCleanly() && !v.disconnectedCleanly() {
		all.state = lost
	}
	all.Token, all.Renamed = 0, all.Renamed || v.Renamed
	all.Outdated, all.Replaced = all.Outdated || v.Outdated, max(all.Replaced, v.Replaced)
	all.Initiator, all.Newest = all.Initiator || v.Initiator, max(all.Newest, v.Newest)
	return slices.Delete(r, i, i+1)
}

// wrote takes note of a new owner. It outdates every other cache. Its client record stands for
// its own cache from now on, in place of the connections that it has lost.
//
// An owner with no client record of its own takes nobody's place. Its claim may have arrived
// after its connection's end, and those client records are then all that remembers its client. So it may
// be a guest, unless it has an incarnation: then it is a process behind an attach, and may have tags.
func (r ClientTable) wrote(id cluster.VolumeID, owner cluster.Writer, tags []string, isLost func(ClientRecord) bool) ClientTable {
	own := ClientRecord{Writer: owner, Guest: owner.Incarnation == 0}
	at := slices.IndexFunc(r, func(v ClientRecord) bool { return v.Is(owner) })
	if at >= 0 {
		own = r[at]
	}
	for i := range r {
		if r[i].mayHaveAnyTag(owner, own.Guest) && at >= 0 && r[i].current() {
			r[i].Identity = owner.Identity
		}
		ownTag := !r[i].Guest && slices.Contains(tags, r[i].Identity)
		ownTool := r[i].Departed() && r[i].Untagged && r[i].Identity == owner.Identity
		if i != at && !r[i].returnsAs(owner, own.Guest) && !ownTag && !ownTool {
			r[i].outdate(id)
		}
	}
	if at < 0 {
		return r
	}
	anyTagged := r.hasTagsOf(owner.Identity, tags)
	return r.Forget(func(e ClientRecord) bool {
		ended := isLost(e) || e.kind == socketProcess && !anyTagged || e.before(own.Boot) // a process that lives on has its token
		return e.Identity == owner.Identity && !e.Is(owner) && ended && own.standsFor(e, id)
	})
}

func (t Change) EditClientTable(name string, edit func(ClientTable) ClientTable) {
	r := edit(t.clients.ClientTables[name])
	if !t.before(8) {
		for i := range r {
			r[i].Newest = r[i].newest()
		}
	}
	switch {
	case len(r) == 0:
		delete(t.clients.ClientTables, name)
	case t.clients.ClientTables == nil:
		t.clients.ClientTables = clientTables{name: r}
	default:
		t.clients.ClientTables[name] = r
	}
}

// lost reports whether a client record's connection is known to have ended, or to lead to a volume that is gone.
func (s View) lost(v ClientRecord) bool {
	return v.ended() || !v.Attach && !s.cluster.Runs(v.Writer) || !s.serves(v.Volume)
}

// loseEarlier marks as lost those of a client's connections that showed no life, or whose gateway has restarted.
func (t Change) loseEarlier(r ClientTable, q *wire.Register) ClientTable {
	return r.lose(func(old cluster.Writer) bool {
		return old.Identity == q.Writer.Identity && !old.Is(q.Writer) && (slices.Contains(q.Fence, old.Generation) || !old.Attach && !t.cluster.Runs(old))
	})
}

// admitClient registers a plain client, or a process on an attach's socket, of a volume that is not shared.
func (t Change) admitClient(v Volume, q *wire.Register) (a wire.Registered) {
	w := q.Writer
	t.EditClientTable(v.Name, func(r ClientTable) ClientTable {
		r = t.loseEarlier(r, q)
		at := slices.IndexFunc(r, func(e ClientRecord) bool { return e.Is(w) })
		switch {
		case at >= 0 && q.Since == 0: // the call was repeated
			a.Generation = r[at].Generation
			return r
		case q.Since == 0 && v.Ownership.admits(w):
			a = t.vet(r, v, q)
		}
		if a.Refusal == 0 {
			a.Generation, a.Refusal = t.admitWriter(v, q)
		}
		if a.Refusal != 0 {
			return r
		}
		w.Generation = a.Generation
		own := ClientRecord{Writer: w, Boot: q.Boot, kind: kindOf(q, socketProcess), Guest: q.Guest, Volume: v.ID, Initiator: t.isInitiator(q)}
		return append(r.Forget(func(e ClientRecord) bool { return e.Is(w) }), own)
	})
	return a
}

// vet refuses a new connection that may be the return of an outdated client. It names those whose clean disconnect may be on its way.
func (t Change) vet(r ClientTable, v Volume, q *wire.Register) wire.Registered {
	if q.Plain && t.unlistedFor(v).refuses(q) {
		return wire.Registered{Refusal: wire.Unlisted}
	}
	return t.vetListed(r, v, q)
}

// vetListed is vet, but for the clients that a restore has forgotten.
func (t Change) vetListed(r ClientTable, v Volume, q *wire.Register) (a wire.Registered) {
	hashed := t.clients.Hashed[v.Name]
	if hashed.refuses(q) || r.answersForTools(q) && hashed.has(hashTag(q.Writer.Identity, 0, false)) {
		return wire.Registered{Refusal: wire.Interrupted}
	}
	for _, e := range r {
		refusal := r.heldAgainst(v, e, q)
		switch {
		case refusal == 0:
		case t.lost(e) || refusal == wire.Untagged && v.Shared:
			return wire.Registered{Refusal: refusal}
		default:
			a.Refusal, a.Earlier = refusal, append(a.Earlier, e.Writer)
		}
	}
	if a.Refusal == 0 && t.tagIsOutdated(r, v, q.Writer.Identity, q.Boot) {
		return wire.Registered{Refusal: wire.Interrupted}
	}
	listed := slices.ContainsFunc(r, func(e ClientRecord) bool { return e.Identity == q.Writer.Identity })
	newTag := q.Plain && !q.Writer.Untagged && !listed
	if len(r) >= MaxClientRecords && !v.Shared || newTag && hashed.len() >= MaxHashed { // a shared volume's client table is measured by admitSharedWriter
		return wire.Registered{Refusal: wire.Crowded}
	}
	return a
}

// heldAgainst returns why a client record shuts a new connection out, or zero.
func (r ClientTable) heldAgainst(v Volume, e ClientRecord, q *wire.Register) wire.Refusal {
	switch {
	case !v.Outdates(e) || (e.kind == socketProcess) == q.Plain:
		return 0
	case e.mayHaveMovedTo(q.Writer):
		return wire.Untagged
	case e.before(q.Boot):
		return 0
	case e.mayReturnAs(q.Writer, q.Guest), r.mayResume(e, q), e.mayHaveAnyTag(q.Writer, q.Guest):
		return wire.Interrupted
	case !e.Guest && e.Identity == q.Writer.Identity && r.answersForTools(q):
		return wire.Interrupted
	}
	return 0
}

// contested reports whether a connection that is later than a writer's may still become the owner.
// The writer's client may then have given its own up, while a cut held its claim, and made that one.
func (t Change) contested(v Volume, w cluster.Writer) bool {
	return v.Ownership.Offered > w.Generation || slices.ContainsFunc(t.clients.ClientTables[v.Name], func(e ClientRecord) bool {
		return e.Volume == v.ID && e.Generation > w.Generation && !e.Is(w) && !t.lost(e)
	})
}

// RoomForClientTable refuses a deletion that would leave one client table too many.
func (t Change) RoomForClientTable(name string) error {
	if t.clients.ClientTables[name] == nil || len(t.clients.ClientTables) <= MaxOrphanClientTables {
		return nil
	}
	orphans := 0
	for other := range t.clients.ClientTables {
		if _, found := t.cluster.VolumeByName(other); !found {
			orphans++
		}
	}
	if orphans < MaxOrphanClientTables {
		return nil
	}
	return fmt.Errorf("the log already remembers the clients of %d deleted volumes: make sure that those of %s are gone, and run `causeway volume release --no-bar %[2]s` first", orphans, name)
}

// ListedClients are the clients that have had a writable export of a volume's name, and may still have a cache of it.
type ListedClients struct {
	// Open lists the connections that may still become the owner.
	Open []cluster.Writer
	// Away lists, in order, the identities that have no connection, but may return and write until another does.
	// Outdated lists those that opened the volume before another wrote, except for hashed tags.
	Away, Outdated []string
}

// ListedClients returns the plain clients of a volume.
func (s View) ListedClients(id cluster.VolumeID) (all ListedClients) {
	v, found := s.cluster.VolumeByID(id)
	if !found || v.InTrash {
		return all
	}
	r := s.clients.ClientTables[v.Name]
	for _, e := range r {
		switch {
		case e.Start != 0 && r.succeeded(e): // it shuts out only itself, and should never be readmitted
		case e.Departed() && e.Boot != 0 && !e.mayStartAfresh(): // so does a mount that is over
		case v.Outdates(e):
			all.Outdated = append(all.Outdated, e.Identity)
		case v.Shared, e.kind == socketWriter, e.Covered, e.Departed(): // see clientRecord5
		case s.lost(e):
			all.Away = append(all.Away, e.Identity)
		case e.Generation > v.Ownership.Fence.Horizon && e.kind != socketProcess:
			all.Open = append(all.Open, e.Writer)
		}
	}
	all.Away, all.Outdated = distinct(append(all.Away, s.absentSharedWriters(v)...)), distinct(all.Outdated)
	return all
}

// HasClients reports whether a client may return by a name, with what it cached under that.
func (s View) HasClients(name string) bool {
	return len(s.clients.ClientTables[name]) > 0 || len(s.clients.Hashed[name].Tags) > 0 || s.UnlistedOn(name) != nil
}
