package cluster

import "slices"

// An archive may take the place of its volume's copies. Each unit then names it as its base, and sheds the blocks that it has.
// storage/replica/bases.go has a unit's rules, and control/placement/shedding.go the log's.

// SheddingLevel is the first at which it may.
const SheddingLevel Level = 9

// Base is what a unit's layer table says of archives.
type Base struct {
	// Key, unless zero, is that of the archive which has the holes of layer 0, up to the table's Inherited.
	// It stays once a flattening has filled them all.
	Key Nonce `cbor:",omitempty"`
	// Highest is the last archive that the unit has taken or refused. It takes none up to that, so late calls change nothing.
	Highest VolumeID `cbor:",omitempty"`
	// Open means that Key is Highest's, and that blocks may still be shed to it.
	Open bool `cbor:",omitempty"`
}

// ShedsTo reports whether blocks may be shed to an archive.
func (b Base) ShedsTo(key Nonce) bool { return b.Open && b.Key == key }

// Closed returns the Base that sheds nothing more to an archive or to an earlier one, and takes none of them.
func (b Base) Closed(archive VolumeID) Base {
	if archive >= b.Highest {
		b.Highest, b.Open = archive, false
	}
	return b
}

// LiesOnBottom reports whether layer 0 alone is a snapshot, and nothing is being merged into it.
func (ls Layers) LiesOnBottom(s SnapshotID) bool {
	return len(ls) > 0 && ls[0].Snapshot == s && !ls[0].Merging
}

// WithBaseOf returns the table whose holes show what another's do. If that one has no base, nothing changes.
func (t LayerTable) WithBaseOf(o LayerTable) LayerTable {
	if o.Base.Key != 0 {
		t.Base, t.Inherited = o.Base, max(t.Inherited, o.Inherited)
	}
	return t
}

// ShedStage is how far an archive has taken the place of its volume's copies.
type ShedStage uint8

// The stages, in order. Only an accepted copy or a restore takes an archive back, from Released to BeingFlattened.
const (
	// Unshed means that no unit names the archive.
	Unshed ShedStage = iota
	// Shedding pins the snapshot.
	Shedding
	Shed
	// BeingFlattened sheds no more, and waits for `volume flatten` to end.
	BeingFlattened
	// Released means that each unit has promised to shed nothing more to it, and has all its blocks again or a later base.
	Released
)

// IsBase reports whether some unit may need the archive.
func (a Archive) IsBase() bool { return a.Stage != Unshed && a.Stage != Released }

// Pins reports whether the archive needs its snapshot.
func (a Archive) Pins() bool { return a.State == ArchiveEncoding || a.Stage == Shedding }

// Base returns the volume's newest archive that some unit may need. It has two while one replaces the other.
func (v *Volume) Base() (newest Archive, found bool) {
	for _, a := range v.Archives {
		if a.IsBase() && a.ID > newest.ID {
			newest, found = a, true
		}
	}
	return newest, found
}

// MayHaveBase reports whether some unit may name a base, now or before this record next changes.
func (v *Volume) MayHaveBase() bool {
	return slices.ContainsFunc(v.Archives, func(a Archive) bool { return a.Replaces && a.Stage != Released })
}

// ArchiveWithKey returns the archive that a unit names.
func (v *Volume) ArchiveWithKey(key Nonce) (_ Archive, found bool) {
	return v.findArchive(func(a Archive) bool { return a.Key == key })
}

// Reach returns how far an archive or a parent of some size reaches into a unit, in whole blocks.
func (l Layout) Reach(unit int, size int64) int64 {
	return (l.Below(unit, size) + BlockSize - 1) / BlockSize * BlockSize
}
