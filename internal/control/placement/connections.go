package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
)

// connections are the plain connections to a shared volume that may still write. Each has the generation that it began with.
//
// A client may give a write up, connect again, and write the same blocks. Nothing tells its old write, when that
// arrives late, from one that was sent late: a proxy may hold it, and answer for the client. So a writer's first write
// replaces the earlier connections of its identity. They are fenced, and leave this list, which a connection must be on
// to get another generation. One that only opens the volume replaces nobody, so a migration's source writes to the end.
//
// An attach's socket needs none of this, since its writes are numbered before they enter the network.
//
// The list is replaced, never changed.
type connections []cluster.Writer

func (c connections) without(which func(cluster.Writer) bool) connections {
	if !slices.ContainsFunc(c, which) {
		return c
	}
	return slices.DeleteFunc(slices.Clone(c), which)
}

func (c connections) has(w cluster.Writer) bool { return slices.ContainsFunc(c, w.Is) }

// carriesOn reports whether a connection that has had a generation may have another. An entry
// that is newer than that generation comes from a late copy of its first registration.
func (c connections) carriesOn(w cluster.Writer, had cluster.Generation) bool {
	return slices.ContainsFunc(c, func(e cluster.Writer) bool { return e.Is(w) && e.Generation <= had })
}

// earlierThan picks the connections that a writer's first write replaces.
func earlierThan(w cluster.Writer, began cluster.Generation) func(cluster.Writer) bool {
	return func(e cluster.Writer) bool { return e.Identity == w.Identity && e.Generation < began && !e.Is(w) }
}

// admitSharer registers a writer of a shared volume.
func (t *txn) admitSharer(v *volume, q *wire.Register) (a wire.Registered) {
	o, w := &v.Ownership, q.Writer
	o.Connections = o.Connections.without(func(e cluster.Writer) bool { return !e.Attach && !t.runs(e) })
	isNew := q.Plain && q.Since == 0 && !o.Connections.has(w)
	switch {
	case q.Plain && q.Since != 0 && !o.Connections.carriesOn(w, q.Since):
		a.Refusal = wire.Replaced
	case isNew && len(o.Connections) >= writers.MaxShared:
		a.Refusal = wire.Crowded
	default:
		a.Generation, a.Refusal = t.admitWriter(v, q)
	}
	if isNew && a.Refusal == 0 {
		w.Generation = a.Generation
		o.Connections = append(slices.Clip(o.Connections), w)
	}
	a.Follows = slices.ContainsFunc(o.Connections, earlierThan(w, a.Generation))
	return a
}

// replaceEarlier fences for good the connections that a writer follows.
func (t *txn) replaceEarlier(v *volume, w cluster.Writer, began cluster.Generation) {
	o, earlier := &v.Ownership, earlierThan(w, began)
	replaced := map[cluster.Nonce]bool{}
	for _, e := range o.Connections {
		if earlier(e) {
			replaced[e.Token] = true
		}
	}
	o.Connections = o.Connections.without(earlier)
	t.endWriters(v, true, func(e cluster.Writer) bool { return e.Identity == w.Identity && replaced[e.Token] })
}

// toSettle returns the writers that a new one must ask for a sign of life: the owner's,
// or on a shared volume those of its own identity that are not plain connections.
func (o *Ownership) toSettle(w cluster.Writer, shared bool) (earlier []cluster.Writer) {
	plain := map[cluster.Nonce]bool{}
	for _, e := range o.Connections {
		if e.Identity == w.Identity {
			plain[e.Token] = true
		}
	}
	for _, other := range o.Writers {
		if !other.Same(w) && (!shared || other.Identity == w.Identity && !plain[other.Token]) {
			earlier = append(earlier, other)
		}
	}
	return earlier
}
