package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"causeway/internal/base/buf"
	"causeway/internal/base/procs"
	"causeway/internal/cluster"
)

// A read that misses the cache goes past it, straight into the buffer that will be sent, and no thread
// waits for it. A small one that is to enter the cache goes through it, and takes a thread.
// Only plain successes end here: after an error or a bad checksum the caller uses Read,
// which finds out what is wrong. A fetch sees what Read would, since Linux refuses it or first writes
// the range back if the cache has newer pages, and blocks that are held in RAM are not fetched.

const (
	// After so many hits in a row, a small read does not ask the cache first, which costs a twentieth of it.
	// The one miss that ends such a run enters the cache.
	trustedHits = 64
	fewSums     = 4
)

// fetch has no buffer while it waits.
type fetch struct {
	ticket
	s      *Store
	class  *fetchClass
	number int64
	done   func(data buf.Buf, ok bool)
	// unchecked, in one that is early, takes the place of the check and of done.
	unchecked func()
	looks     int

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
		f.admit, f.onRead = f.start, f.read
	}
	return f
}

func (f *fetch) size() int          { return f.count * blockSize }
func (f *fetch) chunkKey() chunkKey { return chunkKey{f.unit, f.number} }

func (s *Store) classOf(size int) *fetchClass {
	if size > procs.Small {
		return &s.large
	}
	return &s.small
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
	*f = fetch{ticket: ticket{unit: u, weight: size, admit: f.admit}, onRead: f.onRead,
		s: s, class: s.classOf(size), number: off / chunkSize, chunk: c, joined: joined,
		slot: home.slot, key: keyOf(u, off/chunkSize, home), first: first, count: count, stored: stored}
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
		s.small.add(&m.f.ticket)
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

// start reads the data, with any holes between its runs, and beside it the checksums if they are not in RAM.
func (f *fetch) start() {
	b := &f.s.blocks
	f.data, f.sums = buf.Get(f.size()), slices.Grow(f.few[:0], f.count*sumSize)[:f.count*sumSize]
	f.left.Store(1)
	if !b.sums.inRAM(f.slot, f.first, f.sums) {
		f.left.Store(2)
		b.sums.fetch(f.class.sums, f.slot, f.first, f.sums, f.arrived)
	}
	if f.fills {
		f.awaitCache()
		return
	}
	p, off := f.extent()
	f.class.data[f.slot%stripes].StartRead(p, off, f.onRead)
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
	f.class.remove(&f.ticket)
	switch {
	case f.early:
		f.unchecked()
		f.s.readers.Done()
	case f.size() <= procs.Small:
		f.finish()
		*f = fetch{ticket: ticket{admit: f.admit}, onRead: f.onRead}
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
	if f.failed.Load() || !f.sound() || f.s.index.overtaken(f.chunkKey(), &f.chunk, f.joined) {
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
