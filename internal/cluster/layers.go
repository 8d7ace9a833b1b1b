package cluster

import (
	"math"
	"slices"
)

const (
	// MaxSnapshots bounds a volume's snapshots.
	MaxSnapshots = 64
	// MaxLayers bounds a unit's layers. It leaves room for deleted snapshots, whose merges wait while a copy is stale.
	MaxLayers = 2 * MaxSnapshots
	// LayerNumbers is how many numbers a layer can have. That many fit a resync's 32-bit chunk numbers.
	LayerNumbers = 256
	// LayeredSize bounds the offsets at which a copy is stored.
	LayeredSize = LayerNumbers * MaxUnitSize
)

// SnapshotID is the epoch of the entry that began a snapshot. Zero stands for the unit as it is now.
type SnapshotID Epoch

// Bottom stands for layer 0 alone, as if it were a snapshot.
const Bottom SnapshotID = math.MaxUint64

// LayerNumber names a window of MaxUnitSize in a copy's offsets. Layer 0 is at the bottom of every unit.
// The other numbers are reused, and say nothing of the order.
type LayerNumber uint8

// At returns where the layer keeps what belongs at an offset of the unit.
func (n LayerNumber) At(offset int64) int64 { return int64(n)*MaxUnitSize + offset }

// SplitOffset is the inverse of At.
func SplitOffset(stored int64) (n LayerNumber, inUnit int64) {
	return LayerNumber(stored / MaxUnitSize), stored % MaxUnitSize
}

// Layer holds what was written after its snapshot, and before the next. So the snapshot is all the layers below it.
type Layer struct {
	Number   LayerNumber
	Snapshot SnapshotID
	// Merging means that the snapshot is deleted, and the layer's blocks are going to the one below.
	Merging bool `cbor:",omitempty"`
}

// Layers lists a unit's layers above layer 0, oldest first. A value is never changed.
type Layers []Layer

// Top returns the newest layer.
func (ls Layers) Top() LayerNumber {
	if len(ls) == 0 {
		return 0
	}
	return ls[len(ls)-1].Number
}

// Index returns the place of the layer that a snapshot began, or -1.
func (ls Layers) Index(s SnapshotID) int {
	return slices.IndexFunc(ls, func(l Layer) bool { return l.Snapshot == s })
}

// Merging returns the snapshot whose layer is merging, or zero. There are several only above a merge that bad blocks hold up,
// or in an accepted copy whose resync had not ended.
// The highest then goes first, since only that one is sure to gain no chunks.
func (ls Layers) Merging() SnapshotID {
	for _, l := range slices.Backward(ls) {
		if l.Merging {
			return l.Snapshot
		}
	}
	return 0
}

// Of returns the layers that, with layer 0, make up a snapshot. One that is being deleted is not found.
func (ls Layers) Of(s SnapshotID) (_ Layers, found bool) {
	switch s {
	case 0:
		return ls, true
	case Bottom:
		return nil, true
	}
	i := ls.Index(s)
	if i < 0 || ls[i].Merging {
		return nil, false
	}
	return ls[:i], true
}

// LayerTable is what each copy of a unit stores of its snapshots.
type LayerTable struct {
	Layers Layers `cbor:",omitempty"`
	// Newest is the highest snapshot that the unit has begun or deleted. It begins none up
	// to that, so the late calls of a deposed leader leave no layer that the log has forgotten.
	Newest SnapshotID `cbor:",omitempty"`
	// Inherited is the record's. The copy keeps it too, so that a clone which has lost its description gives errors, and not zeros.
	Inherited int64 `cbor:",omitempty"`
	// RolledBack is the epoch of the last Rollback that the copy has carried out.
	RolledBack Epoch `cbor:",omitempty"`
}

// Valid reports whether the table is within its limit, has its snapshots in order, and names no layer twice.
func (t LayerTable) Valid() bool {
	var last SnapshotID
	var taken [LayerNumbers]bool
	for _, l := range t.Layers {
		if l.Number == 0 || taken[l.Number] || l.Snapshot <= last {
			return false
		}
		taken[l.Number], last = true, l.Snapshot
	}
	return len(t.Layers) <= MaxLayers && last <= t.Newest && t.Inherited >= 0 && t.Inherited <= MaxUnitSize
}

// Equal reports whether two tables say the same.
func (t LayerTable) Equal(o LayerTable) bool {
	return t.Newest == o.Newest && t.Inherited == o.Inherited && t.RolledBack == o.RolledBack && slices.Equal(t.Layers, o.Layers)
}

// IsZero reports whether the unit has never been more than its layer 0.
func (t LayerTable) IsZero() bool { return t.Equal(LayerTable{}) }

// Begin returns the table with a new layer on top, unless it is full or the snapshot is not new.
// The layer gets none of the occupied numbers.
func (t LayerTable) Begin(s SnapshotID, occupied ...LayerNumber) (_ LayerTable, ok bool) {
	if s <= t.Newest || len(t.Layers) == MaxLayers {
		return t, false
	}
	for free := LayerNumber(1); free != 0; free++ {
		listed := slices.ContainsFunc(t.Layers, func(l Layer) bool { return l.Number == free })
		if !listed && !slices.Contains(occupied, free) {
			t.Layers, t.Newest = slices.Concat(t.Layers, Layers{{Number: free, Snapshot: s}}), s
			return t, true
		}
	}
	return t, false
}

// Deleting returns the table in which a snapshot can no longer begin, and its layer, if it has one, is merging.
func (t LayerTable) Deleting(s SnapshotID) LayerTable {
	t.Layers, t.Newest = slices.Clone(t.Layers), max(t.Newest, s)
	if i := t.Layers.Index(s); i >= 0 {
		t.Layers[i].Merging = true
	}
	return t
}

// Deleted reports whether a snapshot has no layer, and can never begin one.
func (t LayerTable) Deleted(s SnapshotID) bool { return s <= t.Newest && t.Layers.Index(s) < 0 }

// Without returns the table that lacks a snapshot's layer. That must be empty, since its number will be reused.
func (t LayerTable) Without(s SnapshotID) LayerTable {
	t.Layers = slices.DeleteFunc(slices.Clone(t.Layers), func(l Layer) bool { return l.Snapshot == s })
	return t
}
