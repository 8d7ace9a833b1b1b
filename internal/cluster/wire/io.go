package wire

import (
	"encoding/binary"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/writers"
)

// Messages on the I/O path have fixed little-endian layouts. Each has an
// Append method, and a Parse method that returns Invalid for a wrong length.
var le = binary.LittleEndian

// IOOp is what an IO asks for.
type IOOp uint8

// The operations.
const (
	// Read returns any bytes within one chunk, in the reply's body.
	Read IOOp = iota + 1
	// Write stores its body within one chunk. An empty one only makes its
	// writer known. The reply's header is a Receipt.
	Write
	// Zero makes holes of whole blocks within one chunk, or of whole chunks.
	Zero
	// Map returns a prefix of the range as []Extent, in the reply's header.
	Map
	// ReadParallel is a Read that the gateway confirms with the secondaries itself.
	// If the reply's header has Sessions before its Receipt, the data is good
	// only if, for each, a secondary that was asked after the read began names that same one,
	// and has no change to those blocks beyond the reply's agreed head. KindVouch asks.
	// The primary confirms one beyond ParallelLimit itself, unless a secondary is late.
	ReadParallel
	// Confirm is a Read of nothing. It stands in for a late secondary's KindVouch, if its Receipt has the same Since as the
	// ReadParallel's: the primary then led without a break until after that began. To read again could mean waiting for a later write.
	Confirm
	// Fill gives a clone those of some whole blocks that its layer 0 still inherits: its body, within one chunk, or with none, zeros.
	// It has no writer, and only a gateway may ask for one.
	Fill
)

// ParallelLimit is the longest read that the gateway confirms from the start. A longer
// one gains little, and would cost more to read again.
const ParallelLimit = 64 << 10

// Writes reports whether the operation changes the unit.
func (op IOOp) Writes() bool { return op == Write || op == Zero || op == Fill }

// IOSize is the length of an encoded IO.
const IOSize = 91 + demandSize + stampSize + 1 + ReceiptSize

// IO is the header of KindIO, and begins that of KindForward. A Stale reply's header is a Signed with the newer record.
// A gateway's has none, and asks for the piece again.
type IO struct {
	Op             IOOp
	Unit           cluster.UnitID
	Epoch          cluster.Epoch
	Offset, Length int64 // within the unit
	// Snapshot, unless zero, is what a read or a Map looks at. The code is NotFound once it is being deleted.
	Snapshot cluster.SnapshotID
	// Joined names the primary's process. An earlier one in the same name refuses.
	Joined cluster.Epoch
	// Swapped is that of the gateway's record. A copy whose own is older refuses.
	Swapped cluster.Epoch
	// Fence is Registered.Fence, or zero for a client that may only read. Once
	// the unit has answered, no write that this fence shuts out lands there.
	Fence cluster.Generation
	// Writer numbers a write. From level 8 a read may name a Generation, for the Note: see gateway/informed.go.
	Writer writers.Stamp
	// Trims marks a Write that is the edge of a trim. Only such a one may leave a hole, if its block is then all zeros.
	Trims bool
	// Judged is what a gateway knew as it let a client's read, or an attach's write, in. It is zero for any other.
	Judged Judged
	// Scheduled asks for a Timed with the answer. Demand is what the sender's scheduler says of the client.
	Scheduled bool
	Demand    Demand
	// Waited is how long its request had waited there.
	Waited time.Duration
	// Doubted marks a read whose blocks a secondary may have changed since the primary's answer. The managers may not confirm it.
	Doubted bool
	Rounds  Rounds
	// Seen is the highest Receipt that the sender has for the unit.
	Seen Receipt
}

// Append encodes the message.
func (m *IO) Append(b []byte) []byte {
	b = append(b, byte(m.Op))
	b = le.AppendUint64(b, uint64(m.Unit))
	b = le.AppendUint64(b, uint64(m.Epoch))
	b = le.AppendUint64(b, uint64(m.Offset))
	b = le.AppendUint64(b, uint64(m.Length))
	b = le.AppendUint64(b, uint64(m.Fence))
	b = le.AppendUint64(b, uint64(m.Joined))
	b = le.AppendUint64(b, uint64(m.Judged.Epoch))
	b = le.AppendUint64(b, m.Judged.Revoked)
	b = le.AppendUint64(b, uint64(m.Snapshot))
	b = appendDemand(appendBool(appendBool(b, m.Trims), m.Scheduled), m.Demand)
	b = le.AppendUint64(b, uint64(m.Waited))
	b = le.AppendUint64(b, uint64(m.Swapped))
	return m.Seen.Append(append(appendStamp(b, m.Writer), m.flags()))
}

// The flags share one byte, of which level 7 takes any bit for Doubted.
const (
	flagDoubted = 1 << 0
	roundsShift = 1
	roundsMask  = 3
)

func (m *IO) flags() byte {
	flags := byte(m.Rounds) << roundsShift
	if m.Doubted {
		flags |= flagDoubted
	}
	return flags
}

// Parse decodes the message.
func (m *IO) Parse(b []byte) Code {
	if len(b) != IOSize {
		return Invalid
	}
	flags := b[IOSize-ReceiptSize-1]
	*m = IO{
		Op:       IOOp(b[0]),
		Unit:     cluster.UnitID(le.Uint64(b[1:])),
		Epoch:    cluster.Epoch(le.Uint64(b[9:])),
		Offset:   int64(le.Uint64(b[17:])),
		Length:   int64(le.Uint64(b[25:])),
		Fence:    cluster.Generation(le.Uint64(b[33:])),
		Joined:   cluster.Epoch(le.Uint64(b[41:])),
		Judged:   Judged{cluster.Epoch(le.Uint64(b[49:])), le.Uint64(b[57:])},
		Snapshot: cluster.SnapshotID(le.Uint64(b[65:])),
		Trims:    b[73] != 0,
		Writer:   parseStamp(b[91+demandSize:]),
		Swapped:  cluster.Epoch(le.Uint64(b[83+demandSize:])),
		Doubted:  flags&flagDoubted != 0,
		Rounds:   Rounds(flags >> roundsShift & roundsMask),
		Seen:     ParseReceipt(b),
	}
	m.Scheduled, m.Demand = b[74] != 0, parseDemand(b[75:])
	m.Waited = time.Duration(le.Uint64(b[75+demandSize:]))
	return OK
}

// Valid reports whether the request keeps the rules of its operation, given
// the length of its body and the size of its unit.
func (m *IO) Valid(body int, size int64) bool {
	if m.Offset < 0 || m.Length < 0 || m.Length > size-m.Offset || m.Fence >= writers.MaxGeneration {
		return false
	}
	if m.Op.Writes() && (m.Op != Fill && !m.Writer.Valid() || m.Snapshot != 0) {
		return false
	}
	oneChunk := m.Offset%cluster.ChunkSize+m.Length <= cluster.ChunkSize
	switch m.Op {
	case Read, ReadParallel:
		return oneChunk && m.Length > 0
	case Confirm:
		return m.Offset == 0 && m.Length == 0
	case Write:
		return oneChunk && int64(body) == m.Length
	case Zero:
		return m.Length > 0 && (oneChunk && m.Aligned(cluster.BlockSize) || m.Aligned(cluster.ChunkSize))
	case Fill:
		fits := body == 0 && m.Length <= MaxFill || oneChunk && int64(body) == m.Length
		return fits && m.Length > 0 && m.Aligned(cluster.BlockSize)
	case Map:
		return m.Length > 0
	default:
		return false
	}
}

// Aligned reports whether the range starts and ends on multiples of n, a power of two.
func (m *IO) Aligned(n int64) bool { return (m.Offset|m.Length)&(n-1) == 0 }

// Extent is a run of bytes that are all stored, or all a hole.
type Extent struct {
	Length int64
	Hole   bool
	// Dirty is explained at AppendSince.
	Dirty bool `cbor:",omitempty"`
	// Inherited means that only a clone's parent can say whether it is a hole.
	Inherited bool `cbor:"I,omitempty"`
}

// AppendExtent joins an extent to the last, if they are alike.
func AppendExtent(extents []Extent, e Extent) []Extent {
	if n := len(extents); n > 0 {
		if last := &extents[n-1]; last.Hole == e.Hole && last.Dirty == e.Dirty && last.Inherited == e.Inherited {
			last.Length += e.Length
			return extents
		}
	}
	return append(extents, e)
}

const stampSize = 29

func appendStamp(b []byte, s writers.Stamp) []byte {
	b = le.AppendUint64(b, uint64(s.Generation))
	b = le.AppendUint64(b, s.Seq)
	b = le.AppendUint64(b, s.LowWater)
	return appendBool(le.AppendUint32(b, s.Mark), s.Shared)
}

func appendBool(b []byte, set bool) []byte {
	if set {
		return append(b, 1)
	}
	return append(b, 0)
}

func parseStamp(b []byte) writers.Stamp {
	return writers.Stamp{
		Generation: cluster.Generation(le.Uint64(b)),
		Seq:        le.Uint64(b[8:]),
		LowWater:   le.Uint64(b[16:]),
		Mark:       le.Uint32(b[24:]),
		Shared:     b[28] != 0,
	}
}

// HeadSize is the length of an encoded head.
const HeadSize = 16

// AppendHead encodes a head.
func AppendHead(b []byte, h cluster.Head) []byte {
	return le.AppendUint64(le.AppendUint64(b, uint64(h.Epoch)), h.Seq)
}

// ParseHead decodes a head. Too few bytes give the zero Head.
func ParseHead(b []byte) cluster.Head {
	if len(b) < HeadSize {
		return cluster.Head{}
	}
	return cluster.Head{Epoch: cluster.Epoch(le.Uint64(b)), Seq: le.Uint64(b[8:])}
}
