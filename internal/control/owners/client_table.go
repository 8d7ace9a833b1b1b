package owners

import (
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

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

var sortingEncoder, _ = cbor.CanonicalEncOptions().EncMode()

// MarshalCBOR sorts the names, so that equal states give equal snapshots.
func (r clientTables) MarshalCBOR() ([]byte, error) {
	if len(r) == 0 {
		r = nil
	}
	return sortingEncoder.Marshal(map[string]ClientTable(r))
}

// ClientRecord is one connection, or all the lost ones of a client.
type ClientRecord struct {
	// Writer's Token is zero if the client record stands for several connections. No one clean disconnect ends it then.
	cluster.Writer
	// Boot, if set, names a start of its host or a mount, which its cache does not outlast.
	Boot   cluster.Nonce `cbor:",omitempty"`
	Volume cluster.VolumeID
	Lost   bool `cbor:",omitempty"`
	Guest  bool `cbor:",omitempty"`
	// Ousted means that a later connection of its identity has written to its shared volume. Its own clean disconnect still ends it.
	Ousted bool `cbor:",omitempty"`
	// DisconnectedCleanly means that all its connections ended with a clean disconnect. It is Lost too.
	DisconnectedCleanly bool `cbor:"Parted,omitempty" json:"Parted"`
	// Departed is set with DisconnectedCleanly for a shared writer, a mount or a client with no tag. Level 6 forgot those, so a rule about them needs no guard.
	Departed bool `cbor:",omitempty" json:",omitempty"`
	// Socket marks the writer of an attach's socket, on a shared volume. Process marks a process there, on any other.
	Socket  bool `cbor:",omitempty"`
	Process bool `cbor:",omitempty"`
	// SharedWriter marks a client record of a shared volume.
	SharedWriter bool `cbor:"Sharer,omitempty" json:"Sharer"`
	// ByTag, from level 8, marks a shared writer whose client goes by its tag, under any certificate. See same_client.go.
	ByTag bool `cbor:",omitempty" json:",omitempty"`
	// Placeless marks a shared writer that has returned to a full volume, and is not yet among its writers. See places.go.
	Placeless bool `cbor:",omitempty" json:",omitempty"`
	// Unclaimed marks a shared writer that cannot write until it has asked the log. Watches marks one that was not told of such siblings. See siblings.go.
	Unclaimed bool `cbor:",omitempty" json:",omitempty"`
	Watches   bool `cbor:",omitempty" json:",omitempty"`
	// Initiator marks the session of an iSCSI initiator that has a tag. Viewer marks one with a write-protected disk instead.
	Initiator bool `cbor:",omitempty" json:",omitempty"`
	Viewer    bool `cbor:",omitempty" json:",omitempty"`
	// Dropped means that a viewer's session has ended with no logout. OnSocket marks the tag of a process.
	Dropped  bool `cbor:",omitempty" json:",omitempty"`
	OnSocket bool `cbor:",omitempty" json:",omitempty"`
	// Outdated means that another has written to Volume since. Replaced says the same of a later volume of its name.
	Outdated bool             `cbor:",omitempty"`
	Replaced cluster.VolumeID `cbor:",omitempty"`
	// Renamed means that Volume lives on under another name. So the client record is outdated even on a new volume that nobody has written.
	Renamed bool `cbor:",omitempty" json:",omitempty"`
	// Newest, from level 8, is the highest generation of the connections that the client record stands for. See forgetting.go.
	Newest cluster.Generation `cbor:",omitempty" json:",omitempty"`
	clientRecord5
}

func (v *ClientRecord) OutdatedOn(id cluster.VolumeID) bool {
	return !v.Socket && (v.Volume == id && v.Outdated || v.Replaced == id || v.Renamed)
}

// before reports whether the client record is known to be from another start of its host, or another mount.
func (v *ClientRecord) before(boot cluster.Nonce) bool {
	return v.Boot != boot && v.Boot != 0 && boot != 0
}

// mayReturnAs reports whether a connection could be that of the client record's client. A guest returns as a guest, and with its start if it has one.
// Only a guest can return with a start that it did not have.
func (v *ClientRecord) mayReturnAs(w cluster.Writer, guest bool) bool {
	return v.Identity == w.Identity && (v.Start == w.Start || v.Start == 0 && v.Guest) && (guest || !v.Guest)
}

// returnsAs reports whether a writer is taken for the client record's client, so that its write is no news to that.
func (v *ClientRecord) returnsAs(w cluster.Writer, guest bool) bool {
	return v.mayReturnAs(w, guest) && !v.Untagged && !w.Untagged
}

func (v *ClientRecord) outdate(on cluster.VolumeID) {
	v.Covered = false // see clientRecord5
	if v.Volume == on {
		v.Outdated = true
	} else {
		v.Replaced = on
	}
}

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

// current reports whether nobody else has written under the volume's name since the client record began.
func (v *ClientRecord) current() bool { return !v.Outdated && v.Replaced == 0 }

// lose marks connections as lost. Each client keeps one client record for all those that it has lost on a volume.
func (r ClientTable) lose(which func(cluster.Writer) bool) ClientTable {
	for i := len(r) - 1; i >= 0; i-- {
		v := r[i]
		if v.Lost || !which(v.Writer) {
			continue
		}
		at := slices.IndexFunc(r, func(o ClientRecord) bool { return o.Lost && o.alike(v) })
		if at < 0 {
			r[i].Lost = true
			continue
		}
		all := &r[at]
		all.Token, all.DisconnectedCleanly, all.Renamed = 0, all.DisconnectedCleanly && v.DisconnectedCleanly, all.Renamed || v.Renamed
		all.Outdated, all.Replaced = all.Outdated || v.Outdated, max(all.Replaced, v.Replaced)
		all.Initiator, all.Newest = all.Initiator || v.Initiator, max(all.Newest, v.Newest)
		r = slices.Delete(r, i, i+1)
	}
	return r
}

// alike reports whether two client records to one volume shut out the same connections once they are outdated.
func (v *ClientRecord) alike(e ClientRecord) bool {
	sameName := v.Identity == e.Identity && v.Start == e.Start && v.Boot == e.Boot
	sameKind := v.Guest == e.Guest && v.Process == e.Process && v.Viewer == e.Viewer && v.Departed == e.Departed && v.OnSocket == e.OnSocket
	return sameName && sameKind && v.Volume == e.Volume && !v.Socket && !e.Socket
}

// wrote takes note of a new owner. It outdates every other cache. Its client record stands for
// its own cache from now on, in place of the connections that it has lost.
//
// An owner with no client record of its own takes nobody's place. Its claim may have arrived
// after its connection's end, and those client records are then all that remembers its client. So it may
// be a guest, unless it has an incarnation: then it is a process behind an attach, and may have tags.
func (r ClientTable) wrote(id cluster.VolumeID, owner cluster.Writer, tags []string, lost func(ClientRecord) bool) ClientTable {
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
		ownTool := r[i].Departed && r[i].Untagged && r[i].Identity == owner.Identity
		if i != at && !r[i].returnsAs(owner, own.Guest) && !ownTag && !ownTool {
			r[i].outdate(id)
		}
	}
	if at < 0 {
		return r
	}
	anyTagged := r.hasTagsOf(owner.Identity, tags)
	return r.Forget(func(e ClientRecord) bool {
		ended := lost(e) || e.Process && !anyTagged || e.before(own.Boot) // a process that lives on has its token
		return e.Identity == owner.Identity && !e.Is(owner) && ended && own.standsFor(e, id)
	})
}

// standsFor reports whether a client record that has written to a volume may take the place of another of its identity.
// It may not if that one may still return, and is outdated or has no tag. Only a guest takes a guest's place.
func (v *ClientRecord) standsFor(e ClientRecord, id cluster.VolumeID) bool {
	return (!e.OutdatedOn(id) && !e.Untagged || e.before(v.Boot)) && (v.Guest || !e.Guest)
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
	return v.Lost || !v.Attach && !s.cluster.Runs(v.Writer) || !s.serves(v.Volume)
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
		own := ClientRecord{Writer: w, Boot: q.Boot, Guest: q.Guest, Process: !q.Plain, Volume: v.ID, Initiator: t.isInitiator(q)}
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
	case !v.Outdates(e) || e.Process == q.Plain:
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

// mayHaveAnyTag reports whether a guest may be one that an earlier release listed with no tag, since it came through an attach's socket.
func (v *ClientRecord) mayHaveAnyTag(w cluster.Writer, guest bool) bool {
	return v.Guest && guest && v.Identity == cluster.Principal(w.Identity) && v.Identity != w.Identity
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
		case e.Departed && e.Boot != 0 && !e.mayStartAfresh(): // so does a mount that is over
		case v.Outdates(e):
			all.Outdated = append(all.Outdated, e.Identity)
		case v.Shared, e.Socket, e.Covered, e.Departed: // see clientRecord5
		case s.lost(e):
			all.Away = append(all.Away, e.Identity)
		case e.Generation > v.Ownership.Fence.Horizon && !e.Process:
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
