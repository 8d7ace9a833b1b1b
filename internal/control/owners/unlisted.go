package owners

import (
	"slices"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A backup's client tables lack the plain clients that connected after it, and any of those may return with
// its cache. So after a restore every identity is taken for one that lost a connection before the
// restore. It is outdated once another has written, which leaves the volume to its last writer.
// An identity that has been readmitted is the client table's concern again. An address never is: see readmit. A write makes only those clients so
// whose place it would take on the client table, and outdates the others of its identity.

// Unlisted stands for those clients of one volume's name. Like a client table, it outlasts its volume.
type Unlisted struct {
	Name string
	// Written is set once anybody has written, or other data has come under the name. Last is who did so last, if that is certain.
	Written bool   `cbor:",omitempty"`
	Last    string `cbor:",omitempty"`
	// Cleared lists, in order, the identities that it no longer stands for.
	Cleared []string `cbor:",omitempty"`
	// GuestsListed means that the restore put every guest that was not outdated on the client table.
	GuestsListed bool `cbor:",omitempty"`
	// NamesGuests means that the restore put every outdated guest on the client table too.
	NamesGuests bool `cbor:",omitempty" json:",omitempty"`
	// First is the first to write since the restore, unless its identity was outdated by then.
	First *FirstWriter `cbor:",omitempty"`
	// Spared is the volume that was shared at the restore. Its writers do not outdate each other, and its description named the outdated.
	// If it was Restricted then, only the identities in Vouched are spared.
	Spared     cluster.VolumeID `cbor:",omitempty"`
	Restricted bool             `cbor:",omitempty"`
	Vouched    []string         `cbor:",omitempty"`
	// Released is the last generation before a release of the shared volume after a restore. Swept means that this was after the last restore.
	Released cluster.Generation `cbor:",omitempty"`
	Swept    bool               `cbor:",omitempty"`
	// Snapshots are those that such a client may have been reading, unless it is among Readers (restore_readers.go).
	Snapshots []wire.NamedSnapshot `cbor:",omitempty" json:",omitempty"`
	Readers   []string             `cbor:",omitempty" json:",omitempty"`
}

type FirstWriter struct {
	Identity string
	Start    cluster.Nonce `cbor:",omitempty"`
	Guest    bool          `cbor:",omitempty"`
	// Plain means that it is taken for the return of its identity's plain client. An attach's
	// socket, a client with no tag and a guest with a start show nothing about those.
	Plain bool `cbor:",omitempty"`
}

func (s View) findUnlisted(name string) (at int, found bool) {
	return slices.BinarySearchFunc(s.clients.Unlisted, name, func(u *Unlisted, name string) int { return strings.Compare(u.Name, name) })
}

func (s View) UnlistedOn(name string) *Unlisted {
	if at, found := s.findUnlisted(name); found {
		return s.clients.Unlisted[at]
	}
	return nil
}

// unlistedFor returns the clients that a volume must keep out, or nil.
func (s View) unlistedFor(v Volume) *Unlisted {
	switch u := s.UnlistedOn(v.Name); {
	case u == nil || u.Spared != v.ID:
		return u
	case u.Restricted:
		return &Unlisted{Name: u.Name, Written: true, Released: u.Released, Cleared: slices.Concat(u.Cleared, u.Vouched)}
	}
	return nil
}

// keepsUnlistedOut reports whether only the identities that are vouched for may write to a volume.
func (s View) keepsUnlistedOut(v Volume) bool {
	u := s.unlistedFor(v)
	return u != nil && u.Written && !v.InTrash
}

// mayBeOutdated reports whether an identity may have had the volume open before another wrote.
func (u *Unlisted) mayBeOutdated(identity string) bool {
	return u != nil && u.Written && (identity != u.Last || u.Last == "") && !slices.Contains(u.Cleared, identity)
}

// refuses reports whether a new connection may be the return of a client that is outdated, and not on the client table.
func (u *Unlisted) refuses(q *wire.Register) bool {
	switch {
	case !u.mayBeOutdated(q.Writer.Identity):
		return false
	case u.First == nil || u.First.Identity != q.Writer.Identity:
		return true
	case q.Guest:
		return !u.GuestsListed && (!u.First.Guest || u.First.Start != q.Writer.Start)
	}
	return !u.First.Plain
}

// sparesGuestsOf reports whether the client table alone decides about the guests of an identity that may be outdated.
func (u *Unlisted) sparesGuestsOf(identity string) bool {
	return u.GuestsListed && u.First != nil && u.First.Identity == identity
}

func (u *Unlisted) clear(identity string) {
	if u != nil {
		u.Cleared = distinct(append(slices.Clone(u.Cleared), identity))
	}
}

// noteWriter is called when a writer becomes a volume's owner.
func (t Change) noteWriter(v Volume, w cluster.Writer) {
	if t.before(5) {
		return
	}
	v.LastWriter = w.Identity
	u := t.UnlistedOn(v.Name)
	if u == nil {
		return
	}
	if !u.mayBeOutdated(w.Identity) && !slices.Contains(u.Cleared, w.Identity) {
		guest := slices.ContainsFunc(t.clients.ClientTables[v.Name], func(e ClientRecord) bool { return e.Is(w) && e.Guest })
		u.First = &FirstWriter{Identity: w.Identity, Start: w.Start, Guest: guest, Plain: !w.Untagged && w.Start == 0 && w.Incarnation == 0}
		if u.First.Plain && u.GuestsListed {
			u.clear(w.Identity)
		}
	}
	u.Written, u.Last = true, ""
}

// ForgetWriter is called when the data under a volume's name may change without a new owner: as a volume is made or shared, leaves the trash, or has a copy swapped.
func (t Change) ForgetWriter(v Volume) {
	t.log.Announce(v.ID, NewOwner)
	v.LastWriter = ""
	if !v.InTrash {
		t.UnlistedOn(v.Name).forgetWriter()
	}
}

func (u *Unlisted) forgetWriter() {
	if u != nil {
		u.Written, u.Last, u.Spared = true, "", 0
	}
}

// LastWriterOf returns the identity that a restore may leave a volume to, if any. It is the
// last writer's, unless another client is outdated or may be, and could return with that identity.
// If only those of its clients that are no guests are outdated, or doubted by an earlier restore, the volume is left to its guests.
func (s View) LastWriterOf(v Volume) (identity string, guestsOnly bool) {
	last := cluster.Writer{Identity: v.LastWriter, Untagged: v.Ownership.Owner == nil || v.Ownership.Owner.Untagged}
	r, tool := s.clients.ClientTables[v.Name], s.outdatedBesideGuest(v)
	outdated := func(e ClientRecord) bool {
		// A run whose place a later one has taken shuts out only itself. The description lists both, so it still does after a restore.
		if e.Identity == last.Identity && e.Guest && e.Start != 0 && r.succeeded(e) {
			return false
		}
		return e.OutdatedOn(v.ID) && !tool(e) && (e.Identity == last.Identity || e.mayHaveMovedTo(last))
	}
	u := s.UnlistedOn(v.Name)
	doubted := u.mayBeOutdated(v.LastWriter)
	if doubted && !u.sparesGuestsOf(v.LastWriter) || slices.ContainsFunc(r, outdated) {
		return "", false
	}
	return v.LastWriter, doubted || slices.ContainsFunc(r, tool)
}

// outdatedBesideGuest picks the last writer's outdated clients that are no guests, if it has a guest that is not outdated.
// The description lists them with the guests, so after a restore they shut out all that they did before.
func (s View) outdatedBesideGuest(v Volume) func(ClientRecord) bool {
	hasGuest := slices.ContainsFunc(s.clients.ClientTables[v.Name], func(e ClientRecord) bool { return e.Identity == v.LastWriter && e.Guest && e.current() })
	return func(e ClientRecord) bool {
		return hasGuest && e.Identity == v.LastWriter && !e.Guest && e.OutdatedOn(v.ID)
	}
}

// HasUnlisted reports whether a restore has left clients in doubt for a volume's name, even if it keeps none out yet.
func (s View) HasUnlisted(id cluster.VolumeID) bool {
	v, found := s.cluster.VolumeByID(id)
	return found && !v.InTrash && s.UnlistedOn(v.Name) != nil
}

// HasUnlistedSharedWriters reports whether a shared volume may have writers from before a restore that a release has yet to stop.
func (s View) HasUnlistedSharedWriters(id cluster.VolumeID) bool {
	v, found := s.cluster.VolumeByID(id)
	if !found || !v.Shared || v.InTrash {
		return false
	}
	u := s.UnlistedOn(v.Name)
	return u != nil && !u.Swept
}

// releaseUnlisted takes a shared volume from the writers that a restore has forgotten. A release cannot
// bar them by name, so any identity may be one until it is readmitted. The restore has fenced them already.
func (t Change) releaseUnlisted(v Volume) {
	if t.before(5) || !t.HasUnlistedSharedWriters(v.ID) {
		return
	}
	u := t.UnlistedOn(v.Name)
	u.Written, u.Last, u.First, u.Restricted, u.Vouched = true, "", nil, true, nil
	u.Released, u.Swept = *t.generation, true
	t.log.Announce(v.ID, NewOwner)
}

// refusesSocket reports whether an attach's socket goes on from a generation that such a release has ended.
func (u *Unlisted) refusesSocket(q *wire.Register) bool {
	return u.mayBeOutdated(q.Writer.Identity) && q.Since != 0 && q.Since <= u.Released
}

// mayHideGuests reports whether this record may be all that keeps an outdated guest out.
func (u *Unlisted) mayHideGuests() bool { return u != nil && !u.NamesGuests }

// forgetUnlisted takes an operator's word that no client from before the restore has the volume mounted.
func (t Change) forgetUnlisted(name string) {
	if at, found := t.findUnlisted(name); found {
		t.clients.Unlisted = slices.Delete(t.clients.Unlisted, at, at+1)
	}
}

// Vouched reports whether a restore keeps plain clients from writing to a volume, and lists the identities that it does not.
func (s View) Vouched(id cluster.VolumeID) (identities []string, restricted bool) {
	v, found := s.cluster.VolumeByID(id)
	if !found || !s.keepsUnlistedOut(v) {
		return nil, false
	}
	u := s.unlistedFor(v)
	if u.Last != "" {
		identities = append(identities, u.Last)
	}
	if first := u.First; first != nil && first.Plain && !v.Shared {
		identities = append(identities, first.Identity)
	}
	return distinct(append(identities, u.Cleared...)), true
}

// VouchedGuest returns the identity, if any, whose guest a restore lets write while it keeps the other plain clients of that identity out.
func (s View) VouchedGuest(id cluster.VolumeID) string {
	v, found := s.cluster.VolumeByID(id)
	if !found || v.Shared || !s.keepsUnlistedOut(v) {
		return ""
	}
	u := s.unlistedFor(v)
	for _, e := range s.clients.ClientTables[v.Name] {
		if e.Guest && u.mayBeOutdated(e.Identity) && u.sparesGuestsOf(e.Identity) {
			return e.Identity
		}
	}
	return ""
}

// Accounted returns the highest generation that the volume's units can know while its writers are as the log has them.
func (o *Ownership) Accounted() cluster.Generation {
	if o.Owner == nil {
		return o.Fence.Horizon
	}
	return max(o.Fence.Horizon, o.Owner.Generation)
}
