package placement

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

const (
	// maxVisits bounds one roster. At the bound new clients are refused: to forget one could let it write.
	maxVisits = 16_384
	// maxOrphanRosters bounds the rosters whose volumes have been deleted.
	maxOrphanRosters = 100_000
)

// roster lists the plain clients that were given a writable export under one volume's name, and have not said goodbye.
//
// NBD has no session. A client that reconnects keeps its cache, and looks like a new one. So an identity whose
// connection was lost may write again only if no other identity has written since that connection began. Every
// connection is listed before its client can read, and every first write marks those of the other identities.
// A marked connection shuts its identity out until it says goodbye. No sign of life can show that a new connection is
// another client's: a proxy answers for a client that has gone, and a client may reconnect before it closes.
//
// An identity with no tag may be several programs. So there every connection counts as a client of its own when
// it writes, and marks the others. But any of them may be a marked one's return, even at another address.
//
// A guest is saved with its cache, and says goodbye as it is. Its return looks like a boot. So its goodbye counts as a lost connection.
//
// Clients reconnect by name, so a roster outlasts its volume. It is changed in place, and never handed out.
type roster []visit

// rosters go by a volume's name. None is empty.
type rosters map[string]roster

var sortingEncoder, _ = cbor.CanonicalEncOptions().EncMode()

// MarshalCBOR sorts the names, so that equal states give equal snapshots.
func (r rosters) MarshalCBOR() ([]byte, error) {
	if len(r) == 0 {
		r = nil
	}
	return sortingEncoder.Marshal(map[string]roster(r))
}

// visit is one connection, or all the lost ones of a client.
type visit struct {
	// Writer's Token is zero if the visit stands for several connections. No one goodbye ends it then.
	cluster.Writer
	Boot   cluster.Nonce `cbor:",omitempty"`
	Volume cluster.VolumeID
	Lost   bool `cbor:",omitempty"`
	Guest  bool `cbor:",omitempty"`
	// Ousted means that a later connection of its identity has written to its shared volume. Its own goodbye still ends it.
	Ousted bool `cbor:",omitempty"`
	// Covered means that its identity has written on another connection while this one was open. Its client
	// has probably moved to that one, so it is forgotten when it ends. An outdated visit is never covered.
	Covered bool `cbor:",omitempty"`
	// First is the generation that it opened with, if it has since been given another.
	First cluster.Generation `cbor:",omitempty"`
	// Seen is the generation of the last connection of its identity to open while its gateway or attach still had it.
	Seen cluster.Generation `cbor:",omitempty"`
	// Beside means that it was beside the covering connection. So its client has not left a dead gateway.
	Beside bool `cbor:",omitempty"`
	// Socket marks the writer of an attach's socket, on a shared volume. Any other visit is plain, or a guest's.
	Socket bool `cbor:",omitempty"`
	// Outdated means that another has written to Volume since. Replaced says the same of a later volume of its name.
	Outdated bool             `cbor:",omitempty"`
	Replaced cluster.VolumeID `cbor:",omitempty"`
}

func (v *visit) outdatedOn(id cluster.VolumeID) bool {
	return !v.Socket && (v.Volume == id && v.Outdated || v.Replaced == id)
}

// before reports whether the visit is known to be from another start of its host.
func (v *visit) before(boot cluster.Nonce) bool { return v.Boot != boot && v.Boot != 0 && boot != 0 }

// mayReturnAs reports whether a connection could be that of the visit's client. A guest returns as a guest, and with its start if it has one.
// Only a guest can return with a start that it did not have.
func (v *visit) mayReturnAs(w cluster.Writer, guest bool) bool {
	return v.Identity == w.Identity && (v.Start == w.Start || v.Start == 0 && v.Guest) && (guest || !v.Guest)
}

// returnsAs reports whether a writer is taken for the visit's client, so that its write is no news to that.
func (v *visit) returnsAs(w cluster.Writer, guest bool) bool {
	return v.mayReturnAs(w, guest) && !v.Untagged && !w.Untagged
}

// sharesGateway reports whether two plain connections lead to one process of a gateway.
func (v *visit) sharesGateway(e visit) bool {
	return !v.Attach && !e.Attach && v.Gateway == e.Gateway && v.Joined == e.Joined
}

func (v *visit) outdate(on cluster.VolumeID) {
	v.Covered = false
	if v.Volume == on {
		v.Outdated = true
	} else {
		v.Replaced = on
	}
}

func (r roster) forget(which func(visit) bool) roster { return slices.DeleteFunc(r, which) }

// current reports whether nobody else has written under the volume's name since the visit began.
func (v *visit) current() bool { return !v.Outdated && v.Replaced == 0 }

// succeeded reports whether an outdated guest has a later run that is not outdated.
func (r roster) succeeded(v visit) bool {
	return !v.current() && slices.ContainsFunc(r, func(e visit) bool {
		return e.Guest && e.Identity == v.Identity && e.Generation > v.Generation && e.current()
	})
}

// followedRuns returns the identities that have an outdated run with a start, whose place a later run has taken.
func (r roster) followedRuns() map[string]bool {
	identities := map[string]bool{}
	for _, e := range r {
		if e.Start != 0 && r.succeeded(e) {
			identities[e.Identity] = true
		}
	}
	return identities
}

// mayResume reports whether a new start of a guest may go on from an outdated run's memory. That run may have been saved
// with no goodbye that the log heard, so its start shows nothing. Only a later run that is not outdated does.
func (r roster) mayResume(v visit, q *wire.Register) bool {
	return v.Guest && q.Guest && v.Identity == q.Writer.Identity && !r.succeeded(v)
}

// left takes note of a connection's end.
//
// A guest that says goodbye may have been saved, whatever errors it has had, and any later start may be the one that
// resumes it. So it gives its start up, unless it would then shut out the run that has taken its place.
func (r roster) left(q *wire.Leave, itself func(cluster.Writer) bool) roster {
	for i := range r {
		if (q.Orderly || q.Parted) && r[i].Guest && itself(r[i].Writer) && !r.succeeded(r[i]) {
			r[i].Start = 0
		}
	}
	return r.forget(func(v visit) bool { return itself(v.Writer) && (q.Orderly && !v.Guest || q.Unopened && !v.Lost) }).lose(itself)
}

// lose marks connections as lost. Each client keeps one visit for all those that it has lost on a volume.
func (r roster) lose(which func(cluster.Writer) bool) roster {
	for i := len(r) - 1; i >= 0; i-- {
		v := r[i]
		if v.Lost || !which(v.Writer) {
			continue
		}
		if v.Covered {
			r = slices.Delete(r, i, i+1)
			continue
		}
		at := slices.IndexFunc(r, func(o visit) bool {
			return o.Lost && !o.Socket && !v.Socket && o.Identity == v.Identity && o.Boot == v.Boot && o.Start == v.Start && o.Guest == v.Guest && o.Volume == v.Volume
		})
		if at < 0 {
			r[i].Lost = true
			continue
		}
		r[at].Token, r[at].Outdated, r[at].Replaced = 0, r[at].Outdated || v.Outdated, max(r[at].Replaced, v.Replaced)
		r = slices.Delete(r, i, i+1)
	}
	return r
}

// wrote takes note of a new owner. It has taken the place of its identity's other
// connections. One that is still open stays listed, since another's write is news to whoever has it.
//
// An owner with no visit of its own takes nobody's place. Its claim may have arrived
// after its connection's end, and those visits are then all that remembers its client. So it may
// be a guest, unless it has an incarnation: then it is a process behind an attach.
func (r roster) wrote(id cluster.VolumeID, owner cluster.Writer, keepOpen bool) roster {
	var own visit
	at := slices.IndexFunc(r, func(v visit) bool { return v.Is(owner) })
	listed := at >= 0
	if listed {
		own = r[at]
	}
	followed := func(v visit) bool {
		return listed && v.Identity == owner.Identity && !v.Is(owner) && own.standsFor(v, id)
	}
	for i := range r {
		if i != at && !r[i].returnsAs(owner, own.Guest || !listed && owner.Incarnation == 0) {
			r[i].outdate(id)
		}
		r[i].Covered = keepOpen && !r[i].Lost && r[i].current() && (r[i].Covered || followed(r[i]))
		if r[i].Covered && followed(r[i]) {
			r[i].Beside = own.beside(r[i])
		}
	}
	return r.forget(func(v visit) bool { return followed(v) && !v.Covered })
}

// standsFor reports whether a visit that has written to a volume may take the place of another of its identity.
// It may not if that one may still return, and is outdated or has no tag. Only a guest takes a guest's place.
func (v *visit) standsFor(e visit, id cluster.VolumeID) bool {
	return (!e.outdatedOn(id) && !e.Untagged || e.before(v.Boot)) && (v.Guest || !e.Guest)
}

func (t *txn) editRoster(name string, edit func(roster) roster) {
	r := edit(t.p.Rosters[name])
	switch {
	case len(r) == 0:
		delete(t.p.Rosters, name)
	case t.p.Rosters == nil:
		t.p.Rosters = rosters{name: r}
	default:
		t.p.Rosters[name] = r
	}
}

// lost reports whether a visit's connection is known to have ended, or to lead to a volume that is gone.
func (s *State) lost(v visit) bool {
	return v.Lost || !v.Attach && !s.runs(v.Writer) || s.volumes[v.Volume] == nil || s.inTrash(v.Volume)
}

// settleCovered returns the covered connections that a new writer would outdate, to be asked for a sign of life.
// One that showed none is forgotten, just as if it had been lost before its identity returned.
//
// A gateway's silence says nothing of a client that has not left that gateway. Such a connection is an ordinary one again.
func (t *txn) settleCovered(v *volume, q *wire.Register) (ask []cluster.Writer) {
	t.editRoster(v.Name, func(r roster) roster {
		for i, e := range r {
			if e.Beside && !t.abandoned(e) && slices.Contains(q.Unheard, e.Generation) {
				r[i].Covered = false
			}
		}
		r = r.forget(func(e visit) bool { return e.Covered && slices.Contains(q.Silent, e.Generation) })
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
func (s *State) abandoned(v visit) bool { return v.Covered && !v.Attach && !s.runs(v.Writer) }

// loseEarlier marks as lost those of a client's connections that showed no life, or whose gateway has restarted.
func (t *txn) loseEarlier(r roster, q *wire.Register) roster {
	return r.lose(func(old cluster.Writer) bool {
		return old.Identity == q.Writer.Identity && !old.Is(q.Writer) && (slices.Contains(q.Fence, old.Generation) || !old.Attach && !t.runs(old))
	})
}

// admitPlain registers a plain client, or a guest, of a volume that is not shared.
func (t *txn) admitPlain(v *volume, q *wire.Register) (a wire.Registered) {
	w := q.Writer
	t.editRoster(v.Name, func(r roster) roster {
		r = t.loseEarlier(r, q)
		at := slices.IndexFunc(r, func(e visit) bool { return e.Is(w) })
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
		own := visit{Writer: w, Boot: q.Boot, Guest: q.Guest, Volume: v.ID}
		switch {
		case t.before(5):
		case at >= 0:
			own.First = r[at].opened()
		case q.Plain && q.Since != 0: // its visit was merged or forgotten, so it may have opened before any other
			own.First = 1
		}
		return append(r.forget(func(e visit) bool { return e.Is(w) }), own)
	})
	return a
}

// vet refuses a new connection that may be the return of an outdated client. It names those whose goodbye may be on its way.
func (t *txn) vet(r roster, v *volume, q *wire.Register) (a wire.Registered) {
	if t.unlistedFor(v).refuses(q) {
		return wire.Registered{Refusal: wire.Unlisted}
	}
	for _, e := range r {
		moved := v.outdates(e) && q.Writer.MayHaveMovedFrom(e.Identity)
		switch {
		case moved && (t.lost(e) || v.Shared):
			return wire.Registered{Refusal: wire.Untagged}
		case moved && !slices.Contains(q.Alive, e.Generation): // one that still answers at its address has not moved
			a.Refusal, a.Earlier = wire.Untagged, append(a.Earlier, e.Writer)
		case !v.outdates(e) || e.before(q.Boot) || !e.mayReturnAs(q.Writer, q.Guest) && !r.mayResume(e, q):
		case t.lost(e):
			return wire.Registered{Refusal: wire.Interrupted}
		case !t.before(5) || !slices.Contains(q.Alive, e.Generation):
			a.Refusal, a.Earlier = wire.Interrupted, append(a.Earlier, e.Writer)
		}
	}
	if len(r) >= maxVisits && !v.Shared { // there it is asked about listed connections too
		return wire.Registered{Refusal: wire.Crowded}
	}
	return a
}

// contested reports whether a connection that is later than a writer's may still become the owner.
// The writer's client may then have given its own up, while a cut held its claim, and made that one.
func (t *txn) contested(v *volume, w cluster.Writer) bool {
	return v.Ownership.Offered > w.Generation || slices.ContainsFunc(t.p.Rosters[v.Name], func(e visit) bool {
		return e.Volume == v.ID && e.Generation > w.Generation && !e.Is(w) && !t.lost(e)
	})
}

// returnToRosters is called as a volume leaves the trash. It has data that the clients of other volumes of its
// new name have not seen. And if that is not its old name, its own clients will not learn of further writes.
func (t *txn) returnToRosters(v *volume, name string) {
	for i, e := range t.p.Rosters[name] {
		if e.Volume != v.ID {
			t.p.Rosters[name][i].outdate(v.ID)
		}
	}
	for i, e := range t.p.Rosters[v.Name] {
		if e.Volume == v.ID && name != v.Name {
			t.p.Rosters[v.Name][i].outdate(v.ID)
		}
	}
}

// markUntagged marks an earlier release's plain clients that have no tag.
func (t *txn) markUntagged() {
	for _, r := range t.p.Rosters {
		for i, e := range r {
			r[i].Untagged = !e.Guest && !e.Socket && !strings.Contains(e.Identity, "/")
			if v := t.volumes[e.Volume]; v != nil && v.Ownership.ownerName() == e.Identity && (v.Ownership.ownedBy(e.Writer) || !v.Ownership.Owner.Attach) {
				v.Ownership.Owner = new(*v.Ownership.Owner)
				v.Ownership.Owner.Untagged = r[i].Untagged
			}
		}
	}
}

// roomForRoster refuses a deletion that would leave one roster too many.
func (t *txn) roomForRoster(name string) error {
	if t.p.Rosters[name] == nil || len(t.p.Rosters) <= maxOrphanRosters {
		return nil
	}
	orphans := 0
	for other := range t.p.Rosters {
		if t.volumeNames[other] == nil {
			orphans++
		}
	}
	if orphans < maxOrphanRosters {
		return nil
	}
	return fmt.Errorf("the log already remembers the clients of %d deleted volumes: make sure that those of %s are gone, and run `causeway volume release --no-bar %[2]s` first", orphans, name)
}

// Visitors are the plain clients that have had a writable export of a volume's name, and have not said goodbye.
type Visitors struct {
	// Open lists the connections that may still become the owner.
	Open []cluster.Writer
	// Away lists, in order, the identities that lost a connection or left as a guest, and may write until another does. Outdated
	// lists those that opened the volume before another wrote, and have not said goodbye since.
	Away, Outdated []string
}

// Visitors returns the plain clients of a volume.
func (s *State) Visitors(id cluster.VolumeID) (all Visitors) {
	v := s.volumes[id]
	if v == nil || v.Trash != nil {
		return all
	}
	r := s.p.Rosters[v.Name]
	for _, e := range r {
		switch {
		case e.Start != 0 && r.succeeded(e): // it shuts out only itself, and should never be readmitted
		case v.outdates(e):
			all.Outdated = append(all.Outdated, e.Identity)
		case v.Shared, e.Socket, e.Covered:
		case s.lost(e):
			all.Away = append(all.Away, e.Identity)
		case e.Generation > v.Ownership.Fence.Horizon:
			all.Open = append(all.Open, e.Writer)
		}
	}
	all.Away, all.Outdated = distinct(append(all.Away, s.absentSharers(v)...)), distinct(all.Outdated)
	return all
}
