package store

import (
	"fmt"
	"iter"
	"math"

	"causeway/internal/cluster"
	"causeway/internal/cluster/writers"
)

// record is an op as the journal holds it. For every Kind, Changed is the blocks of one chunk
// that it replaces, and Blocks, Bad and Zeroed are disjoint parts of that.
type record struct {
	Op
	// place is where the chunk goes if it is staged, or absent until now.
	place place
	// sums is non-nil if the record is staged: its data is
	// durable in place already, and the journal holds only these checksums.
	sums []byte
	// packed means that Data holds just Blocks, with no gaps between runs.
	packed bool
	// omitted are blocks that Data has, though they have been taken out of Blocks.
	omitted Mask
	// redirected means that the record is staged beside its blocks' old content: see split.go.
	redirected bool
	// slotless marks a SetChunk that only zeroes blocks, and so gives its chunk no slot. Before format 5 each took one.
	slotless bool
	// tableSize is at least what Writers takes in the journal.
	tableSize int
}

// prepare checks the op and works out its masks.
func (r *record) prepare() error {
	if r.Kind == join {
		return r.invalid("is of no known kind")
	}
	if r.Kind == Write || r.Kind == Repair {
		r.Length, r.packed = int64(len(r.Data.B)), true
	}
	if r.Writers != nil {
		r.tableSize = tableSize(r.Writers)
	}
	given := r.Blocks
	if err := r.check(); err != nil {
		return err
	}
	if r.Kind == SetChunk && r.Version != 0 && len(r.Data.B) != chunkSize {
		if r.packed = true; len(r.Data.B) != r.Blocks.Count()*blockSize || len(r.Data.B) > 0 && r.Blocks != given {
			return r.invalid("needs a whole chunk of data, or just the blocks that it sets")
		}
	}
	return nil
}

func (r *record) check() error {
	switch r.Kind {
	case SetState, Drop, Barrier:
		r.Offset, r.Length = 0, 0
	case SetChunk, Relink, join:
		r.Length = chunkSize
	case Write, Zero, Repair:
	default:
		return r.invalid("is of no known kind")
	}
	if err := r.checkLayers(); err != nil {
		return err
	}
	var changed, blocks, bad, zeroed Mask
	switch {
	case r.Terms != nil && r.Kind != Write && r.Kind != Zero && r.Kind != SetState && r.Kind != Relink:
		return r.invalid("cannot set terms")
	case r.PendingReplicas != nil && (r.Kind != SetState || len(r.PendingReplicas.Servers) > cluster.MaxCopies):
		return r.invalid("cannot have these pending replicas")
	case r.Log > EndLog || r.Log != 0 && r.Kind != SetState:
		return r.invalid("cannot set the log of changes")
	case len(r.Proofs) > MaxProofs || len(r.Proofs) > 0 && r.Kind != SetChunk && (r.Kind != Repair || r.Length > 0):
		return r.invalid("cannot have these proofs")
	case !inUnit(r.Offset, r.Length):
		return r.invalid("is not whole blocks within a unit")
	case r.Length == 0, r.removes():
	case !inChunk(r.Offset, r.Length) && !r.zeroesChunks():
		return r.invalid("crosses a chunk boundary")
	case r.Kind == join:
		changed, blocks = r.Blocks, r.Blocks
	case r.Version == 0 && r.Kind != Repair:
		return r.invalid("has no version")
	case r.zeroesChunks(), r.Kind == Relink:
	default:
		changed = Span(int(r.Offset%chunkSize/blockSize), int(r.Length/blockSize))
		switch {
		case r.Kind == SetChunk:
			if r.Patch {
				changed = r.Changed
			}
			bad = r.Bad.And(changed)
			blocks = r.Blocks.And(changed).Without(bad)
			zeroed = r.Zeroed.And(changed).Without(bad).Without(blocks)
		case r.Kind != Zero:
			blocks = changed
		case r.Leaves == Zeroed:
			zeroed = changed
		case r.Leaves == Lost:
			bad = changed
		}
	}
	r.Changed, r.Blocks, r.Bad, r.Zeroed = changed, blocks, bad, zeroed
	return nil
}

func (r *record) checkLayers() error {
	layer, _ := cluster.SplitOffset(r.Offset)
	switch {
	case r.Layers != nil && (r.Kind != Write && r.Kind != Zero && r.Kind != SetState || !r.Layers.Valid()):
		return r.invalid("cannot set this layer table")
	case r.Leaves > Lost || r.Leaves != Holes && (r.Kind != Zero || r.Length == 0):
		return r.invalid("cannot leave such blocks")
	case r.Kind == Relink && r.To == layer, r.Kind != Relink && r.To != 0:
		return r.invalid("cannot move a chunk to that layer")
	}
	return nil
}

func (r *record) invalid(why string) error {
	return fmt.Errorf("%w: op %d on %d bytes at %d of unit %v %s", ErrInvalid, r.Kind, r.Length, r.Offset, r.Unit, why)
}

// inUnit reports whether a range is whole blocks within one of a unit's layers.
func inUnit(off, length int64) bool {
	inLayer := off >= 0 && off < cluster.LayeredSize && length >= 0 && length <= cluster.MaxUnitSize-off%cluster.MaxUnitSize
	return inLayer && (off|length)%blockSize == 0
}

func inChunk(off, length int64) bool { return off%chunkSize+length <= chunkSize }

func (r *record) chunk() int64 { return r.Offset / chunkSize }

func (r *record) key() chunkKey { return chunkKey{r.Unit, r.chunk()} }

// touches reports whether the record may change a chunk.
func (r *record) touches(key chunkKey) bool {
	if r.Unit != key.unit {
		return false
	}
	inRange := r.Offset < (key.number+1)*chunkSize && r.Offset+r.Length > key.number*chunkSize
	return inRange || r.Kind == Drop || r.Kind == Relink && r.target() == key.number
}

// replacesSlots reports whether a chunk that the record touches may lose a slot, whatever Changed says.
func (r *record) replacesSlots() bool {
	return r.Kind == Drop || r.Kind == Relink || r.Kind == join || r.removes() || r.zeroesChunks()
}

// removes reports whether the record makes its range, of whole chunks, absent.
func (r *record) removes() bool {
	return (r.Offset|r.Length)%chunkSize == 0 && (r.Kind == Zero && r.Leaves == Holes || r.Kind == SetChunk && r.Version == 0)
}

// zeroesChunks reports whether the record has its range, of whole chunks, read as zeros whatever is below.
func (r *record) zeroesChunks() bool { return r.Leaves == Zeroed && (r.Offset|r.Length)%chunkSize == 0 }

// loses reports whether no copy has the record's Bad blocks.
func (r *record) loses() bool { return r.Leaves == Lost || r.Head == cluster.Head{} }

// creates reports whether the record may give its chunk a slot, and so needs a place.
func (r *record) creates() bool {
	return r.Kind == Write && r.Length > 0 || r.Kind == SetChunk && r.Version != 0 && !r.slotless || r.Leaves == Lost
}

// needsNoSlot reports whether the record may be slotless.
func (r *record) needsNoSlot() bool {
	return r.Kind == SetChunk && r.Blocks.Empty() && r.Bad.Empty() && !r.Zeroed.Empty()
}

func (r *record) staged() bool { return r.sums != nil }

func (r *record) whole() bool { return r.Blocks == fullMask }

// data yields the first block and the bytes of each run of Blocks.
func (r *record) data() iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for first, n := range r.Blocks.Runs() {
			at := first
			if r.packed {
				at = r.Blocks.Or(r.omitted).And(Span(0, first)).Count()
			}
			if !yield(first, r.Data.B[at*blockSize:(at+n)*blockSize]) {
				return
			}
		}
	}
}

// omit takes some blocks out of Blocks.
func (r *record) omit(blocks Mask) {
	r.omitted, r.Blocks = r.omitted.Or(r.Blocks.And(blocks)), r.Blocks.Without(blocks)
}

// size is at least the record's bytes in the journal.
func (r *record) size() int {
	const perTerm, perProof, perLayer, allPendingReplicas = 32, 48, 16, 32
	fields := 256 + int(bit(!r.Zeroed.Empty()))*ChunkBlocks/8 + r.Bad.Count()*sumSize + len(r.Proofs)*perProof
	if r.Terms != nil {
		fields += perTerm * len(*r.Terms)
	}
	if r.Layers != nil {
		fields += perLayer * (len(r.Layers.Layers) + 1)
	}
	if r.PendingReplicas != nil {
		fields += allPendingReplicas
	}
	switch {
	case r.staged():
		return fields + len(r.sums)
	case r.Writers != nil:
		return fields + r.tableSize
	}
	return fields + r.Blocks.Count()*blockSize
}

// The flags of a record in the journal. Format 1 has only the first.
const (
	stagedFlag = 1 << iota
	termsFlag
	badSumsFlag
	logFlag
	unagreedFlag
	proofsFlag
	markFlag       // the write's own
	tableMarksFlag // those of a SetState's table
	tableWrittenFlag
	layersFlag
	leavesFlag
	zeroedFlag // a SetChunk's
	pendingReplicasFlag
	redirectedFlag
	slotlessFlag
	tableFencedFlag
	allFlags = 1<<iota - 1
)

func (r *record) appendTo(b []byte) []byte {
	tableMarks := r.Writers != nil && hasMarks(r.Writers)
	tableWritten := r.Writers != nil && r.Writers.Written != 0
	tableFenced := r.Writers != nil && r.Writers.Fenced != nil
	zeroed := r.Kind == SetChunk && !r.Zeroed.Empty()
	b = appendNumbers(b, uint64(r.Kind), uint64(r.Unit), uint64(r.Offset), uint64(r.Length), uint64(r.Version),
		uint64(r.Head.Epoch), r.Head.Seq,
		uint64(r.Writer.Generation), r.Writer.Seq, r.Writer.LowWater, bit(r.Writer.Shared),
		uint64(r.place.slot), uint64(r.place.salt), bit(r.staged())*stagedFlag|bit(r.Terms != nil)*termsFlag|bit(r.BadSums != nil)*badSumsFlag|
			bit(r.Log != 0)*logFlag|bit(r.Unagreed != 0)*unagreedFlag|bit(len(r.Proofs) > 0)*proofsFlag|bit(r.Writer.Mark != 0)*markFlag|bit(tableMarks)*tableMarksFlag|
			bit(tableWritten)*tableWrittenFlag|bit(r.Layers != nil)*layersFlag|bit(r.Leaves != Holes)*leavesFlag|bit(zeroed)*zeroedFlag|
			bit(r.PendingReplicas != nil)*pendingReplicasFlag|bit(r.redirected)*redirectedFlag|bit(r.slotless)*slotlessFlag|bit(tableFenced)*tableFencedFlag)
	if r.Terms != nil {
		b = appendTerms(b, *r.Terms)
	}
	if r.Log != 0 {
		b = appendNumbers(b, uint64(r.Log))
	}
	if r.Unagreed != 0 {
		b = appendNumbers(b, uint64(r.Unagreed))
	}
	if len(r.Proofs) > 0 {
		b = encodeProofs(b, r.Proofs)
	}
	if r.Writer.Mark != 0 {
		b = le.AppendUint32(b, r.Writer.Mark)
	}
	if r.Layers != nil {
		b = appendLayers(b, *r.Layers)
	}
	if r.Leaves != Holes {
		b = appendNumbers(b, uint64(r.Leaves))
	}
	if zeroed {
		b = appendMask(b, r.Zeroed)
	}
	if r.PendingReplicas != nil {
		b = appendPendingReplicas(b, *r.PendingReplicas)
	}
	switch r.Kind {
	case Relink:
		b = appendNumbers(b, uint64(r.To))
	case join:
		b = appendMask(b, r.Blocks)
	case SetChunk:
		b = appendMask(appendMask(appendMask(b, r.Changed), r.Blocks), r.Bad)
		for i := r.Bad.next(0); r.BadSums != nil && i < ChunkBlocks; i = r.Bad.next(i + 1) {
			b = le.AppendUint32(b, r.BadSums[i])
		}
	case SetState:
		if b = appendNumbers(b, bit(r.Writers != nil)); r.Writers != nil {
			b = appendTable(b, r.Writers)
		}
		if tableMarks {
			b = appendMarks(b, r.Writers)
		}
		if tableWritten {
			b = appendNumbers(b, uint64(r.Writers.Written))
		}
		if tableFenced {
			b = appendFenced(b, r.Writers)
		}
	}
	if r.staged() {
		return append(b, r.sums...)
	}
	for _, run := range r.data() {
		b = append(b, run...)
	}
	return b
}

func (d *decoder) place() place {
	return place{slot(d.atMost(maxSlot)), uint16(d.atMost(math.MaxUint16))}
}

// record reads one record, which borrows the decoder's bytes.
func (d *decoder) record() *record {
	r := &record{packed: true, Op: Op{
		Kind:    OpKind(d.atMost(uint64(join))),
		Unit:    cluster.UnitID(d.number()),
		Offset:  int64(d.number()),
		Length:  int64(d.number()),
		Version: Version(d.number()),
		Head:    d.head(),
		Writer:  writers.Stamp{Generation: cluster.Generation(d.number()), Seq: d.number(), LowWater: d.number(), Shared: d.bit()},
	}}
	r.place = d.place()
	flags := d.atMost(allFlags)
	if flags&termsFlag != 0 {
		r.Terms = new(d.terms())
	}
	if flags&logFlag != 0 {
		r.Log = LogOp(d.atMost(uint64(EndLog)))
	}
	if flags&unagreedFlag != 0 {
		r.Unagreed = uint32(d.atMost(math.MaxUint32))
	}
	if flags&proofsFlag != 0 {
		r.Proofs = d.proofs()
	}
	if flags&markFlag != 0 {
		r.Writer.Mark = le.Uint32(d.bytes(4))
	}
	if flags&layersFlag != 0 {
		r.Layers = new(d.layers())
	}
	if flags&leavesFlag != 0 {
		r.Leaves = Remains(d.atMost(uint64(Lost)))
	}
	if flags&zeroedFlag != 0 {
		r.Zeroed = d.mask()
	}
	if flags&pendingReplicasFlag != 0 {
		r.PendingReplicas = new(d.pendingReplicas())
	}
	switch r.Kind {
	case Relink:
		r.To = cluster.LayerNumber(d.atMost(cluster.LayerNumbers - 1))
	case join:
		r.Blocks = d.mask()
	case SetChunk:
		r.Patch, r.Changed, r.Blocks, r.Bad = true, d.mask(), d.mask(), d.mask()
		if flags&badSumsFlag != 0 {
			r.BadSums = &Sums{}
			for i := r.Bad.next(0); i < ChunkBlocks; i = r.Bad.next(i + 1) {
				r.BadSums[i] = le.Uint32(d.bytes(sumSize))
			}
		}
	case SetState:
		if d.bit() {
			if r.Writers = new(d.table()); flags&tableMarksFlag != 0 {
				d.marksInto(r.Writers)
			}
			if flags&tableWrittenFlag != 0 {
				r.Writers.Written = cluster.Generation(d.number())
			}
			if flags&tableFencedFlag != 0 {
				d.fencedInto(r.Writers)
			}
		}
	}
	if d.require(r.Kind != Barrier && r.check() == nil); d.bad {
		return nil
	}
	r.redirected, r.slotless = flags&redirectedFlag != 0, flags&slotlessFlag != 0
	d.require(!r.slotless || r.needsNoSlot())
	if flags&stagedFlag != 0 {
		d.require(r.Kind == join || r.creates() && (r.whole() || r.Kind == Write))
		r.sums = d.bytes(r.Blocks.Count() * sumSize)
	} else {
		r.Data.B = d.bytes(r.Blocks.Count() * blockSize)
	}
	return r
}

// eachRecord calls f for the records of one batch.
func eachRecord(batch []byte, f func(*record) error) error {
	for d := (decoder{rest: batch}); d.more(); {
		r := d.record()
		if d.bad {
			return damaged("a journal record makes no sense")
		}
		if err := f(r); err != nil {
			return err
		}
	}
	return nil
}
