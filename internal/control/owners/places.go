package owners

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
)

// A shared volume has only so many places for writers. A client may return to a full one in place of its own connection to a
// gateway that is down. But that gateway may only be paused, and the new connection only a look.
//
// So from level 7 such a connection is placeless. Its generation is fenced from the start, and its first write asks for
// another, which takes the old connection's place. If that place comes free meanwhile, it is kept for its identity.

// placeSharedWriter is admitWriter for a shared volume.
func (t Change) placeSharedWriter(r ClientTable, v Volume, q *wire.Register) (cluster.Generation, wire.Refusal) {
	o, w := &v.Ownership, q.Writer
	own := ClientRecord{Writer: w, Volume: v.ID}
	own.Generation = *t.generation + 1
	at := slices.IndexFunc(r, func(e ClientRecord) bool { return e.Is(w) })
	if at >= 0 {
		own = r[at]
	}
	kept := t.keptPlaces(r, v)
	if at >= 0 {
		delete(kept, w.Identity)
	}
	full := func() bool { return len(o.Writers)+len(kept) >= writers.MaxShared && o.find(w) < 0 }
	passesPlaceOn := func(e ClientRecord) bool {
		return own.replaces(e) && !t.cluster.Connected(e.Writer) && (t.awaitsPlace(e) || o.find(e.Writer) >= 0)
	}
	mayWait := !t.before(7) && q.Plain && q.Since == 0 && !q.EndsSiblings() // a login fences its earlier sessions anyway
	switch {
	case !full():
	case mayWait && slices.ContainsFunc(r, passesPlaceOn):
		t.RaiseFence(v, false)
		return o.Fence.Horizon, 0
	case own.Placeless && q.Since != 0: // its first write replaces them, whatever their gateways' state
		t.EndWriters(v, true, func(old cluster.Writer) bool {
			return old.Identity == w.Identity && slices.ContainsFunc(r, func(e ClientRecord) bool { return e.Is(old) && own.replaces(e) })
		})
	default:
		t.endStranded(v, w.Identity)
	}
	if full() {
		return 0, wire.Crowded
	}
	return t.admitWriter(v, q)
}

// makeSpace is for the entries of format 5.
func (t Change) makeRoom(v Volume, w cluster.Writer) {
	if o := &v.Ownership; len(o.Writers) >= writers.MaxShared && o.find(w) < 0 {
		t.endStranded(v, w.Identity)
	}
}

// endStranded fences an identity's connections to gateways that are down. If that verdict is wrong they are refused, and no write of theirs lands late.
func (t Change) endStranded(v Volume, identity string) {
	t.EndWriters(v, true, func(old cluster.Writer) bool { return old.Identity == identity && !t.cluster.Connected(old) })
}

func (s View) awaitsPlace(e ClientRecord) bool { return e.Placeless && !e.retired() && !s.lost(e) }

// keptPlaces returns the identities that have a placeless connection, and no writer whose place that could take.
func (s View) keptPlaces(r ClientTable, v Volume) map[string]bool {
	kept := map[string]bool{}
	for _, e := range r {
		if s.awaitsPlace(e) && e.Volume == v.ID {
			kept[e.Identity] = true
		}
	}
	for _, w := range v.Ownership.Writers {
		delete(kept, w.Identity)
	}
	return kept
}
