package wire

import (
	"math/bits"

	"causeway/internal/cluster"
)

// Calls about archives, from level 8.
const (
	KindShardRead   Kind = 160 // gateway to server, with a ShardRead
	KindShardWrite  Kind = 161 // gateway to server, with a ShardWrite
	KindShardRows   Kind = 162 // gateway to server, with a ShardRef: which rows do you have?
	KindShardStates Kind = 163 // manager to server, with some ShardRefs
	KindShardScrub  Kind = 164 // manager to server, with a ShardScrub
	KindShardDrop   Kind = 165 // manager to server, with some ShardDrops
	KindArchiveStep Kind = 166 // manager to gateway, with an ArchiveStep
	KindShardSeal   Kind = 169 // manager to server, with a ShardSeal
)

// ShardRef names a shard by its place and its content.
type ShardRef struct {
	_ struct{} `cbor:",toarray"`

	Unit   cluster.UnitID
	Digest cluster.Digest
}

// RefOf names a shard of a set. Its Digest is zero until the set is encoded.
func RefOf(set *cluster.ShardSet, shard int) ShardRef {
	ref := ShardRef{Unit: set.ID.Shard(shard)}
	if set.Encoded() {
		ref.Digest = set.Digests[shard]
	}
	return ref
}

// Purpose says how a server paces a call about a shard.
type Purpose uint8

const (
	// ForClient is not paced.
	ForClient Purpose = iota
	// ForUpkeep keeps to the budget for copies, and gives way to clients and to units that have one copy.
	ForUpkeep
	// ForRescue only keeps to the budget. Its set has no shard to spare.
	ForRescue
)

// ShardReadSize is the length of an encoded ShardRead.
const ShardReadSize = 50 + demandSize

// ShardRead asks for whole blocks within one chunk. The code is NotFound unless the server has that very shard, complete.
// The header of an OK is a Timed, and then the Blocks that are bad, if there are any.
type ShardRead struct {
	ShardRef
	Offset, Length int64
	// Judged and Demand are as in an IO.
	Judged  Judged
	Demand  Demand
	Purpose Purpose
	// FromDisk, for a whole chunk, passes the caches over, and checks the chunk's hash too.
	FromDisk bool
}

// Append encodes the message.
func (m *ShardRead) Append(b []byte) []byte {
	b = le.AppendUint64(le.AppendUint64(b, uint64(m.Unit)), uint64(m.Digest))
	b = le.AppendUint64(le.AppendUint64(b, uint64(m.Offset)), uint64(m.Length))
	b = le.AppendUint64(le.AppendUint64(b, uint64(m.Judged.Epoch)), m.Judged.Revoked)
	return appendDemand(appendBool(append(b, byte(m.Purpose)), m.FromDisk), m.Demand)
}

// Parse decodes the message, and checks its range.
func (m *ShardRead) Parse(b []byte) Code {
	if len(b) != ShardReadSize {
		return Invalid
	}
	*m = ShardRead{
		ShardRef: ShardRef{Unit: cluster.UnitID(le.Uint64(b)), Digest: cluster.Digest(le.Uint64(b[8:]))},
		Offset:   int64(le.Uint64(b[16:])), Length: int64(le.Uint64(b[24:])),
		Judged:  Judged{cluster.Epoch(le.Uint64(b[32:])), le.Uint64(b[40:])},
		Purpose: Purpose(b[48]), FromDisk: b[49] != 0, Demand: parseDemand(b[50:]),
	}
	inShard := m.Offset >= 0 && m.Offset < cluster.SetRows*cluster.ChunkSize
	inChunk := m.Length > 0 && m.Length <= cluster.ChunkSize-m.Offset%cluster.ChunkSize
	if !inShard || !inChunk || (m.Offset|m.Length)%cluster.BlockSize != 0 || m.FromDisk && m.Length != cluster.ChunkSize {
		return Invalid
	}
	return OK
}

// Blocks is a set of the blocks of a read, counted from its first.
type Blocks [cluster.ChunkSize / cluster.BlockSize / 64]uint64

// Has reports whether a block is in the set.
func (b *Blocks) Has(i int) bool { return b[i/64]>>(i%64)&1 != 0 }

// Set adds a block.
func (b *Blocks) Set(i int) { b[i/64] |= 1 << (i % 64) }

// Count returns how many blocks are in the set.
func (b *Blocks) Count() (n int) {
	for _, word := range b {
		n += bits.OnesCount64(word)
	}
	return n
}

// Append encodes the set. An empty one takes no bytes.
func (b *Blocks) Append(to []byte) []byte {
	if *b == (Blocks{}) {
		return to
	}
	for _, word := range b {
		to = le.AppendUint64(to, word)
	}
	return to
}

// ParseShardReply decodes the header of a ShardRead's OK.
func ParseShardReply(header []byte) (timed Timed, bad Blocks, _ Code) {
	switch len(header) {
	case TimedSize:
	case TimedSize + 8*len(bad):
		for i := range bad {
			bad[i] = le.Uint64(header[TimedSize+8*i:])
		}
	default:
		return timed, bad, Invalid
	}
	timed.Cut(header)
	return timed, bad, OK
}

// ShardWrite gives one row of a shard its body, which is a chunk, or empty for zeros. A repeat is harmless. The reply's header is a Timed.
// The code is Stale or Busy unless Epoch is that of the server's record, and Denied if it would change a complete shard.
type ShardWrite struct {
	Unit  cluster.UnitID
	Epoch cluster.Epoch
	Row   int
	// Hash is the body's, as package archive/code defines it.
	Hash    uint64
	Purpose Purpose
	// Lost has the blocks that could not be decoded.
	Lost Blocks `cbor:",omitzero"`
	// InPart asks a complete shard to repair its other bad blocks of the row, and to change nothing else.
	InPart bool `cbor:",omitempty"`
}

// ShardSeal completes a shard of which some rows have Lost blocks. The code is Corrupt unless its rows add up to Sum, and Stale unless Epoch is its record's.
type ShardSeal struct {
	Unit  cluster.UnitID
	Epoch cluster.Epoch
	Sum   cluster.Digest
}

// Rows is a set of a shard's rows, eight to a byte. It may end early.
type Rows []byte

// Has reports whether a row is in the set.
func (r Rows) Has(row int) bool { return row/8 < len(r) && r[row/8]>>(row%8)&1 != 0 }

// Set adds a row.
func (r *Rows) Set(row int) {
	if short := row/8 + 1 - len(*r); short > 0 {
		*r = append(*r, make([]byte, short)...)
	}
	(*r)[row/8] |= 1 << (row % 8)
}

// ShardRows answers KindShardRows.
type ShardRows struct {
	// Complete means that the shard has the digest that was named. Only then is a row that it lacks known to be zeros.
	Complete    bool
	Stored, Bad Rows `cbor:",omitempty"`
}

// ShardState answers KindShardStates, for one shard.
type ShardState uint8

// The states, from the worst.
const (
	// ShardLacking is for any but a complete shard, with the digest that was named, which the server's record places there.
	ShardLacking ShardState = iota
	// ShardDamaged has some bad blocks.
	ShardDamaged
	ShardWhole
	// ShardLabelled is whole, and a restore of the managers would find it.
	ShardLabelled
)

// ShardScrub has a server read some of a complete shard from its disk, from a row on. The answer is the row to go on from.
// The code is NotFound if the shard is not complete, and Corrupt if a row is bad.
type ShardScrub struct {
	ShardRef
	From    int
	Purpose Purpose
}

// ShardDrop has a server delete a surplus shard, unless its own record has a use for it.
type ShardDrop struct {
	Unit cluster.UnitID
	// Key is the archive's.
	Key cluster.Nonce
}

// MaxReportedShards bounds each list of a ShardReport.
const MaxReportedShards = 2048

// ShardReport is what a server says of its shards.
type ShardReport struct {
	// AsOf is the epoch of its records. It says nothing of the sets that were encoded later.
	AsOf  cluster.Epoch
	Bytes int64 `cbor:",omitempty"`
	// Lacking and Damaged are of the encoded sets that its records place there. Truncated means that it has more of those.
	Lacking, Damaged []cluster.UnitID `cbor:",omitempty"`
	Truncated        bool             `cbor:",omitempty"`
	// Surplus has the shards that it stores, and that no record places there.
	Surplus []ShardRef `cbor:",omitempty"`
}

// ShardLabel is stored with each shard of a set that has been checked, for a restore of the managers.
type ShardLabel struct {
	Archive      cluster.ArchiveOrigin
	Digests      []cluster.Digest
	Data, Stored int64
}

// ShardHolding is a shard in a server's Inventory. Its Digest is of what the disk has, which may be incomplete.
type ShardHolding struct {
	Ref   ShardRef
	Label *ShardLabel `cbor:",omitempty"`
}

// ArchiveWork is what an ArchiveStep does with each row.
type ArchiveWork uint8

const (
	// Encode writes the snapshot's rows to the targets, and sums up the digests.
	Encode ArchiveWork = iota + 1
	// Rebuild gives the targets the rows that they lack: from the same shard, from the others, or else from the snapshot.
	Rebuild
	// Compare reads every shard from its disk, checks the parity, and compares the data with the snapshot.
	Compare
	// Verify is Compare without the snapshot.
	Verify
	// Salvage decodes all the targets' rows again, and sums them up. It writes only those with blocks that cannot be decoded.
	Salvage
)

// ArchiveStep asks a gateway to work on a set for a few seconds, from a row on. It may be repeated, or come late.
// It carries the records, so the gateway need not have heard of them.
type ArchiveStep struct {
	Work    ArchiveWork
	Archive cluster.ArchiveOrigin
	Set     *cluster.ShardSet
	From    int
	Targets []cluster.ShardAt `cbor:",omitempty"`
	Purpose Purpose
	// HasSnapshot means that the snapshot can still be read.
	HasSnapshot bool `cbor:",omitempty"`
	// Thorough has a Rebuild distrust the rows that an incomplete target has.
	Thorough bool `cbor:",omitempty"`
	// Sources is how many shards must answer a Salvage.
	Sources int `cbor:",omitempty"`
}

// ArchiveStepped answers an ArchiveStep, for the rows from its From up to Next. Next is cluster.SetRows at the end.
// Any other code than OK is the snapshot's, or says that this gateway cannot work on the set now.
type ArchiveStepped struct {
	Next int
	// Digests has those rows' terms of each shard's digest, after an Encode. After a Salvage it has the targets'.
	Digests []cluster.Digest `cbor:",omitempty"`
	// Data and Stored count those rows' bytes as a set's record does. After a Rebuild, Stored is what was written.
	Data, Stored int64 `cbor:",omitempty"`
	// Failed has the targets that have missed some rows. Without targets, it has the shards that could not be read.
	Failed map[int]Code `cbor:",omitempty"`
	// BadBlocks counts those that were met, and Lost the rows that could not be decoded.
	BadBlocks, Lost int `cbor:",omitempty"`
	// Wrong counts the rows whose shards are sound, and yet disagree with each other or with the snapshot.
	Wrong int `cbor:",omitempty"`
}
