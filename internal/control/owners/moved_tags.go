package owners

import (
	"slices"

	"causeway/internal/cluster"
)

// A cache keeps its tag when it moves, as a saved guest does to another host. Its certificate, and so its identity,
// may change. So a tag that is outdated under one identity is refused under every other.
//
// That ends once the tag has a client record that is not outdated. Such a one was let in by this rule, or by an operator, and has seen
// every write since. Otherwise a guest that has rightly moved would be shut out by what it left behind.

// tagIsOutdated reports whether a client's tag is outdated under any identity. Boot is its mount, if it names one.
func (t Change) tagIsOutdated(r ClientTable, v Volume, identity string, boot cluster.Nonce) bool {
	tag := cluster.TagOf(identity)
	if t.before(7) || tag == "" || identity == v.LastWriter { // after a restore, the last writer may have no client record
		return false
	}
	_, outdated := slices.BinarySearch(t.clients.Hashed[v.Name].Bare, hashBare(identity))
	for _, e := range r {
		switch {
		case cluster.TagOf(e.Identity) != tag, e.kind == viewer: // a reader must not be able to shut a writer's tag out
		case !v.Outdates(e):
			return false
		case !e.before(boot):
			outdated = true
		}
	}
	return outdated
}

// readmitTag lets an identity use its tag, though that is still outdated under another.
func (t Change) readmitTag(v Volume, identity string) {
	t.EditClientTable(v.Name, func(r ClientTable) ClientTable {
		const newMount = ^cluster.Nonce(0) // which needs no operator, and which this client record would shut out in its turn
		if !t.tagIsOutdated(r, v, identity, newMount) {
			return r
		}
		own := ClientRecord{Writer: cluster.Writer{Identity: identity}, Volume: v.ID, sharing: sharing{SharedWriter: v.Shared}}
		own.state = own.cleanEnd()
		return append(r, own)
	})
}
