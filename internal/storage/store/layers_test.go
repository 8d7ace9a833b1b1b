package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"causeway/internal/base/buf"
	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

// imageChunks are adjacent, and on both sides of a region's edge.
const (
	firstImageChunk = RegionChunks - 1
	imageChunks     = 3
)

// image has a tag for each block, as a client would see it. It knows nothing of layers.
type image [imageChunks * ChunkBlocks]uint64

// timeline drives unit 1 as its primary would, and keeps a whole image of each snapshot.
type timeline struct {
	t    *testing.T
	g    opSource
	disk *disk.Mem
	s    *Store
	// images has the unit itself under zero. writtenIn has, for each snapshot, the blocks written between it and the next.
	images    map[cluster.SnapshotID]image
	writtenIn map[cluster.SnapshotID]*[imageChunks]Mask
	newest    cluster.SnapshotID
	gathers   uint64
}

func newTimeline(t *testing.T, seed uint64) *timeline {
	l := &timeline{t: t, g: opSource{Rand: rand.New(rand.NewPCG(seed, 1))}, disk: disk.NewMem(seed)}
	l.images, l.writtenIn = map[cluster.SnapshotID]image{0: {}}, map[cluster.SnapshotID]*[imageChunks]Mask{0: {}}
	l.s = open(t, l.disk, Options{})
	return l
}

func (l *timeline) order(op Op) {
	l.g.count++
	op.Unit, op.Version, op.Head = 1, Version(mix(l.g.count)), cluster.Head{Epoch: 1, Seq: l.g.count}
	do(l.t, l.s, op)
}

func (l *timeline) setLayers(layers cluster.LayerTable) { l.order(Op{Kind: SetState, Layers: &layers}) }

func (l *timeline) snapshot() {
	if layers, ok := l.s.Layers(1).Begin(l.newest + 1); ok {
		l.newest++
		l.setLayers(layers)
		l.images[l.newest], l.writtenIn[l.newest] = l.images[0], &[imageChunks]Mask{}
	}
}

// change gives n blocks of the image content from a tag on, or else makes them zeros or lost.
func (l *timeline) change(first, n int, tag uint64) {
	top := l.s.Layers(1).Layers.Top()
	op := Op{Kind: Zero, Offset: top.At(firstImageChunk*chunkSize + int64(first)*blockSize), Length: int64(n) * blockSize}
	switch {
	case tag == badTag:
		op.Leaves = Lost
	case tag != holeTag:
		op.Kind, op.Data = Write, tagged(n, tag)
	case top != 0:
		op.Leaves = Zeroed
	}
	l.order(op)
	now := l.images[0]
	for i := range n {
		now[first+i] = tag + uint64(i)*bit(op.Kind == Write)
		l.writtenIn[l.newest][(first+i)/ChunkBlocks].Set((first + i) % ChunkBlocks)
	}
	l.images[0] = now
}

func (l *timeline) changeAtRandom() {
	first, n := l.g.Span()
	if l.g.IntN(5) == 0 {
		first, n = 0, ChunkBlocks
	}
	first += l.g.IntN(imageChunks) * ChunkBlocks
	switch dice := l.g.IntN(20); {
	case dice == 0:
		l.change(first, n, badTag)
	case dice == 1:
		l.change(0, (1+l.g.IntN(imageChunks))*ChunkBlocks, holeTag)
	case dice < 6:
		l.change(first, n, holeTag)
	default:
		l.change(first, n, (l.g.count+1)<<16)
	}
}

// delete merges a snapshot's layer away. After each op it asks whether to plan that chunk anew.
func (l *timeline) delete(id cluster.SnapshotID, interrupted func() bool) (copied int) {
	layers := l.s.Layers(1).Deleting(id)
	l.setLayers(layers)
	delete(l.images, id)
	for i := range int64(imageChunks) {
		number := InLayer(layers.Layers[layers.Layers.Index(id)].Number, firstImageChunk+i)
		for l.s.index.lookup(1, number).version != 0 {
			m, err := l.s.PlanMerge(1, number, 0)
			must(l.t, err)
			data := buf.Buf{B: make([]byte, m.Read.Size)}
			bad := l.read(m.Read.Offset, data.B)
			copied += m.Copy.Count()
			for _, op := range m.Ops(data, bad.Lost) {
				l.order(op)
				if interrupted() {
					break
				}
			}
		}
	}
	l.setLayers(layers.Without(id))
	return copied
}

func (l *timeline) read(off int64, p []byte) *CorruptError {
	bad := &CorruptError{}
	if err := l.s.Read(1, off, p); err != nil && !errors.As(err, &bad) {
		l.t.Fatal(err)
	}
	return bad
}

func (l *timeline) restart() {
	if l.g.IntN(2) == 0 {
		l.disk = l.disk.Crash()
	}
	must(l.t, l.s.Close())
	l.s = open(l.t, l.disk, Options{})
}

func (l *timeline) checkImages() {
	l.t.Helper()
	p := make([]byte, chunkSize)
	for id, want := range l.images {
		var got []uint64
		for i := range int64(imageChunks) {
			runs, err := l.s.Locate(nil, 1, id, (firstImageChunk+i)*chunkSize, chunkSize)
			must(l.t, err)
			for _, run := range runs {
				bad := l.read(run.Offset, p[:run.Size])
				for b := range run.Size / blockSize {
					got = append(got, le.Uint64(Block(p, b))+badTag*bit(bad.Blocks.Has(BlockIn(run.Offset)+b)))
				}
			}
			l.checkGather(id, i, want[i*ChunkBlocks:][:ChunkBlocks])
		}
		if !slices.Equal(got, want[:]) {
			l.t.Fatalf("snapshot %d does not read as it was", id)
		}
	}
}

// checkGather gathers a range of a chunk, which must succeed unless it has a lost block.
func (l *timeline) checkGather(id cluster.SnapshotID, chunk int64, tags []uint64) {
	l.t.Helper()
	l.gathers++
	first := int(mix(l.gathers) % ChunkBlocks)
	tags = tags[first:][:1+int(mix(^l.gathers)%uint64(ChunkBlocks-first))]
	got, ok := gathered(l.t, l.s, id, (firstImageChunk+chunk)*chunkSize+int64(first)*blockSize, len(tags))
	if ok == slices.Contains(tags, badTag) || ok && !slices.Equal(got, tags) {
		l.t.Fatalf("a gather of snapshot %d gave %x (%v), and not %x", id, got, ok, tags)
	}
}

// checkWritten asks about each pair of snapshots. It follows the store's word on which chunk is next.
func (l *timeline) checkWritten() {
	l.t.Helper()
	for since := range l.images {
		for until := range l.images {
			if since == 0 || until < since {
				continue
			}
			var got, want [imageChunks]Mask
			for id := since; id < until; id++ {
				for i := range want {
					want[i] = want[i].Or(l.writtenIn[id][i])
				}
			}
			for number := int64(0); number < firstImageChunk+imageChunks; {
				blocks, next, err := l.s.Written(1, since, until, number)
				must(l.t, err)
				if !blocks.Empty() {
					got[number-firstImageChunk] = blocks
				}
				number = next
			}
			was, is := l.images[since], l.images[until]
			for b := range is {
				listed, written := got[b/ChunkBlocks].Has(b%ChunkBlocks), want[b/ChunkBlocks].Has(b%ChunkBlocks)
				trimmedNothing := was[b] == holeTag && is[b] == holeTag
				if listed && !written || written && !listed && !trimmedNothing {
					l.t.Fatalf("between snapshots %d and %d, block %d is listed: %v", since, until, b, listed)
				}
			}
		}
	}
}

func TestSnapshotsReadAsTheyWere(t *testing.T) {
	for _, level := range []cluster.Level{cluster.OldestLevel, cluster.NewestLevel} {
		t.Run(fmt.Sprint("format ", formats[level]), func(t *testing.T) { snapshotsReadAsTheyWere(t, level) })
	}
}

func snapshotsReadAsTheyWere(t *testing.T, level cluster.Level) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := newTimeline(t, seed)
			l.s.Allow(level)
			interrupted := func() bool {
				if l.g.IntN(8) != 0 {
					return false
				}
				l.restart()
				l.checkImages()
				l.checkWritten()
				return true
			}
			for range 250 {
				switch layers, dice := l.s.Layers(1).Layers, l.g.IntN(100); {
				case dice < 12:
					l.snapshot()
				case dice < 12+3*len(layers):
					l.delete(layers[l.g.IntN(len(layers))].Snapshot, interrupted)
					l.checkImages()
					l.checkWritten()
				default:
					l.changeAtRandom()
				}
			}
			for _, layer := range l.s.Layers(1).Layers {
				l.delete(layer.Snapshot, interrupted)
			}
			l.checkImages()
			var want int64
			for i, tag := range l.images[0] {
				// Format 4 forgets at a restart that a block is lost, and it then counts as stored.
				forgotten := formats[level] < runsFormat && l.s.Backed(1, firstImageChunk+int64(i/ChunkBlocks)).Has(i%ChunkBlocks)
				want += int64(bit(tag != holeTag && (tag != badTag || forgotten))) * blockSize
			}
			if used, layers := l.s.Usage().Used, l.s.LayerBytes(1); used != want || layers[0] != want || len(layers) > 1 {
				t.Errorf("with no snapshot left the unit takes %d bytes (%v), want %d", used, layers, want)
			}
		})
	}
}

func TestATrimOfAWholeUnitCostsOnlyWhatItHides(t *testing.T) {
	l := newTimeline(t, 1)
	l.change(0, ChunkBlocks, 1<<16)
	l.snapshot()
	l.change(ChunkBlocks, 1, 2<<16)
	l.order(Op{Kind: Zero, Offset: cluster.LayerNumber(1).At(0), Length: cluster.MaxUnitSize, Leaves: Zeroed})
	l.images[0] = image{}
	l.checkImages()
	if bytes := l.s.LayerBytes(1); bytes[1] != runCharge {
		t.Errorf("the layers take %v", bytes)
	}
}

func never() bool { return false }

func TestARottenBlockHidesTheLayersBelow(t *testing.T) {
	l := newTimeline(t, 1)
	l.change(0, ChunkBlocks, 1<<16)
	l.snapshot()
	l.change(0, ChunkBlocks, 2<<16)
	at := l.s.index.lookup(1, InLayer[int64](1, firstImageChunk)).slot
	l.disk.FlipBit(dataName(int(at%stripes)), at.offset(7))
	now := l.images[0]
	now[7] = badTag
	l.images[0] = now
	l.checkImages()
	l.delete(1, never)
	l.checkImages()
}

func TestAFullStoreDeletesASnapshotOfWholeChunks(t *testing.T) {
	l := newTimeline(t, 1)
	must(t, l.s.Close())
	l.s = open(t, l.disk, Options{Capacity: 3*chunkSize + 2*blockSize})
	l.change(0, ChunkBlocks, 1<<16)
	l.snapshot()
	l.change(0, ChunkBlocks, 2<<16)
	l.change(ChunkBlocks, ChunkBlocks, 3<<16)
	l.snapshot()
	if err := try(l.s, write(1, cluster.LayerNumber(2).At(firstImageChunk*chunkSize), 1, 9)); !errors.Is(err, ErrNoSpace) {
		t.Fatalf("an overwrite that a snapshot makes need room gave %v", err)
	}
	if copied := l.delete(1, never); copied != 0 || l.s.Usage().Used != 2*chunkSize {
		t.Errorf("the merge copied %d blocks, and left %d bytes in use", copied, l.s.Usage().Used)
	}
	l.checkImages()
}

func TestAUnitTakesSoManySnapshotsAndNoMore(t *testing.T) {
	l := newTimeline(t, 1)
	for i := range cluster.MaxLayers + 1 {
		l.change(i, 2, uint64(i+1)<<16)
		l.snapshot()
	}
	l.restart()
	if n := len(l.s.Layers(1).Layers); n != cluster.MaxLayers {
		t.Errorf("the unit has %d snapshots", n)
	}
	l.checkImages()
}

// A copy that reached the old head has other content under the lower chunk's number, and must not be taken for a donor.
func TestRelinkedBlocksAreMissingAsOfTheRelink(t *testing.T) {
	s, upper := open(t, disk.NewMem(1), Options{}), cluster.LayerNumber(1).At(0)
	before, after := cluster.Head{Epoch: 1, Seq: 1}, cluster.Head{Epoch: 1, Seq: 2}
	do(t, s, Op{Kind: SetChunk, Unit: 1, Offset: upper, Version: 5, Head: before, Bad: Span(3, 1), Proofs: []Proof{{4, fullMask}}},
		Op{Kind: Relink, Unit: 1, Offset: upper, Version: 6, Head: after})
	if got := s.Missing(1, 0); !got.equal(Missing{Blocks: Span(3, 1), Since: after, Version: 6}) || s.Shortfall(1).Blocks != 1 {
		t.Errorf("the chunk is missing %+v, of %d blocks in all", got, s.Shortfall(1).Blocks)
	}
}

func TestASnapshotsRoomIsWhatOnlyItsImageHas(t *testing.T) {
	l := newTimeline(t, 1)
	for range 6 {
		for range 5 {
			first, n := l.g.Span()
			tag := (l.g.count + 1) << 16
			if l.g.IntN(4) == 0 {
				tag = holeTag
			}
			l.change(first+l.g.IntN(imageChunks)*ChunkBlocks, n, tag)
		}
		l.snapshot()
	}
	l.change(0, ChunkBlocks, holeTag)
	usages := l.s.SnapshotSpace(1)
	for id := cluster.SnapshotID(1); id <= l.newest; id++ {
		var want SnapshotUsage
		for i, tag := range l.images[id] {
			if tag == holeTag || tag == l.images[(id+1)%(l.newest+1)][i] {
				continue
			}
			want.Held += blockSize
			if id == 1 || tag != l.images[id-1][i] {
				want.Own += blockSize
			}
		}
		if usages[id] != want {
			t.Errorf("snapshot %d has the room %+v, and its image gives %+v", id, usages[id], want)
		}
	}
	if last := usages[l.newest]; last.Held == last.Own {
		t.Errorf("the last snapshot shares nothing, which tests too little: %+v", usages)
	}
}
