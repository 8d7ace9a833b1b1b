package owners

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A clean disconnect shows nothing about a cache: an emulator says one as it saves its guest. So every plain client stays
// listed past it, and is outdated by another's write. Up to level 6 only guests, and some tags, did.
//
// A client that cannot take a new name, because it has no tag or is a system's initiator, then needs an operator to
// have the volume back. Three things spare it that where no other identity's data is at stake. The tools of one identity
// do not outdate each other once they have left. One that has left shuts out no other address. And a new, empty volume
// of the name is open to it until another writes.

// left takes note of a connection's end.
func (r ClientTable) left(q *wire.Leave, itself func(cluster.Writer) bool) ClientTable {
	at := slices.IndexFunc(r, func(v ClientRecord) bool { return itself(v.Writer) })
	if at < 0 {
		return r
	}
	own := r[at]
	// A process that may have kept its cache past its clean disconnect has kept its token too.
	leftToAttach := q.Orderly && own.kind == socketWriter || (q.Orderly || q.DisconnectedWithCache) && own.kind == socketProcess
	cleared := q.Orderly && (own.kind == viewer || r.overtakenByOwnTool(own))
	neverOpened := q.Unopened && !own.ended()
	if leftToAttach || cleared || neverOpened {
		return slices.Delete(r, at, at+1)
	}
	switch {
	case own.kind == viewer:
		r[at].state = dropped
	case q.Orderly:
		r = r.Forget(own.outlives)
		return r.disconnect(slices.Index(r, own), own.cleanEnd()).lose(itself)
	}
	return r.lose(itself)
}

// left6 is left for the entries before level 7.
func (r ClientTable) left6(q *wire.Leave, itself func(cluster.Writer) bool) ClientTable {
	r = r.Forget(func(v ClientRecord) bool {
		uncached := q.Orderly && !v.outlastsCleanDisconnect6() || q.DisconnectedWithCache && v.kind == socketProcess || q.Unopened && !v.ended()
		return itself(v.Writer) && uncached
	})
	for i := len(r) - 1; i >= 0; i-- {
		if q.Orderly && itself(r[i].Writer) {
			r = r.disconnect(i, max(r[i].state, disconnected))
		}
	}
	return r.lose(itself)
}

func (v *ClientRecord) outlastsCleanDisconnect6() bool {
	return v.Guest || !v.Untagged && v.Boot == 0 && !v.SharedWriter && v.kind != socketWriter
}

// mayStartAfresh reports whether a client has disconnected cleanly, and has only this name to come by when it has no cache.
func (v *ClientRecord) mayStartAfresh() bool {
	system := v.Initiator && v.Boot != 0
	return v.Departed() && (v.Untagged || system)
}

// mayHaveMovedTo reports whether a writer may be the client record's client, at a new address.
func (v *ClientRecord) mayHaveMovedTo(w cluster.Writer) bool {
	return w.MayHaveMovedFrom(v.Identity) && !v.Departed()
}

// outlives reports whether a client record is a later mount than another of its identity, which has disconnected cleanly.
func (v *ClientRecord) outlives(e ClientRecord) bool {
	return e.Departed() && e.Identity == v.Identity && e.Generation < v.Generation && e.before(v.Boot)
}

// overtakenByOwnTool reports whether a client with no tag was outdated only by a tool of its own
// identity. Any other write would have outdated that tool too, which stays listed for both.
func (r ClientTable) overtakenByOwnTool(v ClientRecord) bool {
	return v.Untagged && !v.current() && slices.ContainsFunc(r, func(e ClientRecord) bool {
		return e.Untagged && e.Identity == v.Identity && e.Volume == v.Volume && e.Boot == v.Boot && e.current()
	})
}
