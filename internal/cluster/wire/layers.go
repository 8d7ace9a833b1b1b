package wire

import (
	"time"

	"causeway/internal/cluster"
)

// SnapshotOp is a step in making a snapshot. Each may be repeated, or come late.
type SnapshotOp uint8

// The steps. A unit that does not serve answers Busy to each.
const (
	// HoldWrites parks new writes until the Cut, or for Hold at most. It answers with the unit's position.
	// With no Hold it ends any earlier one.
	HoldWrites SnapshotOp = iota + 1
	// Cut begins the snapshot's layer if the unit is still at that position, and is otherwise Busy. It is sent only
	// once every unit has answered HoldWrites. NoSpace means that the unit has all the snapshots that it may.
	Cut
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
	_ struct{} `cbor:",toarray"`

	Unit cluster.UnitID
	// Swapped is as in an IO.
	Swapped  cluster.Epoch
	Position Position
	Code     Code `cbor:",omitempty"`
}

// Position names all that a primary has ordered. A head alone does not: one that was lost in a crash is given again.
type Position struct {
	_ struct{} `cbor:",toarray"`

	Term cluster.Epoch
	Head cluster.Head
}

// Prune is the header of KindPrune. It takes the deletion of some snapshots one step on, in units of one volume.
type Prune struct {
	// Delete and Keep are all the snapshots that the log listed at AsOf.
	Delete, Keep []cluster.SnapshotID
	AsOf         cluster.Epoch
	// Units has the epoch of each unit's record.
	Units map[cluster.UnitID]cluster.Epoch
	// NoFormerCopies means that no server that has left a unit may still have blocks that it misses.
	NoFormerCopies bool
	// WantsBegan, from level 7, asks for Pruned.Began.
	WantsBegan bool `cbor:",omitempty"`
	// Cramped, from level 7, has the servers with stale copies that are due to be replaced, and fit nowhere.
	Cramped []cluster.NodeID `cbor:",omitempty"`
}

// Pruned answers a Prune, for all its units together.
type Pruned struct {
	// Answered counts the units that serve. The other fields say nothing of the rest.
	Answered int
	// Left has those of Delete that some unit still has, or could still begin.
	Left []cluster.SnapshotID `cbor:",omitempty"`
	// Unlisted has the snapshots up to AsOf that some unit has, and that neither list does.
	// Merging has those that some unit is deleting, and that Delete lacks.
	Unlisted, Merging []cluster.SnapshotID `cbor:",omitempty"`
	// Waits counts the units whose merge cannot go on: for another copy (Busy), a bad block (Corrupt) or space (NoSpace).
	Waits map[Code]int `cbor:",omitempty"`
	// Began has, by index, the units that can show that they had no part in any snapshot from before some epoch.
	Began map[int]cluster.Epoch `cbor:",omitempty"`
}

// SnapshotSpace is what one snapshot takes in some units. KindSnapshotSpace takes a list of units of one
// volume, and is answered with a map from each snapshot that any of them has.
type SnapshotSpace struct {
	// Held is the data that no later snapshot has, nor the volume. Own is the part that no earlier one has either.
	Held, Own int64
	// Units counts those that can be read as of the snapshot. Whole counts those of them that serve, and miss no block.
	Units, Whole int
}

// Plus returns the sum of two.
func (r SnapshotSpace) Plus(o SnapshotSpace) SnapshotSpace {
	return SnapshotSpace{r.Held + o.Held, r.Own + o.Own, r.Units + o.Units, r.Whole + o.Whole}
}

// AppendSince encodes the body of a Map that also asks which extents are Dirty: written or trimmed after an earlier
// snapshot, and before the Map's own. Zero stands for the unit's beginning. The code is NotFound if the unit lacks either.
func AppendSince(b []byte, since cluster.SnapshotID) []byte { return le.AppendUint64(b, uint64(since)) }

// ParseSince decodes a Map's body.
func ParseSince(body []byte) (since cluster.SnapshotID, asked bool) {
	if len(body) != 8 {
		return 0, false
	}
	return cluster.SnapshotID(le.Uint64(body)), true
}

// LayerChange is the Detail of a change that has more to say than its layer, which is in its Offset. Its fields are those of the store's op.
type LayerChange struct {
	Leaves uint8               `cbor:",omitempty"`
	To     cluster.LayerNumber `cbor:",omitempty"`
	Layers *cluster.LayerTable `cbor:",omitempty"`
}
