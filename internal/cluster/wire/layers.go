package wire

import (
	"time"

	"causeway/internal/cluster"
)

// SnapshotOp is a step in making or deleting a snapshot. Each may be repeated, or come late.
type SnapshotOp uint8

// The steps. A unit that does not serve answers Busy to each.
const (
	// HoldWrites parks new writes until the Cut, or for Hold at most. It answers with the unit's position.
	HoldWrites SnapshotOp = iota + 1
	// Cut begins the snapshot's layer if the unit is still at that position, and is otherwise Busy. It is sent only
	// once every unit has answered HoldWrites. NoSpace means that the unit has all the snapshots that it may.
	Cut
	// DeleteSnapshot is Busy until the snapshot's layer is gone, and can never begin.
	DeleteSnapshot
)

// MaxHold bounds a Snapshot's Hold.
const MaxHold = time.Second

// Snapshot is the header of KindSnapshot. The reply has the same Units, with their answers.
type Snapshot struct {
	Op    SnapshotOp
	ID    cluster.SnapshotID
	Hold  time.Duration `cbor:",omitempty"`
	Units []SnapshotUnit
}

// SnapshotUnit is one unit's part in a step.
type SnapshotUnit struct {
	Unit     cluster.UnitID
	Position Position
	Code     Code `cbor:",omitempty"`
}

// Position names all that a primary has ordered. A head alone does not: one that was lost in a crash is given again.
type Position struct {
	Term cluster.Epoch
	Head cluster.Head
}

// LayerChange is the Detail of a change that has more to say than its layer, which is in its Offset. Its fields are those of the store's op.
type LayerChange struct {
	Leaves uint8               `cbor:",omitempty"`
	To     cluster.LayerNumber `cbor:",omitempty"`
	Layers *cluster.LayerTable `cbor:",omitempty"`
}
