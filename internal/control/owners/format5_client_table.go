package owners

import (
	"cmp"
	"slices"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// These rules replay the entries of formats up to 5, and never change.

// clientRecord5 is what those formats noted to guess whether a client had left an open connection for another.
// It is zero from format 6 on.
type clientRecord5 struct {
	// Covered means that its identity has written on another connection while this one was open. Its client
	// has probably moved to that one, so it is forgotten when it ends. An outdated client record is never covered.
	Covered bool `cbor:",omitempty"`
	// First is the generation that it opened with, if it has since been given another.
	First cluster.Generation `cbor:",omitempty"`
	// Seen is the generation of the last connection of its identity to open while its gateway or attach still had it.
	Seen cluster.Generation `cbor:",omitempty"`
	// Beside means that it was beside the covering connection. So its client has not left a dead gateway.
	Beside bool `cbor:",omitempty"`
}

// sharesGateway reports whether two plain connections lead to one process of a gateway.
func (v *ClientRecord) sharesGateway(e ClientRecord) bool {
	return !v.Attach && !e.Attach && v.Gateway == e.Gateway && v.Joined == e.Joined
}

// left5 takes note of a connection's end.
//
// A guest that disconnects cleanly may have been saved, whatever errors it has had, and any later start may be the one that
// resumes it. So it gives its start up, unless it would then shut out the run that has taken its place.
func (r ClientTable) left5(q *wire.Leave, itself func(cluster.Writer) bool) ClientTable {
	for i := range r {
		if (q.Orderly || q.DisconnectedWithCache) && r[i].Guest && itself(r[i].Writer) && !r.succeeded(r[i]) {
			r[i].Start = 0
		}
	}
	return r.Forget(func(v ClientRecord) bool {
		return itself(v.Writer) && (q.Orderly && !v.Guest || q.Unopened && !v.ended())
	}).lose5(itself)
}

// lose5 marks connections as lost. Each client keeps one client record for all those that it has lost on a volume.
func (r ClientTable) lose5(which func(cluster.Writer) bool) ClientTable {
	for i := len(r) - 1; i >= 0; i-- {
		v := r[i]
		if v.ended() || !which(v.Writer) {
			continue
		}
		if v.Covered {
			r = slices.Delete(r, i, i+1)
			continue
		}
		at := slices.IndexFunc(r, func(o ClientRecord) bool {
			return o.ended() && o.kind != socketWriter && v.kind != socketWriter && o.Identity == v.Identity && o.Boot == v.Boot && o.Start == v.Start && o.Guest == v.Guest && o.Volume == v.Volume
		})
		if at < 0 {
			r[i].state = lost
			continue
		}
		r[at].Token, r[at].Outdated, r[at].Replaced = 0, r[at].Outdated || v.Outdated, max(r[at].Replaced, v.Replaced)
		r = slices.Delete(r, i, i+1)
	}
	return r
}

// wrote5 takes note of a new owner. It has taken the place of its identity's other
// connections. One that is still open stays listed, since another's write is news to whoever has it.
//
// An owner with no client record of its own takes nobody's place. Its claim may have arrived
// after its connection's end, and those client records are then all that remembers its client. So it may
// be a guest, unless it has an incarnation: then it is a process behind an attach.
func (r ClientTable) wrote5(id cluster.VolumeID, owner cluster.Writer, keepOpen bool) ClientTable {
	var own ClientRecord
	at := slices.IndexFunc(r, func(v ClientRecord) bool { return v.Is(owner) })
	listed := at >= 0
	if listed {
		own = r[at]
	}
	followed := func(v ClientRecord) bool {
		return listed && v.Identity == owner.Identity && !v.Is(owner) && own.standsFor(v, id)
	}
	for i := range r {
		if i != at && !r[i].returnsAs(owner, own.Guest || !listed && owner.Incarnation == 0) {
			r[i].outdate(id)
		}
		r[i].Covered = keepOpen && !r[i].ended() && r[i].current() && (r[i].Covered || followed(r[i]))
		if r[i].Covered && followed(r[i]) {
			r[i].Beside = own.beside(r[i])
		}
	}
	return r.Forget(func(v ClientRecord) bool { return followed(v) && !v.Covered })
}

// settleCovered returns the covered connections that a new writer would outdate, to be asked for a sign of life.
// One that showed none is forgotten, just as if it had been lost before its identity returned.
//
// A gateway's silence says nothing of a client that has not left that gateway. Such a connection is an ordinary one again.
func (t Change) settleCovered(v Volume, q *wire.Register) (ask []cluster.Writer) {
	t.EditClientTable(v.Name, func(r ClientTable) ClientTable {
		for i, e := range r {
			if e.Beside && !t.abandoned(e) && slices.Contains(q.Unheard, e.Generation) {
				r[i].Covered = false
			}
		}
		r = r.Forget(func(e ClientRecord) bool { return e.Covered && slices.Contains(q.Silent, e.Generation) })
		for _, e := range r {
			if e.Covered && !e.MayReturnAs(q.Writer) && !e.returnsAs(q.Writer, q.Guest) {
				ask = append(ask, e.Writer)
			}
		}
		return r
	})
	return ask
}

// abandoned reports whether a covered connection has ended with its gateway.
func (s View) abandoned(v ClientRecord) bool {
	return v.Covered && !v.Attach && !s.cluster.Runs(v.Writer)
}

// loseEarlier5 marks as lost those of a client's connections that showed no life, or whose gateway has restarted.
func (t Change) loseEarlier5(r ClientTable, q *wire.Register) ClientTable {
	return r.lose5(func(old cluster.Writer) bool {
		return old.Identity == q.Writer.Identity && !old.Is(q.Writer) && (slices.Contains(q.Fence, old.Generation) || !old.Attach && !t.cluster.Runs(old))
	})
}

// admitPlain5 registers a plain client, or a guest, of a volume that is not shared.
func (t Change) admitPlain5(v Volume, q *wire.Register) (a wire.Registered) {
	w := q.Writer
	t.EditClientTable(v.Name, func(r ClientTable) ClientTable {
		r = t.loseEarlier5(r, q)
		at := slices.IndexFunc(r, func(e ClientRecord) bool { return e.Is(w) })
		switch {
		case at >= 0 && q.Since == 0: // the call was repeated
			a.Generation = r[at].Generation
			return r
		case q.Since == 0 && v.Ownership.admits(w):
			a = t.vet5(r, v, q)
		}
		if a.Refusal == 0 {
			a.Generation, a.Refusal = t.admitWriter5(v, q)
		}
		if a.Refusal != 0 {
			return r
		}
		w.Generation = a.Generation
		own := ClientRecord{Writer: w, Boot: q.Boot, Guest: q.Guest, Volume: v.ID}
		switch {
		case t.before(5):
		case at >= 0:
			own.First = r[at].opened()
		case q.Plain && q.Since != 0: // its client record was merged or forgotten, so it may have opened before any other
			own.First = 1
		}
		return append(r.Forget(func(e ClientRecord) bool { return e.Is(w) }), own)
	})
	return a
}

// vet5 refuses a new connection that may be the return of an outdated client. It names those whose clean disconnect may be on its way.
func (t Change) vet5(r ClientTable, v Volume, q *wire.Register) (a wire.Registered) {
	if t.unlistedFor(v).refuses(q) {
		return wire.Registered{Refusal: wire.Unlisted}
	}
	for _, e := range r {
		moved := v.Outdates(e) && q.Writer.MayHaveMovedFrom(e.Identity)
		switch {
		case moved && (t.lost(e) || v.Shared):
			return wire.Registered{Refusal: wire.Untagged}
		case moved && !slices.Contains(q.Alive, e.Generation): // one that still answers at its address has not moved
			a.Refusal, a.Earlier = wire.Untagged, append(a.Earlier, e.Writer)
		case !v.Outdates(e) || e.before(q.Boot) || !e.mayReturnAs(q.Writer, q.Guest) && !r.mayResume(e, q):
		case t.lost(e):
			return wire.Registered{Refusal: wire.Interrupted}
		case !t.before(5) || !slices.Contains(q.Alive, e.Generation):
			a.Refusal, a.Earlier = wire.Interrupted, append(a.Earlier, e.Writer)
		}
	}
	if len(r) >= MaxClientRecords && !v.Shared { // there it is asked about listed connections too
		return wire.Registered{Refusal: wire.Crowded}
	}
	return a
}

// maxElsewhere bounds the questions of one handshake, however many connections share its tag. The rest are taken for open.
const maxElsewhere = 8

// opened returns the generation that the client record's connection first had.
func (v *ClientRecord) opened() cluster.Generation { return cmp.Or(v.First, v.Generation) }

// beside reports whether a connection came through the same gateway as this one, or was open at some time since this
// one opened. Then this one is not where its client went when its gateway died.
func (v *ClientRecord) beside(e ClientRecord) bool {
	return v.sharesGateway(e) || max(e.Generation, e.Seen) >= v.opened()
}

// noteKept takes note of which other connections of a new one's identity are still open. Only so many were asked about.
func (t Change) noteKept(v Volume, q *wire.Register, granted cluster.Generation) {
	var ask []cluster.Writer
	r, own := t.clients.ClientTables[v.Name], ClientRecord{Writer: q.Writer, clientRecord5: clientRecord5{First: granted}}
	for i, e := range slices.Backward(r) {
		if e.Volume != v.ID || e.kind == socketWriter || e.Is(q.Writer) || e.Identity != q.Writer.Identity || e.Untagged || t.lost(e) {
			continue
		}
		if slices.Contains(q.Open, e.Generation) {
			r[i].Seen = max(e.Seen, granted)
		}
		switch {
		case own.beside(r[i]):
		case len(ask) < maxElsewhere:
			ask = append(ask, e.Writer)
		default:
			r[i].Seen = granted
		}
	}
}

// DropGuesses makes every covered connection an ordinary one, which is remembered when it is lost.
func (t Change) DropGuesses() {
	for _, r := range t.clients.ClientTables {
		for i := range r {
			r[i].clientRecord5 = clientRecord5{}
		}
	}
}

// MarkUntagged marks an earlier release's plain clients that have no tag.
func (t Change) MarkUntagged() {
	for _, r := range t.clients.ClientTables {
		for i, e := range r {
			r[i].Untagged = !e.Guest && e.kind != socketWriter && !strings.Contains(e.Identity, "/")
			if v, found := t.cluster.VolumeByID(e.Volume); found && v.Ownership.OwnerName() == e.Identity && (v.Ownership.ownedBy(e.Writer) || !v.Ownership.Owner.Attach) {
				v.Ownership.Owner = new(*v.Ownership.Owner)
				v.Ownership.Owner.Untagged = r[i].Untagged
			}
		}
	}
}
