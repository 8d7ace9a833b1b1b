package store

import (
	"slices"
	"sync"

	"causeway/internal/base/buf"
	"causeway/internal/base/disk"
)

// When Linux fails to write a page back, it takes the page for clean, and says so only at the next sync.
// Once such pages have left the cache, a block and its checksum are both as they were, and fit each other.
// So a checksum that has changed is pinned in RAM until a checkpoint has synced it and its block, and
// overrules the file. An old block then fails its check, whatever became of the writes.

// sumFile holds every slot's checksums, behind a cache.
type sumFile struct {
	disk.File
	uncached disk.Uncached
	shards   [cacheShards]sumShard
	unread   unreadPages
	unwanted [1]byte // what prepareSave reads
}

type sumShard struct {
	sync.Mutex
	lines lineCache // they include what is pinned
	// older waits for the checkpoint that is running, and recent for the next.
	recent, older map[slot]pinned
	// releases lets a reader see that what it read of the file may lack checksums that are no longer pinned.
	releases uint64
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

func (p pinned) copyTo(line *sumLine) {
	rest := p.sums
	for first, n := range p.blocks.Runs() {
		rest = rest[copy(line[first*sumSize:][:n*sumSize], rest):]
	}
}

// overrule puts a slot's pinned checksums into its line, and returns their blocks.
func (shard *sumShard) overrule(s slot, line *sumLine) Mask {
	older, recent := shard.older[s], shard.recent[s]
	older.copyTo(line)
	recent.copyTo(line)
	return older.blocks.Or(recent.blocks)
}

func (s slot) sumOffset(block int) int64 { return int64(s)*sumsSize + int64(block)*sumSize }

// lock returns a slot's shard, which the caller unlocks.
func (f *sumFile) lock(s slot) *sumShard {
	shard := &f.shards[s/blockLines%cacheShards]
	shard.Lock()
	return shard
}

// setCacheSize runs before any other method.
func (f *sumFile) setCacheSize(bytes int64) {
	for i := range f.shards {
		f.shards[i].lines.mostBlocks = int(max(bytes/cacheShards/(blockLines*lineCost), 1))
	}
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
	if line := shard.lines.peek(s); line != nil {
		copy(line[first*sumSize:], sums)
	}
}

// age leaves what is pinned now to the checkpoint that is starting. The one before has released its own.
func (f *sumFile) age() {
	for i := range slot(cacheShards) {
		shard := f.lock(i * blockLines)
		shard.older, shard.recent = shard.recent, nil
		shard.Unlock()
	}
}

// release runs once that checkpoint has synced the block files.
func (f *sumFile) release() {
	for i := range slot(cacheShards) {
		shard := f.lock(i * blockLines)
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
	shard.lines.forget(s)
}

// lookup fills sums, from a block on, if the cache has their line.
func (f *sumFile) lookup(s slot, first int, sums []byte) bool {
	shard := f.lock(s)
	defer shard.Unlock()
	line := shard.lines.use(s)
	if line != nil {
		copy(sums, line[first*sumSize:])
	}
	return line != nil
}

// lineRead is one attempt to read a slot's line from the file.
type lineRead struct {
	f        *sumFile
	slot     slot
	releases uint64
	// page is the part of the file that has the line. end releases it.
	page buf.Buf
}

func (f *sumFile) beginRead(s slot) lineRead {
	page := buf.Get(disk.Alignment)
	shard := f.lock(s)
	defer shard.Unlock()
	return lineRead{f, s, shard.releases, page}
}

// offset returns where the page starts.
func (r lineRead) offset() int64 { return pageOf(r.slot.sumOffset(0)) }

func pageOf(off int64) int64 { return off / disk.Alignment * disk.Alignment }

// line returns the place in the page of one of its slots.
func (r lineRead) line(s slot) *sumLine { return (*sumLine)(r.page.B[s%pageSlots*sumsSize:]) }

// hasLine reports whether so much of the page includes a slot's line. The file may end within the page.
func hasLine(s slot, n int) bool { return n >= int(s%pageSlots+1)*sumsSize }

// end fills sums from a block on, given whether the line could be read, and returns the blocks
// whose checksums are known. Unless ok, the attempt is out of date and says nothing.
// keep, if set, runs under the shard's lock once the line has been read.
func (r lineRead) end(first int, sums []byte, read bool, keep func(*sumShard)) (known Mask, ok bool) {
	defer r.page.Release()
	shard := r.f.lock(r.slot)
	defer shard.Unlock()
	if shard.releases != r.releases {
		return Mask{}, false
	}
	known = shard.overrule(r.slot, r.line(r.slot))
	copy(sums, r.line(r.slot)[first*sumSize:])
	if !read {
		return known, true
	}
	if keep != nil {
		keep(shard)
	}
	return fullMask, true
}

func (r lineRead) keepLine(shard *sumShard) { shard.lines.add(r.slot, r.line(r.slot)) }

// keepPage is given how much of the page was read. The other slots' lines take only space that is free.
// So a cache that can hold all of a store fills in a quarter of the reads.
func (r lineRead) keepPage(shard *sumShard, n int) {
	r.keepLine(shard)
	for i := range slot(pageSlots) {
		if s := r.slot - r.slot%pageSlots + i; hasLine(s, n) && !shard.lines.full() && shard.lines.peek(s) == nil {
			shard.overrule(s, r.line(s))
			shard.lines.add(s, r.line(s))
		}
	}
}

// read fills sums from a block on, and returns the blocks whose checksums are known.
func (f *sumFile) read(s slot, first int, sums []byte, from source) Mask {
	for {
		if from != diskOnly && f.lookup(s, first, sums) {
			return fullMask
		}
		r := f.beginRead(s)
		var read bool
		var keep func(*sumShard)
		if from == diskOnly {
			n, _ := f.uncached.ReadAt(r.page.B, r.offset())
			read = hasLine(s, n)
		} else {
			read, keep = from.readAt(f, f.uncached, r.line(s)[:], s.sumOffset(0)), r.keepLine
		}
		if known, ok := r.end(first, sums, read, keep); ok {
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
	r := f.beginRead(s)
	through.StartRead(r.page.B, r.offset(), func(n int) {
		known, _ := r.end(first, sums, hasLine(s, n), func(shard *sumShard) { r.keepPage(shard, n) })
		done(known == fullMask)
	})
}
