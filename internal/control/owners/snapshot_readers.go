package owners

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A snapshot's name can be taken again once it is deleted, and a client reconnects by name. So a snapshot's reader is listed,
// and is refused any other snapshot of that name. It would take that for the rest of the first.
//
// An emulator disconnects cleanly as it saves its guest, so a tag stays listed past that. A reader that cannot take a new tag does not.

// maxSnapshotReaders bounds the cluster's list. At the bound one is kept only as a hash: see hashed_readers.go.
const maxSnapshotReaders = 16_384

// AnySnapshot, in Unlisted.Snapshots, stands for every name.
const AnySnapshot = ""

// SnapshotReader is a connection to a snapshot, whose client may still have a cache of it.
type SnapshotReader struct {
	Identity string
	// Token names the connection. Boot, if set, names the mount, the process or the start of a host that its cache does not outlast.
	Token, Boot cluster.Nonce `cbor:",omitempty"`
	// Process, from level 9, is the name on its host of a process that gave no tag.
	Process cluster.Nonce `cbor:",omitempty" json:",omitempty"`
	// Export is the name that it gave. The rest is what that meant.
	Export   string
	Volume   cluster.VolumeID
	Snapshot cluster.SnapshotID
	// Stays means that it stays listed past its clean disconnect, and DisconnectedCleanly that it has made one.
	Stays               bool `cbor:",omitempty"`
	DisconnectedCleanly bool `cbor:"Parted,omitempty" json:"Parted"`
	// Scheduled means that a schedule named the snapshot.
	Scheduled bool `cbor:",omitempty"`
}

// mayBe reports whether two connections may be one client's, to one name.
func (r *SnapshotReader) mayBe(e SnapshotReader) bool {
	return r.Identity == e.Identity && r.Boot == e.Boot && r.Export == e.Export
}

func (t Change) listSnapshotReader(v Volume, q *wire.Register) wire.Refusal {
	own := SnapshotReader{Identity: q.Writer.Identity, Token: q.Writer.Token, Boot: q.Boot,
		Export: cluster.SnapshotExport(v.Name, q.Reads.Name), Volume: v.ID, Snapshot: q.Reads.ID}
	if t.amended() {
		own.Process = q.Process
	}
	systemInitiator := q.Reinstates && q.Boot != 0
	own.Stays = !q.Writer.Untagged && !systemInitiator
	named, _ := t.cluster.Export(v.ID, q.Reads.Name)
	if named.ID != own.Snapshot || named.ID == 0 {
		return wire.Retaken
	}
	own.Scheduled = len(named.Periods) > 0
	for _, e := range t.clients.SnapshotReaders {
		switch {
		case e == own:
			return 0
		case own.mayBe(e) && (e.Volume != own.Volume || e.Snapshot != own.Snapshot):
			return wire.Retaken
		}
	}
	if t.UnlistedOn(v.Name).refusesReader(own.Identity, named) || t.hashedReadersRefuse(own) || t.movedReader(v, q) != "" {
		return wire.Retaken
	}
	all := t.clients.SnapshotReaders
	if len(all) >= maxSnapshotReaders {
		oldest := max(slices.IndexFunc(all, func(e SnapshotReader) bool { return e.DisconnectedCleanly }), 0)
		if t.amended() {
			t.hashReader(all[oldest])
		}
		all = slices.Delete(all, oldest, oldest+1)
	}
	t.clients.SnapshotReaders = append(all, own)
	return 0
}

// movedReader returns the identity of a reader of another snapshot of the name, which may be this one under a new identity.
// A client keeps its tag or its process when it moves, and one that has neither may have any address.
func (t Change) movedReader(v Volume, q *wire.Register) (identity string) {
	if q.Lists != wire.ListSnapshotReader || !t.amended() {
		return ""
	}
	export := cluster.SnapshotExport(v.Name, q.Reads.Name)
	tag := cluster.TagOf(q.Writer.Identity)
	for _, e := range t.clients.SnapshotReaders {
		if e.Export != export || e.Volume == v.ID && e.Snapshot == q.Reads.ID {
			continue
		}
		sameTag := tag != "" && cluster.TagOf(e.Identity) == tag && e.Boot == q.Boot
		listedBeforeLevel9 := e.Process == 0 && e.Boot != 0 && e.Boot == q.Boot // by its name in its attach's namespace
		sameProcess := q.Process != 0 && (e.Process == q.Process || listedBeforeLevel9)
		if sameTag || sameProcess || q.Writer.MayHaveMovedFrom(e.Identity) {
			return e.Identity
		}
	}
	return ""
}

// forgetSnapshotReaders reports whether there were any such.
func (t Change) forgetSnapshotReaders(which func(SnapshotReader) bool) bool {
	before := len(t.clients.SnapshotReaders)
	t.clients.SnapshotReaders = slices.DeleteFunc(t.clients.SnapshotReaders, which)
	return len(t.clients.SnapshotReaders) < before
}

// snapshotReaderLeft takes note of a connection's end. A tag names one cache, so its clean disconnect speaks for its earlier connections too.
func (t Change) snapshotReaderLeft(q *wire.Leave) {
	if q.Generation != 0 || !q.Orderly && !q.DisconnectedWithCache {
		return
	}
	all := t.clients.SnapshotReaders
	at := slices.IndexFunc(all, func(e SnapshotReader) bool { return e.Token == q.Token && e.Identity == q.Identity })
	if at < 0 || all[at].DisconnectedCleanly {
		return
	}
	own, forEarlier := all[at], cluster.TagOf(q.Identity) != "" && !q.Unopened
	kept := slices.DeleteFunc(all[:at], func(e SnapshotReader) bool { return forEarlier && own.mayBe(e) })
	if own.Stays && !q.Unopened {
		own.DisconnectedCleanly = true
		kept = append(kept, own)
	}
	t.clients.SnapshotReaders = append(kept, all[at+1:]...)
}

// readmitSnapshotReader reports whether an identity was listed, or in doubt, for any of a volume's snapshots.
func (t Change) readmitSnapshotReader(c *Readmit) bool {
	doubted := t.UnlistedOn(c.Name).readmitReader(c.Identity)
	listed := t.forgetSnapshotReaders(func(e SnapshotReader) bool {
		volume, _, _ := cluster.SplitExport(e.Export)
		return e.Identity == c.Identity && volume == c.Name
	})
	return t.unhashReader(c) || listed || doubted
}

// refusesReader reports whether an identity may have been reading another snapshot of a name before the restore.
func (u *Unlisted) refusesReader(identity string, reads cluster.Snapshot) bool {
	if u == nil || slices.Contains(u.Readers, identity) || slices.Contains(u.Readers, cluster.Principal(identity)) {
		return false
	}
	return slices.ContainsFunc(u.Snapshots, func(was wire.NamedSnapshot) bool {
		namesake := was.Name == reads.Name || was.Name == AnySnapshot && len(reads.Periods) == 0
		return namesake && was.ID != reads.ID
	})
}

// readmitReader reports whether the identity was in doubt.
func (u *Unlisted) readmitReader(identity string) bool {
	if u == nil || len(u.Snapshots) == 0 || slices.Contains(u.Readers, identity) {
		return false
	}
	u.Readers = append(slices.Clone(u.Readers), identity)
	return true
}
