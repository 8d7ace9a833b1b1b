package placement

import (
	"slices"

	"causeway/internal/cluster"
)

// A shared volume's writers do not outdate each other, so the tags that have left it would fill its roster. All but
// the last few are kept as hashes, which shut nobody out until other data comes under the name.

// sharerHashes are the tags that have left a shared volume in order, and are not outdated.
type sharerHashes struct {
	Volume     cluster.VolumeID
	Tags, Bare []uint64 `cbor:",omitempty"`
}

// hashOldSharers moves the oldest such tags from a volume's roster to its hashes.
func (t *txn) hashOldSharers(v *volume) {
	spent := func(e visit) bool { return e.Departed && e.Boot == 0 && !e.Untagged && v.openedBy(e) && e.current() }
	excess := t.p.Rosters[v.Name].count(spent) - keptByName
	if excess <= 0 {
		return
	}
	t.outdateHashedSharers(v.Name, v.unseenBy)
	h := t.p.Hashed[v.Name]
	h.Sharers.Volume = v.ID
	t.editRoster(v.Name, func(r roster) roster {
		for range excess {
			at := slices.IndexFunc(r, spent)
			h.Sharers.Tags = insertHash(h.Sharers.Tags, hashTag(r[at].Identity, 0, false))
			h.Sharers.Bare = insertHash(h.Sharers.Bare, hashBare(r[at].Identity))
			r = slices.Delete(r, at, at+1)
		}
		return r
	})
	t.setHashed(v.Name, h)
}

// outdateHashedSharers moves a name's hashed sharers to its outdated tags, if stale picks them.
func (t *txn) outdateHashedSharers(name string, stale func(visit) bool) {
	h := t.p.Hashed[name]
	if h.Sharers.Volume == 0 || !stale(visit{Volume: h.Sharers.Volume}) {
		return
	}
	t.p.Generation++
	t.setHashed(name, hashedTags{
		Tags: distinct(slices.Concat(h.Tags, h.Sharers.Tags)), Bare: distinct(slices.Concat(h.Bare, h.Sharers.Bare)), Changed: t.p.Generation,
	})
}
