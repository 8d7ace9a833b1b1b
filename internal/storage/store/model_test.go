package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/writers"
)

// The model names each block's content by a tag.
const (
	holeTag = 0
	badTag  = 1
	// zeroedTag is odd and large, unlike any content's.
	zeroedTag = 1<<63 + 1
)

// modelChunks lie on both sides of a region's edge, and at a unit's very end.
var modelChunks = []int64{0, 1, 2, RegionChunks - 1, RegionChunks, cluster.MaxUnitSize/chunkSize - 1}

// modelLayers are the lowest, the highest and two between.
var modelLayers = []cluster.LayerNumber{0, 1, 3, cluster.LayerNumbers - 1}

// layeredChunks returns modelChunks in each of modelLayers.
func layeredChunks() (numbers []int64) {
	for _, layer := range modelLayers {
		for _, number := range modelChunks {
			numbers = append(numbers, layer.At(number*chunkSize)/chunkSize)
		}
	}
	return numbers
}

type modelChunk struct {
	version Version
	tags    [ChunkBlocks]uint64
}

// modelUnit is a unit after some op. It never changes. nil is an unknown unit.
type modelUnit struct {
	head    cluster.Head
	writers writers.Table
	chunks  map[int64]*modelChunk
	layers  cluster.LayerTable
	// blank has the chunks that observe found to be so. No read tells them from others that are all zeroed.
	blank map[int64]bool
	// noSpace counts the bad blocks that observe found to be known as such. Format 4 forgets some at a restart.
	noSpace int64
}

func fillBlock(p []byte, tag uint64) {
	le.PutUint64(p, tag)
	for n := 8; n < blockSize; n *= 2 {
		copy(p[n:blockSize], p[:n])
	}
}

func tagged(blocks int, firstTag uint64) buf.Buf {
	b := make([]byte, blocks*blockSize)
	for i := range blocks {
		fillBlock(b[i*blockSize:], firstTag+uint64(i))
	}
	return buf.Buf{B: b}
}

func isStored(tag uint64) bool { return tag != holeTag && tag != zeroedTag }

// after is the ops' documentation, said again as plainly as possible.
func (u *modelUnit) after(op Op) *modelUnit {
	if op.Kind == Drop || u == nil && (op.Kind == Repair || op.Kind == Barrier) {
		return nil
	}
	n := &modelUnit{chunks: map[int64]*modelChunk{}}
	if u != nil {
		n = &modelUnit{u.head, u.writers.Clone(), maps.Clone(u.chunks), u.layers, nil, 0}
	}
	number, first := op.Offset/chunkSize, int(op.Offset%chunkSize/blockSize)
	var c modelChunk
	if old := n.chunks[number]; old != nil {
		c = *old
	}
	if op.Kind == Write || op.Kind == Zero {
		n.head = op.Head
		n.writers.Record(op.Writer)
	}
	if op.Layers != nil {
		n.layers = *op.Layers
	}
	switch {
	case op.Kind == Relink:
		target := op.To.At(op.Offset%cluster.MaxUnitSize) / chunkSize
		delete(n.chunks, target)
		delete(n.chunks, number)
		if n.head = op.Head; c.version != 0 {
			c.version, n.chunks[target] = op.Version, &c
		}
	case op.Leaves == Zeroed && first == 0 && op.Length%chunkSize == 0:
		n.zeroChunks(number, number+op.Length/chunkSize, op.Version)
	case op.Leaves != Holes:
		for at := op.Offset; at < op.Offset+op.Length; at += blockSize {
			c.version, c.tags[BlockIn(at)] = op.Version, map[Remains]uint64{Zeroed: zeroedTag, Lost: badTag}[op.Leaves]
			n.chunks[at/chunkSize] = &c
		}
	case op.Kind == Repair && number >= layerChunks &&
		slices.ContainsFunc(c.tags[first:][:len(op.Data.B)/blockSize], func(tag uint64) bool { return !isStored(tag) }):
	case op.Kind == SetState:
		if n.head = op.Head; op.Writers != nil {
			n.writers = op.Writers.Clone()
		}
	case op.Kind == Write && len(op.Data.B) > 0, op.Kind == Repair && c.version != 0:
		for i := range len(op.Data.B) / blockSize {
			c.tags[first+i] = le.Uint64(op.Data.B[i*blockSize:])
		}
		if n.chunks[number] = &c; op.Kind == Write {
			c.version = op.Version
		}
	case op.Kind == Zero && first == 0 && op.Length%chunkSize == 0:
		maps.DeleteFunc(n.chunks, func(i int64, _ *modelChunk) bool { return i >= number && i < number+op.Length/chunkSize })
	case op.Kind == Zero && c.version != 0:
		clear(c.tags[first:][:op.Length/blockSize])
		c.version, n.chunks[number] = op.Version, &c
	case op.Kind == SetChunk && op.Version == 0:
		delete(n.chunks, number)
	case op.Kind == SetChunk:
		for i := range c.tags {
			switch {
			case op.Patch && !op.Changed.Has(i):
			case op.Bad.Has(i):
				c.tags[i] = badTag
			case op.Blocks.Has(i):
				c.tags[i] = le.Uint64(op.Data.B[i*blockSize:])
			case op.Zeroed.Has(i):
				c.tags[i] = zeroedTag
			default:
				c.tags[i] = holeTag
			}
		}
		c.version, n.chunks[number] = op.Version, &c
	}
	return n
}

func (u *modelUnit) zeroChunks(first, end int64, version Version) {
	maps.DeleteFunc(u.chunks, func(i int64, _ *modelChunk) bool { return first <= i && i < end })
	stack := slices.Concat(cluster.Layers{{}}, u.layers.Layers)
	height := slices.IndexFunc(stack, func(l cluster.Layer) bool { return l.Number == LayerOf(first) })
	for _, below := range stack[:max(height, 0)] {
		for _, number := range modelChunks {
			if i := InLayer(LayerOf(first), number); first <= i && i < end && u.chunks[InLayer(below.Number, number)] != nil {
				u.chunks[i] = &modelChunk{version, [ChunkBlocks]uint64(slices.Repeat([]uint64{zeroedTag}, ChunkBlocks))}
			}
		}
	}
}

// observe reads a unit through the store's API, checking that its answers agree with each other.
func observe(s *Store, id cluster.UnitID) (*modelUnit, error) {
	u := &modelUnit{chunks: map[int64]*modelChunk{}, blank: map[int64]bool{}}
	u.head, u.writers = s.State(id)
	data, want := buf.Get(chunkSize), make([]byte, blockSize)
	defer data.Release()
	digests := map[int64]uint64{}
	u.layers = s.Layers(id)
	for _, number := range layeredChunks() {
		version, blocks, err := s.Chunk(id, number)
		if err != nil {
			return nil, err
		} else if version == 0 && number >= layerChunks {
			continue
		}
		zeroed := s.Zeroed(id, number)
		corrupt := &CorruptError{}
		if err := s.Read(id, number*chunkSize, data.B); err != nil && !errors.As(err, &corrupt) {
			return nil, err
		}
		c := &modelChunk{version: version}
		for i := range c.tags {
			block := data.B[i*blockSize:][:blockSize]
			c.tags[i] = le.Uint64(block)
			fillBlock(want, c.tags[i])
			if corrupt.Blocks.Has(i) {
				c.tags[i] = badTag
			}
			if !bytes.Equal(block, want) || blocks.Has(i) != (c.tags[i] != holeTag) {
				return nil, fmt.Errorf("block %d of chunk %d is torn or contradicts the mask", i, number)
			}
			if zeroed.Has(i) && blocks.Has(i) {
				return nil, fmt.Errorf("block %d of chunk %d is both stored and zeroed", i, number)
			} else if zeroed.Has(i) {
				c.tags[i] = zeroedTag
			}
		}
		bad := blocks.Without(s.Backed(id, number))
		if !bad.Without(corrupt.Blocks).Empty() || !s.Missing(id, number).Blocks.Without(bad).Empty() {
			return nil, fmt.Errorf("the wrong blocks of chunk %d count as having room", number)
		}
		u.noSpace += int64(bad.Count())
		if version != 0 {
			u.chunks[number] = c
			u.blank[number] = zeroed == fullMask && s.index.lookup(id, number).slot == noSlot
			digests[number/RegionChunks] ^= digestOf(number, version)
			if s.Versions(id, number/RegionChunks)[number%RegionChunks] != version {
				return nil, fmt.Errorf("chunk %d has two versions", number)
			}
		}
	}
	if !maps.Equal(digests, s.Regions(id)) {
		return nil, errors.New("the digests contradict the versions")
	}
	if !slices.Contains(s.Units(), id) {
		return nil, nil
	}
	return u, u.checkOwners(s, id)
}

// checkOwners compares Locate with a search for each block, in the unit and in each snapshot.
func (u *modelUnit) checkOwners(s *Store, id cluster.UnitID) error {
	for top, above := range slices.Concat(u.layers.Layers, cluster.Layers{{}}) {
		for _, number := range modelChunks {
			runs, err := s.Locate(nil, id, above.Snapshot, number*chunkSize, chunkSize)
			if above.Merging != errors.Is(err, ErrNoSnapshot) {
				return fmt.Errorf("snapshot %+v gave %v", above, err)
			}
			var want []Run
			for i := 0; i < ChunkBlocks && !above.Merging; i++ {
				at := number*chunkSize + int64(i)*blockSize
				for _, l := range u.layers.Layers[:top] {
					there := l.Number.At(at % cluster.MaxUnitSize)
					if c := u.chunks[there/chunkSize]; c != nil && c.tags[i] != holeTag {
						at = there
					}
				}
				if n := len(want) - 1; n >= 0 && want[n].Offset+int64(want[n].Size) == at {
					want[n].Size += blockSize
				} else {
					want = append(want, Run{at, blockSize})
				}
			}
			if !slices.Equal(runs, want) {
				return fmt.Errorf("chunk %d of snapshot %d is in %v, want %v", number, above.Snapshot, runs, want)
			}
		}
	}
	return nil
}

func (u *modelUnit) equal(o *modelUnit) bool {
	if u == nil || o == nil {
		return u == o
	}
	return u.head == o.head && u.layers.Equal(o.layers) && reflect.DeepEqual(u.writers, o.writers) &&
		maps.EqualFunc(u.chunks, o.chunks, func(a, b *modelChunk) bool { return *a == *b })
}

func (u *modelUnit) used() (bytes int64) {
	if u != nil {
		bytes = -u.noSpace * blockSize
		for number, c := range u.chunks {
			continuesRun := number%RegionChunks != 0 && u.blank[number-1] && u.chunks[number-1].version == c.version
			switch {
			case number < layerChunks:
			case slices.ContainsFunc(c.tags[:], func(tag uint64) bool { return tag != zeroedTag }):
				bytes += blockSize
			case !u.blank[number]:
				bytes += hollowCharge
			case !continuesRun:
				bytes += runCharge
			}
			for _, tag := range c.tags {
				bytes += int64(bit(isStored(tag))) * blockSize
			}
		}
	}
	return bytes
}

// opSource draws ops of every kind, whose versions, heads and tags are unique.
type opSource struct {
	*rand.Rand
	count uint64
	// layered spreads the ops over modelLayers.
	layered bool
	// overwriting makes many split chunks.
	overwriting bool
	// streaming has most ops of each unit go on where its last write ended.
	streaming  bool
	streamEnds [modelUnits]int64
	// blanking has half of all SetChunks bring a blank chunk.
	blanking bool
}

func (g *opSource) Span() (first, n int) {
	first = g.IntN(ChunkBlocks)
	return first, 1 + g.IntN(min(ChunkBlocks-first, 1<<g.IntN(10)))
}

func (g *opSource) mask() (m Mask) {
	if g.IntN(3) == 0 {
		return fullMask
	}
	for range g.IntN(4) {
		m = m.Or(Span(g.Span()))
	}
	return m
}

func (g *opSource) next(id cluster.UnitID) Op {
	g.count++
	tag := g.count << 16
	op := Op{
		Unit: id, Offset: modelChunks[g.IntN(len(modelChunks))] * chunkSize,
		Version: Version(mix(g.count)), Head: cluster.Head{Epoch: cluster.Epoch(g.count / 50), Seq: g.count},
		Writer: writers.Stamp{Generation: cluster.Generation(g.count/100 + g.Uint64N(3)), Seq: g.count, LowWater: g.count / 8 * 8, Mark: uint32(mix(g.count)), Shared: id%2 == 0},
	}
	if op.Writer.Generation%3 == 0 { // an earlier release's writer
		op.Writer.Mark = 0
	}
	first, n := g.Span()
	switch dice := g.IntN(100); {
	case dice < 12: // large enough to be staged, if it finds holes
		op.Kind, op.Offset, op.Data = Write, op.Offset+g.Int64N(chunkSize/minStaged)*minStaged, tagged(minStaged/blockSize, tag)
	case dice < 17:
		op.Kind, op.Offset, op.Length = Zero, op.Offset+g.Int64N(chunkSize/minStaged)*minStaged, minStaged
	case dice < 45:
		op.Kind, op.Offset, op.Data = Write, op.Offset+int64(first)*blockSize, tagged(n, tag)
	case dice < 55:
		op.Kind, op.Data = Write, tagged(ChunkBlocks, tag)
	case dice < 57:
		op.Kind = Write
	case dice < 67:
		op.Kind, op.Offset, op.Length = Zero, op.Offset+int64(first)*blockSize, int64(n)*blockSize
	case dice < 72:
		op.Kind, op.Length = Zero, min(chunkSize<<g.IntN(22), cluster.MaxUnitSize-op.Offset)
	case dice < 86:
		op.Kind, op.Blocks, op.Changed, op.Patch = SetChunk, g.mask(), g.mask(), g.IntN(2) == 0
		if !op.Blocks.Empty() {
			op.Data = tagged(ChunkBlocks, tag)
		}
		if g.IntN(3) == 0 {
			op.Bad = Span(first, n)
		}
		if g.IntN(6) == 0 {
			op.Version = 0
		}
	case dice < 90:
		if op.Kind = SetState; g.IntN(2) == 0 {
			op.Writers = &writers.Table{}
			op.Writers.Record(op.Writer)
		}
	case dice < 96:
		op.Kind, op.Offset, op.Data = Repair, op.Offset+int64(first)*blockSize, tagged(n, tag)
	case dice < 98:
		op.Kind = Drop
	default:
		op.Kind = Barrier
	}
	if g.layered {
		g.intoLayer(&op)
	}
	if g.blanking && op.Kind == SetChunk && g.IntN(2) == 0 {
		op.Blocks, op.Bad, op.Zeroed, op.Data = Mask{}, Mask{}, fullMask, buf.Buf{}
	}
	if g.overwriting {
		g.overwrite(&op)
	}
	if g.streaming {
		g.stream(&op)
	}
	return op
}

// intoLayer moves an op to some layer, and may give it what only layers need. Its tables are in any order, as a stale copy's may be.
func (g *opSource) intoLayer(op *Op) {
	order := g.Perm(len(modelLayers))
	op.Offset = modelLayers[order[0]].At(op.Offset)
	upper := order[0] != 0
	if (op.Kind == Write || op.Kind == Zero || op.Kind == SetState) && g.IntN(6) == 0 {
		op.Layers = &cluster.LayerTable{Newest: cluster.SnapshotID(g.count + 10)}
		for at, i := range g.Perm(len(modelLayers)) {
			if i != 0 && g.IntN(5) != 0 {
				op.Layers.Layers = append(op.Layers.Layers, cluster.Layer{Number: modelLayers[i], Snapshot: cluster.SnapshotID(at + 1), Merging: g.IntN(6) == 0})
			}
		}
	}
	switch dice := g.IntN(12); {
	case op.Kind == Repair && !upper: // once a Relink has brought zeroed blocks there, the model cannot tell what it does
		op.Kind = Write
	case dice == 0:
		*op = Op{Kind: Relink, Unit: op.Unit, Offset: op.Offset / chunkSize * chunkSize, To: modelLayers[order[1]], Version: Version(mix(g.count)), Head: op.Head}
	case op.Kind == SetChunk:
		op.Zeroed = g.mask()
	case op.Kind == Zero && dice < 3:
		op.Leaves, op.Length = Lost, min(op.Length, chunkSize)
	case op.Kind == Zero && dice < 9:
		op.Leaves = Zeroed
	}
}
