package owners

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
)

// The list of snapshots' readers is bounded, and a reader that is forgotten could be given another snapshot of its name.
// So one that leaves the list is kept as a hash. Once a name has too many, anybody may have read each snapshot that had it.
// Its one snapshot then stays open to all, but the name can never stand for another.

// hashedReaders are those of one snapshot.
type hashedReaders struct {
	Export   string
	Volume   cluster.VolumeID
	Snapshot cluster.SnapshotID
	// Readers is in order. It is empty if Anybody is set.
	Readers []uint64 `cbor:",omitempty"`
	Anybody bool     `cbor:",omitempty"`
}

func (h *hashedReaders) isOf(r SnapshotReader) bool {
	return h.Export == r.Export && h.Volume == r.Volume && h.Snapshot == r.Snapshot
}

func (h *hashedReaders) isUnder(volume string) bool {
	name, _, _ := cluster.SplitExport(h.Export)
	return name == volume
}

// hash goes by the name that the reader keeps when it moves.
func (r *SnapshotReader) hash() uint64 {
	if r.Process != 0 {
		return hashTag("", r.Process, true)
	}
	return hashTag(cmp.Or(cluster.TagOf(r.Identity), r.Identity), r.Boot, true)
}

// hashReader takes a reader that leaves the list. A schedule never uses a name again.
func (t Change) hashReader(r SnapshotReader) {
	if r.Scheduled {
		return
	}
	all := t.clients.HashedReaders
	at := slices.IndexFunc(all, func(h hashedReaders) bool { return h.isOf(r) })
	if at < 0 {
		at, all = len(all), append(all, hashedReaders{Export: r.Export, Volume: r.Volume, Snapshot: r.Snapshot})
	}
	if !all[at].Anybody {
		all[at].Readers = insertHash(all[at].Readers, r.hash())
	}
	ofName := 0
	for _, h := range all {
		if h.Export == r.Export {
			ofName += len(h.Readers)
		}
	}
	for i := range all {
		if all[i].Export == r.Export && ofName > MaxHashed {
			all[i].Readers, all[i].Anybody = nil, true
		}
	}
	t.clients.HashedReaders = all
}

// hashedReadersRefuse reports whether a reader may be one of another snapshot of the name.
func (s View) hashedReadersRefuse(r SnapshotReader) bool {
	own := r.hash()
	return slices.ContainsFunc(s.clients.HashedReaders, func(h hashedReaders) bool {
		if h.Export != r.Export || h.isOf(r) {
			return false
		}
		_, found := slices.BinarySearch(h.Readers, own)
		return found || h.Anybody
	})
}

// unhashReader reports whether the identity was hashed. Its mounts and processes stay so, but a new one is another reader.
func (t Change) unhashReader(c *Readmit) (hashed bool) {
	own := (&SnapshotReader{Identity: c.Identity}).hash()
	for i, h := range t.clients.HashedReaders {
		if at, found := slices.BinarySearch(h.Readers, own); found && h.isUnder(c.Name) {
			t.clients.HashedReaders[i].Readers, hashed = slices.Delete(h.Readers, at, at+1), true
		}
	}
	return hashed
}

// forgetHashedReaders is part of an idle volume's release.
func (t Change) forgetHashedReaders(volume string) {
	t.clients.HashedReaders = slices.DeleteFunc(t.clients.HashedReaders, func(h hashedReaders) bool { return h.isUnder(volume) })
}
