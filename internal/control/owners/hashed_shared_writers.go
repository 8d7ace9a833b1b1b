package owners

import (
	"slices"

	"causeway/internal/cluster"
)

// A shared volume's writers do not outdate each other, so the tags that have left it would fill its client table. All but
// the last few are kept as hashes, which shut nobody out until other data comes under the name.

// sharedWriterHashes are the tags that have left a shared volume in order, and are not outdated.
type sharedWriterHashes struct {
	Volume     cluster.VolumeID
	Tags, Bare []uint64 `cbor:",omitempty"`
}

// hashOldSharedWriters moves the oldest such tags from a volume's client table to its hashes.
func (t Change) hashOldSharedWriters(v Volume) {
	spent := func(e ClientRecord) bool {
		return e.Departed() && e.Boot == 0 && !e.Untagged && v.OpenedBy(e) && e.current()
	}
	excess := t.clients.ClientTables[v.Name].count(spent) - KeptByName
	if excess <= 0 {
		return
	}
	t.outdateHashedSharedWriters(v.Name, v.UnseenBy)
	h := t.clients.Hashed[v.Name]
	h.SharedWriters.Volume = v.ID
	t.EditClientTable(v.Name, func(r ClientTable) ClientTable {
		for range excess {
			at := slices.IndexFunc(r, spent)
			h.SharedWriters.Tags = insertHash(h.SharedWriters.Tags, hashTag(r[at].Identity, 0, false))
			h.SharedWriters.Bare = insertHash(h.SharedWriters.Bare, hashBare(r[at].Identity))
			r = slices.Delete(r, at, at+1)
		}
		return r
	})
	t.setHashed(v.Name, h)
}

// outdateHashedSharedWriters moves a name's hashed shared writers to its outdated tags, if stale picks them.
func (t Change) outdateHashedSharedWriters(name string, stale func(ClientRecord) bool) {
	h := t.clients.Hashed[name]
	if h.SharedWriters.Volume == 0 || !stale(ClientRecord{Volume: h.SharedWriters.Volume}) {
		return
	}
	t.setHashed(name, hashedTags{
		Tags: distinct(slices.Concat(h.Tags, h.SharedWriters.Tags)), Bare: distinct(slices.Concat(h.Bare, h.SharedWriters.Bare)), Changed: t.nextGeneration(),
	})
}
