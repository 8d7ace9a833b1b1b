package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"causeway/internal/base/buf"
	"causeway/internal/base/disk"
	"causeway/internal/base/procs"
	"causeway/internal/cluster"
)

// Under many snapshots, a range's blocks may lie in as many slots. A gather gives all its reads to the disk at once,
// and takes no thread unless some must go through the cache. Like a fetch, it sees what Read would, and ends only
// plain successes. journal/design/scattered-reads.md has the reasons.
const (
	// readWeight is about how many bytes a disk could give in the time of one more read.
	readWeight = 32 << 10
	// widestGap is the most hidden blocks that are read through, rather than start another read.
	widestGap = readWeight / blockSize
)

// gather is one read of a chunk's blocks, from first on, into p.
type gather struct {
	ticket
	s      *Store
	first  int
	p      []byte
	joined uint64
	upkeep bool // see ReadOnce

	parts   []slotPart
	extents []extent
	sums    buf.Buf // the parts'

	// left counts the reads in the disk's queue.
	left atomic.Int32
	// step gets a token at the gather's turn, and one when its reads have ended.
	step chan struct{}
}

// slotPart is the blocks that a gather takes from one slot.
type slotPart struct {
	number int64
	// chunk is as it was looked up, after the gather's joined.
	chunk  chunk
	home   place
	blocks Mask
	// sums has the checksums from the first of the blocks to the last.
	sums []byte
	// summed is set once it has them.
	summed bool
}

// extent is one read of a slot.
type extent struct {
	slot         slot
	first, count int
	// blocks are those that are wanted. The others are hidden by some other slot's, so all are then read aside.
	blocks Mask
	aside  buf.Buf
	from   source
	read   bool
}

var spareGathers = sync.Pool{New: func() any { return new(gather) }}

// Gather fills p with the runs that Locate gave, end to end, under the rules of Read.
// If it returns false, Read each of them, which finds out what is wrong.
func (s *Store) Gather(u cluster.UnitID, runs []Run, p []byte) bool {
	return s.gather(u, runs, p, false)
}

// ReadOnce is a Read for upkeep, such as a copy or a merge. It puts nothing into the cache, and does not
// wait for clients' reads to take their turns: such work has its own pace, and holds up writes while it reads.
func (s *Store) ReadOnce(u cluster.UnitID, off int64, p []byte) error {
	if s.gather(u, []Run{{off, len(p)}}, p, true) {
		return nil
	}
	return s.Read(u, off, p)
}

func (s *Store) gather(u cluster.UnitID, runs []Run, p []byte, upkeep bool) bool {
	g := spareGathers.Get().(*gather)
	defer g.recycle()
	g.s, g.unit, g.p, g.upkeep = s, u, p, upkeep
	if !disk.Aligned(p) || !g.findParts(runs) {
		return false
	}
	defer s.readers.Done()
	g.planExtents()
	g.takeFromRAM()
	if reads := len(g.extents) + g.takeSumsFromRAM(); reads > 0 {
		if !g.readDisk(reads) {
			return false
		}
		if len(p) > procs.Small {
			s.procs.GiveWay(len(p))
		}
	}
	for i := range g.extents {
		g.place(&g.extents[i])
	}
	return g.sound()
}

func (g *gather) recycle() {
	for _, e := range g.extents {
		e.aside.Release()
	}
	g.sums.Release()
	*g = gather{parts: slices.Delete(g.parts, 0, len(g.parts)), extents: slices.Delete(g.extents, 0, len(g.extents))}
	spareGathers.Put(g)
}

func (g *gather) blocks(first, n int) []byte { return g.p[(first-g.first)*blockSize:][:n*blockSize] }

// findParts looks the runs up. Unless it fails, the caller is one of the store's readers.
func (g *gather) findParts(runs []Run) bool {
	s := g.s
	if len(runs) == 0 || !inUnit(runs[0].Offset, int64(len(g.p))) || !inChunk(runs[0].Offset, int64(len(g.p))) {
		return false
	}
	var asked [cluster.LayerNumbers]Mask
	for _, run := range runs {
		layer := LayerOf(run.Offset / chunkSize)
		asked[layer] = asked[layer].Or(Span(BlockIn(run.Offset), run.Size/blockSize))
	}
	g.first, g.joined = BlockIn(runs[0].Offset), s.index.joined.Load()
	s.index.mu.RLock()
	defer s.index.mu.RUnlock()
	if s.shut || s.failure() != nil {
		return false
	}
	for layer := range asked {
		if asked[layer].Empty() {
			continue
		}
		number := InLayer(cluster.LayerNumber(layer), runs[0].Offset/chunkSize)
		c := s.index.get(g.unit, number)
		if c.version != 0 && !s.index.units[g.unit].missing.chunks[number].Blocks.And(asked[layer]).Empty() {
			return false
		}
		for home, blocks := range homes(c.place, c.split, asked[layer].And(c.blocks)) {
			g.parts = append(g.parts, slotPart{number: number, chunk: c, home: home, blocks: blocks})
		}
	}
	s.readers.Add(1)
	return true
}

// planExtents fills in the holes and the blocks that are held in RAM, and divides the others into extents.
// A block that is not held now is in the files, since no op on it is unfinished.
func (g *gather) planExtents() {
	count := len(g.p) / blockSize
	holes := Span(g.first, count)
	spare := count // of the hidden blocks that may be read, which bounds the memory aside
	for i := range g.parts {
		part := &g.parts[i]
		holes = holes.Without(part.blocks)
		part.blocks = part.blocks.Without(g.s.blocks.held.read(part.home.slot, part.blocks, g.first, g.p))
		var last *extent
		for first, n := range part.blocks.Runs() {
			if gap := last.gapTo(first); gap <= min(widestGap, spare) && part.stores(Span(first-gap, gap)) {
				last.count, last.blocks, spare = last.count+gap+n, last.blocks.Or(Span(first, n)), spare-gap
				continue
			}
			g.extents = append(g.extents, extent{slot: part.home.slot, first: first, count: n, blocks: Span(first, n)})
			last = &g.extents[len(g.extents)-1]
		}
	}
	for first, n := range holes.Runs() {
		clear(g.blocks(first, n))
	}
}

// gapTo returns how many blocks lie between an extent, which may be nil, and a later block.
func (e *extent) gapTo(block int) int {
	if e == nil {
		return ChunkBlocks
	}
	return block - e.first - e.count
}

// stores reports whether some blocks are all at home in the part's slot. No direct write can be under way to those.
func (p *slotPart) stores(blocks Mask) bool {
	home, _, together := p.chunk.homeOf(blocks)
	return together && home == p.home && blocks.Without(p.chunk.backed()).Empty()
}

// room returns the memory that an extent is read into, and where it is in the file.
func (g *gather) room(e *extent) (p []byte, off int64) {
	if e.blocks.Count() == e.count {
		return g.blocks(e.first, e.count), e.slot.offset(e.first)
	}
	if e.aside.B == nil {
		e.aside = buf.Get(e.count * blockSize)
	}
	return e.aside.B, e.slot.offset(e.first)
}

// place moves the wanted blocks of an extent that was read aside.
func (g *gather) place(e *extent) {
	if e.aside.B == nil {
		return
	}
	for first, n := range e.blocks.Runs() {
		copy(g.blocks(first, n), e.aside.B[(first-e.first)*blockSize:])
	}
	e.aside.Release()
	e.aside = buf.Buf{}
}

// takeFromRAM reads the extents that are cached, and leaves the others, each with its way to the disk.
// Linux has then begun to read those that go through the cache.
func (g *gather) takeFromRAM() {
	b := &g.s.blocks
	if len(g.extents) == 0 {
		return
	}
	name, counted, fills := g.extents[0].slot.block(g.extents[0].first), g.upkeep, 0
	left := g.extents[:0]
	for _, e := range g.extents {
		e.from = throughCache
		if !b.uncached[e.slot%stripes].Cached(e.slot.offset(e.first), e.count*blockSize) {
			if !counted {
				counted, fills = true, b.misses.fills(name, len(g.extents))
			}
			if fills--; fills < 0 {
				e.from = diskOnly
			}
		}
		if e.from == throughCache && b.data[e.slot%stripes].TryReadAt(g.room(&e)) {
			g.place(&e)
		} else {
			left = append(left, e)
		}
	}
	g.extents = left
}

// takeSumsFromRAM returns how many parts' checksums are only on the disk.
func (g *gather) takeSumsFromRAM() (lacking int) {
	g.sums = buf.Get(len(g.parts) * sumsSize)
	for i := range g.parts {
		part := &g.parts[i]
		from, to := part.blocks.Bounds()
		part.sums = g.sums.B[i*sumsSize:][:(to-from)*sumSize]
		if part.summed = from == to || g.s.blocks.sums.inRAM(part.home.slot, from, part.sums); !part.summed {
			lacking++
		}
	}
	return lacking
}

// readDisk waits for so many reads, of extents and of checksums.
func (g *gather) readDisk(reads int) bool {
	class := g.s.classOf(len(g.p))
	g.step = make(chan struct{}, 1)
	if !g.upkeep {
		g.awaitTurn(class, reads)
		defer class.remove(&g.ticket)
	}
	g.startReads(class)
	<-g.step
	return g.readRest()
}

func (g *gather) awaitTurn(class *fetchClass, reads int) {
	g.weight = (reads - 1) * readWeight
	for _, e := range g.extents {
		g.weight += e.count * blockSize
	}
	g.admit = func() { g.step <- struct{}{} }
	class.add(&g.ticket)
	<-g.step
}

// startReads gives the disk's queue all that goes past the cache.
func (g *gather) startReads(class *fetchClass) {
	g.left.Store(1)
	for i := range g.parts {
		if part := &g.parts[i]; !part.summed {
			g.left.Add(1)
			g.s.blocks.sums.fetch(class.sums, part.home.slot, part.blocks.next(0), part.sums, func(ok bool) {
				part.summed = ok
				g.arrived()
			})
		}
	}
	for i := range g.extents {
		if e := &g.extents[i]; e.from == diskOnly {
			p, off := g.room(e)
			g.left.Add(1)
			class.data[e.slot%stripes].StartRead(p, off, func(n int) {
				e.read = n == e.count*blockSize
				g.arrived()
			})
		}
	}
	g.arrived()
}

func (g *gather) arrived() {
	if g.left.Add(-1) == 0 {
		g.step <- struct{}{}
	}
}

// readRest takes a thread for what goes through the cache, and for what the queue has failed to read.
// Linux refuses some of those reads whenever the device has too many.
func (g *gather) readRest() bool {
	b := &g.s.blocks
	for _, part := range g.parts {
		if !part.summed && b.sums.read(part.home.slot, part.blocks.next(0), part.sums, throughCache) != fullMask {
			return false
		}
	}
	for i := range g.extents {
		e := &g.extents[i]
		if p, off := g.room(e); !e.read && !e.from.readAt(b.data[e.slot%stripes], b.uncached[e.slot%stripes], p, off) {
			return false
		}
	}
	return true
}

// sound reports whether the blocks fit their checksums, and no join has moved them meanwhile.
func (g *gather) sound() bool {
	for i := range g.parts {
		part := &g.parts[i]
		key, from := keyOf(g.unit, part.number, part.home), part.blocks.next(0)
		for block := from; block < ChunkBlocks; block = part.blocks.next(block + 1) {
			if key.sum(block, g.blocks(block, 1)) != le.Uint32(part.sums[(block-from)*sumSize:]) {
				return false
			}
		}
		if g.s.index.overtaken(chunkKey{g.unit, part.number}, &part.chunk, g.joined) {
			return false
		}
	}
	return true
}
