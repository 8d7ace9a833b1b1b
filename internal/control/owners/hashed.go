package owners

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Each cache has a tag of its own, and no clean disconnect ends it. So outdated tags pile up, and none may be forgotten. The
// client table keeps the last few that disconnected in order, for operators to read, and the rest are kept as hashes.
// Two tags with one hash would both be refused, which is the safe side.

const (
	// KeptByName bounds one client table's outdated tags that disconnected in order.
	KeptByName = 32
	// MaxHashed bounds one name's hashes, but for the tags that its client table has by then. At the bound a new tag is refused.
	MaxHashed = 65_536
)

// hashedTags are outdated on every volume of one name.
type hashedTags struct {
	Tags []uint64 // in order
	// Changed rises with each addition. It tells a restore whether its backup has them all.
	Changed cluster.Generation
	// Bare has the same tags without their certificates, in order. No readmission removes one. See moved_tags.go.
	Bare []uint64 `cbor:",omitempty" json:",omitempty"`
	// SharedWriters are not outdated yet.
	SharedWriters sharedWriterHashes `cbor:"Sharers,omitzero" json:"Sharers,omitzero"`
}

func (h hashedTags) len() int { return max(len(h.Tags), len(h.Bare)) + len(h.SharedWriters.Tags) }

// hashedByName has no empty entry.
type hashedByName map[string]hashedTags

// MarshalCBOR sorts the names, so that equal states give equal snapshots.
func (h hashedByName) MarshalCBOR() ([]byte, error) {
	if len(h) == 0 {
		h = nil
	}
	return sortingEncoder.Marshal(map[string]hashedTags(h))
}

// hashTag is part of the log's format.
func hashTag(identity string, start cluster.Nonce, guest bool) uint64 {
	name := []byte(identity)
	if guest {
		name = binary.BigEndian.AppendUint64(append(name, 0), uint64(start))
	}
	sum := sha256.Sum256(name)
	return binary.BigEndian.Uint64(sum[:])
}

func hashBare(identity string) uint64 { return hashTag(cluster.TagOf(identity), 0, false) }

func insertHash(sorted []uint64, tag uint64) []uint64 {
	at, found := slices.BinarySearch(sorted, tag)
	if found {
		return sorted
	}
	return slices.Insert(sorted, at, tag)
}

func (h hashedTags) has(tag uint64) bool {
	_, found := slices.BinarySearch(h.Tags, tag)
	return found
}

// refuses reports whether a connection has a hashed tag. As on the client table, a guest with no start stands for all its runs.
func (h hashedTags) refuses(q *wire.Register) bool {
	w := q.Writer
	return q.Plain && (h.has(hashTag(w.Identity, w.Start, q.Guest)) || h.has(hashTag(w.Identity, 0, q.Guest)))
}

// anyRun is hashed beside an identity's runs, to show that it has some.
const anyRun = ^cluster.Nonce(0)

// mention reports whether any client of an identity is hashed.
func (h hashedTags) mention(identity string) bool {
	return h.has(hashTag(identity, 0, false)) || h.has(hashTag(identity, 0, true)) || h.has(hashTag(identity, anyRun, true))
}

// hashRun shuts out one run, even after its identity is readmitted.
func (t Change) hashRun(name string, run ClientRecord) {
	t.hash(name, hashTag(run.Identity, run.Start, true))
	t.hash(name, hashTag(run.Identity, anyRun, true))
}

func (t Change) hash(name string, tag uint64) {
	h := t.clients.Hashed[name]
	if h.has(tag) {
		return
	}
	h.Tags, h.Changed = insertHash(h.Tags, tag), t.nextGeneration()
	t.setHashed(name, h)
}

// hashUnderAnyCertificate shuts out an identity's tag, if it has one.
func (t Change) hashUnderAnyCertificate(name, identity string) {
	if t.before(7) || cluster.TagOf(identity) == "" {
		return
	}
	h := t.clients.Hashed[name]
	h.Bare = insertHash(h.Bare, hashBare(identity))
	t.setHashed(name, h)
}

func (t Change) setHashed(name string, h hashedTags) {
	switch {
	case h.len() == 0:
		delete(t.clients.Hashed, name)
	case t.clients.Hashed == nil:
		t.clients.Hashed = hashedByName{name: h}
	default:
		t.clients.Hashed[name] = h
	}
}

// unhash forgets an identity's tag, and reports whether it was hashed. Its runs stay.
func (t Change) unhash(name, identity string) bool {
	h, tags := t.clients.Hashed[name], []uint64{hashTag(identity, 0, false), hashTag(identity, 0, true)}
	if !slices.ContainsFunc(tags, h.has) {
		return false
	}
	h.Tags = slices.DeleteFunc(h.Tags, func(tag uint64) bool { return slices.Contains(tags, tag) })
	t.setHashed(name, h)
	return true
}

// hashOldTags moves the oldest of a client table's outdated tags to its hashes. A mount stays, since the next one has its tag.
// So does a client that may start afresh on a namesake.
func (t Change) hashOldTags(name string) {
	r := t.clients.ClientTables[name]
	spent := func(e ClientRecord) bool {
		return e.disconnectedCleanly() && !e.current() && (e.Boot == 0 || !e.Departed()) && !e.mayStartAfresh()
	}
	excess := r.count(spent) - KeptByName
	if excess <= 0 {
		return
	}
	kept := make(ClientTable, 0, len(r)-excess)
	for _, e := range r {
		if excess == 0 || !spent(e) {
			kept = append(kept, e)
			continue
		}
		excess--
		if r.hasLaterRun(e) {
			t.hashRun(name, e)
		}
		if e.Start == 0 || !r.succeeded(e) {
			t.hash(name, hashTag(e.Identity, 0, e.Guest))
			t.hashUnderAnyCertificate(name, e.Identity)
		}
	}
	t.clients.ClientTables[name] = kept
}
