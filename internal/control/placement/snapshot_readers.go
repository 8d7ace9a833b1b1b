package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A snapshot's name can be taken again once it is deleted, and a client reconnects by name. So a snapshot's reader is listed
// until its goodbye, and meanwhile is refused any other snapshot of that name. It would take that for the rest of the first.

// maxSnapshotReaders bounds the cluster's list. Some tools never say goodbye, so at the bound the oldest is forgotten.
const maxSnapshotReaders = 16_384

// snapshotReader is a connection to a snapshot that has not ended in order.
type snapshotReader struct {
	Identity string
	// Token names the connection. Boot, if set, names the mount, the process or the start of a host that its cache does not outlast.
	Token, Boot cluster.Nonce `cbor:",omitempty"`
	// Export is the name that it gave. The rest is what that meant.
	Export   string
	Volume   cluster.VolumeID
	Snapshot cluster.SnapshotID
}

// mayBe reports whether two connections may be one client's, to one name.
func (r *snapshotReader) mayBe(e snapshotReader) bool {
	return r.Identity == e.Identity && r.Boot == e.Boot && r.Export == e.Export
}

func (t *txn) listSnapshotReader(v *volume, q *wire.Register) wire.Refusal {
	own := snapshotReader{Identity: q.Writer.Identity, Token: q.Writer.Token, Boot: q.Boot,
		Export: cluster.SnapshotExport(v.Name, q.Reads.Name), Volume: v.ID, Snapshot: q.Reads.ID}
	if named, _ := t.SnapshotsOf(v.ID).Named(q.Reads.Name); named.ID != own.Snapshot || named.ID == 0 {
		return wire.Retaken
	}
	for _, e := range t.p.SnapshotReaders {
		switch {
		case e == own:
			return 0
		case own.mayBe(e) && (e.Volume != own.Volume || e.Snapshot != own.Snapshot):
			return wire.Retaken
		}
	}
	excess := max(len(t.p.SnapshotReaders)+1-maxSnapshotReaders, 0)
	t.p.SnapshotReaders = append(t.p.SnapshotReaders[excess:], own)
	return 0
}

// forgetSnapshotReaders reports whether there were any such.
func (t *txn) forgetSnapshotReaders(which func(snapshotReader) bool) bool {
	before := len(t.p.SnapshotReaders)
	t.p.SnapshotReaders = slices.DeleteFunc(t.p.SnapshotReaders, which)
	return len(t.p.SnapshotReaders) < before
}

// snapshotReaderLeft takes note of a connection's end. A tag names one cache, so its goodbye speaks for its earlier connections too.
func (t *txn) snapshotReaderLeft(q *wire.Leave) {
	if q.Generation != 0 || !q.Orderly && !q.Parted {
		return
	}
	all := t.p.SnapshotReaders
	at := slices.IndexFunc(all, func(e snapshotReader) bool { return e.Token == q.Token && e.Identity == q.Identity })
	if at < 0 {
		return
	}
	own, forEarlier := all[at], cluster.TagOf(q.Identity) != "" && !q.Unopened
	kept := slices.DeleteFunc(all[:at], func(e snapshotReader) bool { return forEarlier && own.mayBe(e) })
	t.p.SnapshotReaders = append(kept, all[at+1:]...)
}

// readmitSnapshotReader reports whether an identity was listed for any of a volume's snapshots.
func (t *txn) readmitSnapshotReader(c *Readmit) bool {
	return t.forgetSnapshotReaders(func(e snapshotReader) bool {
		volume, _, _ := cluster.SplitExport(e.Export)
		return e.Identity == c.Identity && volume == c.Name
	})
}
