package store

import (
	"errors"
	"fmt"
	"log/slog"

	"causeway/internal/base/buf"
	"causeway/internal/base/disk"
	"causeway/internal/base/procs"
	"causeway/internal/cluster"
	"causeway/internal/cluster/writers"
)

const (
	// RegionChunks is how many chunks share one digest.
	RegionChunks = 1024
	// ChunkBlocks is how many blocks a chunk has.
	ChunkBlocks = cluster.ChunkSize / cluster.BlockSize

	blockSize = cluster.BlockSize
	chunkSize = cluster.ChunkSize
	// layerChunks is how many chunk numbers a layer has, and allChunks how many a unit has.
	layerChunks = cluster.MaxUnitSize / chunkSize
	allChunks   = cluster.LayeredSize / chunkSize
)

var (
	// ErrNoSpace means that an op was refused and changed nothing.
	ErrNoSpace = errors.New("the disk is full: free space on it or move units away")
	// ErrFailed means that the store takes no more ops, since its disk failed or it was closed.
	ErrFailed = errors.New("the store has stopped")
	// ErrInvalid means that an op or read breaks the rules of its kind. It changed nothing.
	ErrInvalid = errors.New("invalid request to the store")
	// ErrNoSnapshot means that a unit does not have a snapshot, or is deleting it.
	ErrNoSnapshot = errors.New("no such snapshot")
	// ErrDamaged is Open's refusal of a directory whose journal or index is not what was written.
	ErrDamaged = errors.New("the store is damaged: check the disk")
	// ErrUnreadable comes with the error of a read that Open cannot do without. That error may pass.
	ErrUnreadable = errors.New("the store cannot be read")
	// ErrFormat is Open's refusal of a directory in a format that it does not know.
	ErrFormat = errors.New("unknown disk format: run the version of causeway that wrote this folder, or a newer one")
)

// Options configures a store.
type Options struct {
	// MayConvert, if set, is asked before a store is changed so that the release which wrote it cannot read it.
	MayConvert func() error
	Log        *slog.Logger
	// Procs, if set, says when to wait for a fuller batch.
	Procs *procs.Governor
	// Capacity limits the bytes of data. Zero means whatever the file system holds.
	Capacity int64
	// ReadAhead bounds the bytes that are read before they are asked for.
	ReadAhead int64
	// SumCache bounds the bytes of RAM that keep checksums. Zero means 64 MiB, and it is never less than about 1 MiB.
	SumCache int64
	// Kind describes the file system.
	Kind disk.Kind
}

// Usage says how full a store is.
type Usage struct {
	Used, Capacity int64
	// Margin is how much of Capacity is left when Full turns true.
	Margin int64
	// Full turns true a safe margin before Submit would return ErrNoSpace.
	Full bool
	// Spent means that the file system and the ballast have next to no space left,
	// so that more overwrites would leave a checkpoint waiting for some.
	// Where overwrites take new space, it comes with the file system's Full.
	Spent bool
	// TrimsFit means that enough of the margin is left for trims that take more space than they free. Those that free more always fit.
	TrimsFit bool
	// Reserve is what a store that is Full or Spent can still take of ops that a primary has ordered, ballast included.
	Reserve int64
	// Waits means that some accepted op waits for space, or for another shortage to pass. Later ones may wait behind it.
	Waits  bool
	Failed bool
}

// Version is opaque and unique to the write that last changed a chunk. Zero
// means that the chunk is absent, and reads as zeros.
type Version uint64

// CorruptError lists the blocks of a chunk that could not be read rightly.
type CorruptError struct {
	Blocks Mask
	// Failed are those of Blocks that may yet be read: they met an I/O error, or are still in the journal.
	Failed Mask
	// Lost are those that were made Bad with no Head: no copy has them.
	Lost Mask
	// Sums has the checksums that are known for Blocks. It is nil if none is.
	Sums *Sums
	// Found has the checksums of what those blocks hold that could be read, and failed their check. Zeros are left out.
	Found *Sums
	// Proofs has what another current copy keeps for Blocks. A store's own read gives none.
	Proofs []Proof
}

func (e *CorruptError) Error() string {
	return fmt.Sprintf("%d blocks cannot be read, %d of them for I/O errors", e.Blocks.Count(), e.Failed.Count())
}

// OpKind says what an Op does. The values are part of the disk format.
type OpKind uint8

const (
	// Write puts Data, whole blocks within one chunk, at Offset. It sets the
	// chunk's Version and the unit's Head, and records Writer. With no Data it
	// only does the last two.
	Write OpKind = iota + 1
	// Zero makes holes of the Length bytes at Offset, and treats Head and Writer
	// as Write does. Whole chunks become absent. Otherwise the range lies within
	// one chunk, which takes Version unless it is absent. But see Leaves.
	Zero
	// SetChunk gives the chunk at Offset its Version (zero: absent) and content.
	// Data is a whole chunk, or just Blocks end to end if those lie within
	// Changed and outside Bad. Blocks take Data, Bad become
	// unreadable, Zeroed become zeroed and the rest become holes. With Patch, blocks outside Changed
	// keep their content. Unless Head is zero, Bad are Missing as of Head and Version.
	SetChunk
	// SetState sets Head, and the writer table unless Writers is nil. It also carries out Log.
	SetState
	// Repair is a Write that changes no Version, Head or writer table. It
	// leaves an absent chunk absent. Where a hole may show another layer's block, it does nothing unless all its blocks are stored.
	Repair
	// Drop forgets the unit and frees its space.
	Drop
	// Barrier does nothing, after every earlier op of every unit.
	Barrier
	// Relink moves the chunk at Offset, with its slot, to layer To, where it takes Version and replaces what
	// was there. The chunk at Offset becomes absent. It treats Head as Write does.
	Relink
	// join is the store's own. It copies Blocks to one of a split chunk's slots, and frees the other.
	join
)

// Remains is what a Zero leaves of its blocks. The values are part of the disk format.
type Remains uint8

const (
	// Holes show what the layers below have, or else zeros.
	Holes Remains = iota
	// Zeroed blocks read as zeros, whatever is below. Their chunks take Version. But a whole chunk
	// that no layer below has, nor a parent, by the table, becomes absent. So a trim of empty space costs nothing.
	Zeroed
	// Lost blocks are unreadable, and no copy has them. The range lies within one chunk.
	Lost
)

// Op is one atomic change to a unit. Write, Zero, SetChunk, SetState and Relink create the unit.
// Offset says which layer it changes: see cluster.LayerNumber.
type Op struct {
	Kind           OpKind
	Unit           cluster.UnitID
	Offset, Length int64
	// Data is retained, and must not change until Done.
	Data    buf.Buf
	Version Version
	Head    cluster.Head
	Writer  writers.Stamp

	Leaves Remains
	To     cluster.LayerNumber

	Blocks, Bad, Zeroed, Changed Mask
	Patch                        bool
	// BadSums, unless nil, has the checksums that are known for Bad. A read reports them while the blocks are Missing.
	BadSums *Sums
	// Proofs, of which there are at most MaxProofs, are for the Bad of a SetChunk. A Repair with no Data adds them to its chunk's.
	Proofs []Proof

	// Writers belongs to the store once submitted.
	Writers *writers.Table
	// Terms, unless nil, replaces the unit's in a Write, Zero, SetState or Relink.
	Terms *cluster.Terms
	// Layers, unless nil, replaces the unit's table in a Write, Zero or SetState. That removes no chunk.
	Layers *cluster.LayerTable
	// PendingReplicas, unless nil, replaces the unit's in a SetState.
	PendingReplicas *cluster.PendingReplicas
	// Unagreed, in a Write, Zero or SetState, counts the writes before it that some current copy may still lack.
	Unagreed uint32
	// Log is for a SetState.
	Log LogOp
	// Reservation, unless zero, is what Reserve returned for this op.
	Reservation Reservation

	// Done, if not nil, runs once the op is durable and visible, or with
	// ErrFailed. A unit's run in submission order. It must not block.
	Done func(error)
}
