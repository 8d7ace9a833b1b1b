package store

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/procs"
	"causeway/internal/cluster"
	"causeway/internal/storage/disk"
)

// A read that misses the cache goes past it, straight into the buffer that will be sent, and no thread
// waits for it. A small one that is to enter the cache goes through it, and takes a thread.
// Only plain successes end here: after an error or a bad checksum the caller uses Read,
// which finds out what is wrong. A fetch sees what Read would, since Linux refuses it or first writes
// the range back if the cache has newer pages, and blocks that are held in RAM are not fetched.

// Small and large fetches each have their own share of the disk's queue, so neither waits
// for the other's backlog. Within each, units take turns by bytes.
const (
	largeFetches = disk.QueueDepth / 4
	smallFetches = disk.QueueDepth - largeFetches
	// largeBytes bounds what a small read can find ahead of it inside the disk.
	largeBytes = 8 << 20
	// After so many hits in a row, a small read does not ask the cache first, which costs a twentieth of it.
	// The one miss that ends such a run enters the cache.
	trustedHits = 64
	fewSums     = 4
)

type fetch struct {
	s     *Store
	class *fetchClass
	chunkKey
	due  rank
	done func(data buf.Buf, ok bool)
	// unchecked, if set, takes the place of the check and of done.
	unchecked func()
	// fills is set if it goes through the cache.
	fills bool
	looks int

	// chunk is as it was looked up, after so many joins.
	chunk  chunk
	joined uint64

	slot         slot
	key          sumKey
	first, count int
	stored       Mask

	data   buf.Buf
	sums   []byte
	few    [fewSums * sumSize]byte // backs sums, if that is enough
	left   atomic.Int32            // reads of the disk
	failed atomic.Bool
	// onRead is read, bound once.
	onRead func(n int)
}

// spareFetches has small fetches that have finished. Their last read has ended by then, and no queue lists them.
// A large one is not reused, since it may finish while fetchLarge is still looking at it.
var spareFetches sync.Pool

func spareFetch() *fetch {
	f, found := spareFetches.Get().(*fetch)
	if !found {
		f = new(fetch)
		f.onRead = f.read
	}
	return f
}

func (f *fetch) rank() rank { return f.due }
func (f *fetch) size() int  { return f.count * blockSize }

// fetchClass is the queue of one size of fetch. One that waits has no buffer yet.
type fetchClass struct {
	most int

	mu      sync.Mutex
	fair    fairness
	waiting []*fetch // by due
	running []*fetch
	bytes   int
	// direct counts the running ones that go past the cache. The next of those to end wakes the fills in putOff.
	direct  int
	putOff  []*fetch
	overdue *time.Timer // runs while putOff has any
}

// Miss returns the way to make a Read of size bytes, unless that is better made through the cache.
// The caller must then call Fetch.
func (s *Store) Miss(u cluster.UnitID, off int64, size int) (_ Miss, missed bool) {
	if size <= procs.Small && s.hits.Load() >= trustedHits {
		return Miss{}, false
	}
	f := s.newFetch(u, off, size, s.blocks.missed)
	if f != nil {
		s.hits.Store(0)
	}
	return Miss{f}, f != nil
}

// Fill is Miss for a small read that TryRead has failed. It leaves the blocks in the cache.
func (s *Store) Fill(u cluster.UnitID, off int64, size int) (_ Miss, missed bool) {
	f := s.newFetch(u, off, size, func(home slot, stored Mask) bool { return !s.blocks.held.any(home, stored) })
	if f != nil {
		f.fills = true
	}
	return Miss{f}, f != nil
}

// newFetch returns nil unless a range's stored blocks are in one slot, and wanted says so of them.
func (s *Store) newFetch(u cluster.UnitID, off int64, size int, wanted func(slot, Mask) bool) *fetch {
	joined := s.index.joined.Load()
	c, missing, err := s.beginRead(u, off, size)
	if err != nil {
		return nil
	}
	first, count := BlockIn(off), size/blockSize
	stored := c.blocks.And(Span(first, count))
	home, _, together := c.homeOf(stored)
	if stored.Empty() || !missing.Empty() || !together || !wanted(home.slot, stored) {
		s.readers.Done()
		return nil
	}
	f := spareFetch()
	*f = fetch{s: s, class: &s.small, chunkKey: chunkKey{u, off / chunkSize}, chunk: c, joined: joined,
		slot: home.slot, key: keyOf(u, off/chunkSize, home), first: first, count: count, stored: stored, onRead: f.onRead}
	if size > procs.Small {
		f.class = &s.large
	}
	return f
}

// Miss is a read of blocks that are only on the disk.
type Miss struct{ f *fetch }

// Fetch never blocks, and calls done on another goroutine. If ok, done takes over data. If not, call Read.
func (m Miss) Fetch(done func(data buf.Buf, ok bool)) {
	m.f.done = done
	if s := m.f.s; m.f.class == &s.large {
		s.fetchLarge(m.f)
	} else {
		s.small.add(m.f)
	}
}

// missed reports whether some stored blocks are only on the disk, and should stay out of the cache.
func (b *blockFiles) missed(s slot, stored Mask) bool {
	return b.onlyOnDisk(s, stored) && !b.misses.again(s.block(stored.next(0)))
}

func (b *blockFiles) onlyOnDisk(s slot, stored Mask) bool {
	from, to := stored.bounds()
	return !b.held.any(s, stored) && !b.uncached[s%stripes].Cached(s.offset(from), (to-from)*blockSize)
}

func (c *fetchClass) add(f *fetch) {
	c.mu.Lock()
	f.due = c.fair.next(f.unit, f.size())
	c.waiting = inRank(c.waiting, f)
	c.mu.Unlock()
	c.dispatch()
}

// dispatch starts what there is space for.
func (c *fetchClass) dispatch() {
	for f := c.take(); f != nil; f = c.take() {
		f.start()
	}
}

func (c *fetchClass) take() *fetch {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.waiting) == 0 || len(c.running) == c.most || c.bytes >= largeBytes {
		return nil
	}
	f := c.waiting[0]
	c.waiting[0], c.running, c.bytes, c.fair.now = nil, append(c.running, f), c.bytes+f.size(), max(c.fair.now, f.due)
	if !f.fills {
		c.direct++
	}
	if len(c.waiting) > 1 {
		c.waiting = c.waiting[1:]
	} else {
		c.waiting = c.waiting[:0]
		clear(c.fair.last)
	}
	return f
}

// serves reports whether the disk has a read that was asked of a unit.
func (c *fetchClass) serves(u cluster.UnitID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.running, func(f *fetch) bool { return f.unit == u && f.unchecked == nil })
}

func (c *fetchClass) remove(f *fetch) {
	c.mu.Lock()
	i := slices.Index(c.running, f)
	c.running, c.bytes = slices.Delete(c.running, i, i+1), c.bytes-f.size()
	if !f.fills {
		c.direct--
		c.wakeFills((*fetch).look)
	}
	c.mu.Unlock()
	c.dispatch()
}

// start reads the data, with any holes between its runs, and beside it the checksums if they are not in RAM.
func (f *fetch) start() {
	b := &f.s.blocks
	f.data, f.sums = buf.Get(f.size()), slices.Grow(f.few[:0], f.count*sumSize)[:f.count*sumSize]
	f.left.Store(1)
	if !b.sums.inRAM(f.slot, f.first, f.sums) {
		f.left.Store(2)
		b.sums.fetch(f.slot, f.first, f.sums, f.arrived)
	}
	if f.fills {
		f.awaitCache()
		return
	}
	p, off := f.extent()
	b.uncached[f.slot%stripes].StartRead(p, off, f.onRead)
}

// read takes the length of a read past the cache.
func (f *fetch) read(n int) {
	p, _ := f.extent()
	f.arrived(n == len(p))
}

// extent returns the memory that the disk fills, and where that is in the file.
func (f *fetch) extent() (p []byte, off int64) {
	from, to := f.stored.bounds()
	return f.blocks(from, to-from), f.slot.offset(from)
}

func (f *fetch) blocks(first, n int) []byte {
	return f.data.B[(first-f.first)*blockSize:][:n*blockSize]
}

func (f *fetch) arrived(ok bool) {
	if !ok {
		f.failed.Store(true)
	}
	if f.left.Add(-1) > 0 {
		return
	}
	f.class.remove(f)
	switch {
	case f.unchecked != nil:
		f.unchecked()
		f.s.readers.Done()
	case f.size() <= procs.Small:
		f.finish()
		*f = fetch{onRead: f.onRead}
		spareFetches.Put(f)
	default:
		f.finishInTurn()
	}
}

// finishInTurn lets small requests go first.
func (f *fetch) finishInTurn() {
	f.s.hands.Go(func() {
		f.s.procs.GiveWay(f.size())
		f.finish()
	})
}

func (f *fetch) finish() {
	defer f.s.readers.Done()
	if f.failed.Load() || !f.sound() || f.s.index.overtaken(f.chunkKey, &f.chunk, f.joined) {
		f.data.Release()
		f.done(buf.Buf{}, false)
		return
	}
	for block, n := range Span(f.first, f.count).Without(f.stored).Runs() {
		clear(f.blocks(block, n))
	}
	f.done(f.data, true)
}

func (f *fetch) sound() bool {
	for i := f.stored.next(0); i < ChunkBlocks; i = f.stored.next(i + 1) {
		if f.key.sum(i, f.blocks(i, 1)) != le.Uint32(f.sums[(i-f.first)*sumSize:]) {
			return false
		}
	}
	return true
}

// missCounts decides what enters the page cache. Most video is read once, so a range enters only at its
// second miss. If it misses after that, the cache could not keep it, and it is offered only now and then.
type missCounts struct {
	mu sync.Mutex
	// table has a count in each entry's low bits, and part of the range's hash above them. It is made at the first miss.
	table []uint32
}

const (
	missTableSize = 1 << 19
	offerEvery    = 16
)

// again counts a miss of the range that begins at a block, and reports whether the cache should take it.
func (m *missCounts) again(first blockID) bool { return m.miss(first, true) }

// offersNext reports what again would.
func (m *missCounts) offersNext(first blockID) bool { return m.miss(first, false) }

func (m *missCounts) miss(first blockID, counts bool) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.table == nil {
		m.table = make([]uint32, missTableSize)
	}
	hash := mix(uint64(first) + 1)
	entry, tag, count := &m.table[hash%missTableSize], uint32(hash>>32)&^(offerEvery-1), uint32(1)
	if *entry&^(offerEvery-1) == tag {
		count = (*entry + 1) % offerEvery
	}
	if counts {
		*entry = tag | count
	}
	return count == 2
}
