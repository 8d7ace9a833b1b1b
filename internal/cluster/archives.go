package cluster

import (
	"fmt"
	"slices"
	"time"
)

// An archive is a Reed–Solomon copy of one snapshot, written once.
//
// A row is Code.Data adjacent chunks of the volume, and their parity. A set is SetRows rows. A shard is one column of a set,
// which a server stores as a unit with no replica. Chunks of zeros are left out.
const (
	// SetRows is part of the format.
	SetRows = 32 << 10
	// Parity is how many of a set's shards may be lost. No rack has more of them.
	Parity = 3
	// MaxShards bounds a set's shards.
	MaxShards = 11
	// MaxSets bounds the cluster's sets, since every gateway keeps their records. It is enough for 18 PiB of volumes.
	MaxSets = 100_000
	// MaxArchives bounds a volume's archives, of which all but one are in the trash.
	MaxArchives = 8
)

// Code is the number of a set's data shards.
type Code int

// Codes are those on offer, the best first.
var Codes = []Code{8, 6}

// Data returns how many shards have data, which is also how many a decoder needs.
func (c Code) Data() int { return int(c) }

// Shards returns how many there are in all. The data comes first.
func (c Code) Shards() int { return int(c) + Parity }

// RowSize returns the volume's bytes in a row.
func (c Code) RowSize() int64 { return int64(c) * ChunkSize }

// SetSize returns the volume's bytes in a set.
func (c Code) SetSize() int64 { return c.RowSize() * SetRows }

// Sets returns how many sets cover a size.
func (c Code) Sets(size int64) int { return int((size + c.SetSize() - 1) / c.SetSize()) }

// Locate returns where an archive keeps a byte of its volume.
func (c Code) Locate(offset int64) (set, shard int, inShard int64) {
	inSet := offset % c.SetSize()
	row, inRow := inSet/c.RowSize(), inSet%c.RowSize()
	return int(offset / c.SetSize()), int(inRow / ChunkSize), row*ChunkSize + inRow%ChunkSize
}

func (c Code) String() string { return fmt.Sprintf("%d+%d", c.Data(), Parity) }

// ArchiveState is how far an archive has come. Only ArchiveEncoding ever changes.
type ArchiveState uint8

// The states.
const (
	// ArchiveEncoding pins the snapshot.
	ArchiveEncoding ArchiveState = iota + 1
	ArchiveReady
	// ArchiveFailed means that the shards differed from the snapshot, or that the snapshot was lost first.
	ArchiveFailed
)

// SalvageLevel is the first at which a shard is repaired, or rebuilt, around blocks that cannot be decoded.
const SalvageLevel Level = 9

// ArchiveOrigin is the part of an archive's record that never changes.
type ArchiveOrigin struct {
	// ID is taken from the volumes', so that Destroyed covers it. Two histories of the log may give out one ID, but not one Key.
	ID     VolumeID
	Key    Nonce
	Volume VolumeID
	Code   Code
	// The rest is of its snapshot. Wall is in Unix nanoseconds.
	Snapshot     SnapshotID
	SnapshotName string
	Size, Wall   int64
}

// Archive is what a volume's record says of one. Its sets have records of their own.
type Archive struct {
	ArchiveOrigin
	State ArchiveState
	// Verified is when every shard was last read and found right, in Unix nanoseconds.
	Verified int64 `cbor:",omitempty"`
	// Trashed is the epoch that put it in the trash, and Until the reading of the log's clock at which it goes.
	Trashed Epoch         `cbor:",omitempty"`
	Until   time.Duration `cbor:",omitempty"`
}

// Name is what follows the '@' in its export.
func (a ArchiveOrigin) Name() string { return fmt.Sprint("archive-", a.ID) }

// Sets returns how many it has.
func (a ArchiveOrigin) Sets() int { return a.Code.Sets(a.Size) }

// Readable reports whether clients may read it.
func (a Archive) Readable() bool { return a.State == ArchiveReady && a.Trashed == 0 }

// archiveSnapshot marks a SnapshotID that stands for an archive. No epoch reaches it.
const archiveSnapshot SnapshotID = 1 << 63

// AsSnapshot returns what the archive is to its readers and its clones. Only the gateway that routes a read knows the difference.
func (a ArchiveOrigin) AsSnapshot() Snapshot {
	return Snapshot{ID: archiveSnapshot | SnapshotID(a.ID), Name: a.Name(), State: SnapshotReady, Size: a.Size, Wall: a.Wall}
}

// Archive returns the archive that an ID stands for, if any.
func (s SnapshotID) Archive() (_ VolumeID, is bool) {
	return VolumeID(s), s>>32 == archiveSnapshot>>32
}

// Archive returns one of the volume's archives.
func (v *Volume) Archive(id VolumeID) (_ Archive, found bool) {
	return v.findArchive(func(a Archive) bool { return a.ID == id })
}

// ArchiveNamed returns the volume's archive of a name, whatever its state.
func (v *Volume) ArchiveNamed(name string) (_ Archive, found bool) {
	return v.findArchive(func(a Archive) bool { return a.Name() == name })
}

// LiveArchive returns the volume's first archive that is not in the trash. Only a restore can give it more.
func (v *Volume) LiveArchive() (_ Archive, found bool) {
	return v.findArchive(func(a Archive) bool { return a.Trashed == 0 })
}

func (v *Volume) findArchive(is func(Archive) bool) (Archive, bool) {
	if i := slices.IndexFunc(v.Archives, is); i >= 0 {
		return v.Archives[i], true
	}
	return Archive{}, false
}
