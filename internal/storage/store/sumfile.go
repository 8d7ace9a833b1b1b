package store

import (
	"slices"
	"sync"

	"causeway/internal/base/buf"
	"causeway/internal/storage/disk"
)

// When Linux fails to write a page back, it takes the page for clean, and says so only at the next sync.
// Once such pages have left the cache, a block and its checksum are both as they were, and fit each other.
// So a checksum that has changed is pinned in RAM until a checkpoint has synced it and its block, and
// overrules the file. An old block then fails its check, whatever became of the writes.

const (
	// cacheLines bounds the cache at 64 MiB, which covers 64 GiB of data.
	cacheLines  = 1 << 16
	cacheShards = 64
)

// sumFile holds every slot's checksums, behind a direct-mapped cache.
type sumFile struct {
	disk.File
	uncached disk.Uncached
	shards   [cacheShards]sumShard
	unread   unreadPages
}

type sumShard struct {
	sync.Mutex
	lines map[slot]cacheLine // by slot modulo cacheLines; they include what is pinned
	// older waits for the checkpoint that is running, and recent for the next.
	recent, older map[slot]pinned
	// releases lets a reader see that what it read of the file may lack checksums that are no longer pinned.
	releases uint64
}

type cacheLine struct {
	slot slot
	sums *[sumsSize]byte
}

// pinned has some of a slot's checksums, end to end.
type pinned struct {
	blocks Mask
	sums   []byte
}

// before returns how many of the bytes belong to blocks before this one.
func (p pinned) before(block int) int { return p.blocks.And(Span(0, block)).Count() * sumSize }

func (p pinned) with(first int, sums []byte) pinned {
	n := len(sums) / sumSize
	return pinned{p.blocks.Or(Span(first, n)), slices.Replace(p.sums, p.before(first), p.before(first+n), sums...)}
}

func (p pinned) copyTo(line *[sumsSize]byte) {
	rest := p.sums
	for first, n := range p.blocks.Runs() {
		rest = rest[copy(line[first*sumSize:][:n*sumSize], rest):]
	}
}

// overrule puts a slot's pinned checksums into its line, and returns their blocks.
func (shard *sumShard) overrule(s slot, line *[sumsSize]byte) Mask {
	older, recent := shard.older[s], shard.recent[s]
	older.copyTo(line)
	recent.copyTo(line)
	return older.blocks.Or(recent.blocks)
}

func (s slot) sumOffset(block int) int64 { return int64(s)*sumsSize + int64(block)*sumSize }

// lock returns a slot's shard, which the caller unlocks.
func (f *sumFile) lock(s slot) *sumShard {
	shard := &f.shards[s%cacheShards]
	shard.Lock()
	return shard
}

func (f *sumFile) write(s slot, first int, sums []byte) error {
	f.pin(s, first, sums)
	return f.save(sums, s.sumOffset(first))
}

// pin makes these the checksums from a block on. They must be saved before the next checkpoint syncs the file.
func (f *sumFile) pin(s slot, first int, sums []byte) {
	shard := f.lock(s)
	defer shard.Unlock()
	if shard.recent == nil {
		shard.recent = map[slot]pinned{}
	}
	shard.recent[s] = shard.recent[s].with(first, sums)
	if line := shard.lines[s%cacheLines]; line.sums != nil && line.slot == s {
		copy(line.sums[first*sumSize:], sums)
	}
}

// age leaves what is pinned now to the checkpoint that is starting. The one before has released its own.
func (f *sumFile) age() {
	for i := range slot(cacheShards) {
		shard := f.lock(i)
		shard.older, shard.recent = shard.recent, nil
		shard.Unlock()
	}
}

// release runs once that checkpoint has synced the block files.
func (f *sumFile) release() {
	for i := range slot(cacheShards) {
		shard := f.lock(i)
		if shard.older != nil {
			shard.older = nil
			shard.releases++
		}
		shard.Unlock()
	}
}

// unsynced reports whether a block's checksum is pinned.
func (f *sumFile) unsynced(s slot, block int) bool {
	shard := f.lock(s)
	defer shard.Unlock()
	return shard.older[s].blocks.Or(shard.recent[s].blocks).Has(block)
}

// forget drops a slot's line from the cache.
func (f *sumFile) forget(s slot) {
	shard := f.lock(s)
	defer shard.Unlock()
	delete(shard.lines, s%cacheLines)
}

// lookup fills sums, from a block on, if the cache has their line.
func (f *sumFile) lookup(s slot, first int, sums []byte) bool {
	shard := f.lock(s)
	defer shard.Unlock()
	line := shard.lines[s%cacheLines]
	found := line.sums != nil && line.slot == s
	if found {
		copy(sums, line.sums[first*sumSize:])
	}
	return found
}

// lineRead is one attempt to read a slot's line from the file.
type lineRead struct {
	f        *sumFile
	line     cacheLine
	releases uint64
}

func (f *sumFile) beginRead(s slot) lineRead {
	shard := f.lock(s)
	defer shard.Unlock()
	return lineRead{f, cacheLine{s, new([sumsSize]byte)}, shard.releases}
}

// end fills sums from a block on, given whether the line could be read, and returns the blocks
// whose checksums are known. Unless ok, the attempt is out of date and says nothing.
func (r lineRead) end(first int, sums []byte, read, keep bool) (known Mask, ok bool) {
	shard := r.f.lock(r.line.slot)
	defer shard.Unlock()
	if shard.releases != r.releases {
		return Mask{}, false
	}
	known = shard.overrule(r.line.slot, r.line.sums)
	copy(sums, r.line.sums[first*sumSize:])
	if !read {
		return known, true
	}
	if keep {
		if shard.lines == nil {
			shard.lines = map[slot]cacheLine{}
		}
		shard.lines[r.line.slot%cacheLines] = r.line
	}
	return fullMask, true
}

// page returns where the page with the line starts.
func (r lineRead) page() int64 { return pageOf(r.line.slot.sumOffset(0)) }

func pageOf(off int64) int64 { return off / disk.Alignment * disk.Alignment }

// takeFrom is given as much of that page as was read, and reports whether it has the line. The file may end within the page.
func (r lineRead) takeFrom(page []byte) bool {
	within := min(int(r.line.slot.sumOffset(0)-r.page()), len(page))
	return copy(r.line.sums[:], page[within:]) == sumsSize
}

// read fills sums from a block on, and returns the blocks whose checksums are known.
func (f *sumFile) read(s slot, first int, sums []byte, from source) Mask {
	for {
		if from != diskOnly && f.lookup(s, first, sums) {
			return fullMask
		}
		r, read := f.beginRead(s), false
		if from == diskOnly {
			page := make([]byte, disk.Alignment)
			n, _ := f.uncached.ReadAt(page, r.page())
			read = r.takeFrom(page[:n])
		} else {
			read = from.readAt(f, f.uncached, r.line.sums[:], s.sumOffset(0))
		}
		if known, ok := r.end(first, sums, read, from != diskOnly); ok {
			return known
		}
	}
}

// inRAM is a read that neither waits for the disk nor starts it. It reports whether it could fill sums.
func (f *sumFile) inRAM(s slot, first int, sums []byte) bool {
	return f.lookup(s, first, sums) || f.uncached.Cached(s.sumOffset(0), sumsSize) && f.read(s, first, sums, cacheOnly) == fullMask
}

// fetch is a read past the page cache.
func (f *sumFile) fetch(through disk.Uncached, s slot, first int, sums []byte, done func(ok bool)) {
	r, page := f.beginRead(s), buf.Get(disk.Alignment)
	through.StartRead(page.B, r.page(), func(n int) {
		defer page.Release()
		known, _ := r.end(first, sums, r.takeFrom(page.B[:n]), true)
		done(known == fullMask)
	})
}
