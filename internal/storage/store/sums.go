package store

import (
	"sync"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/storage/disk"
)

const (
	sumsName = "sums"
	sumSize  = 4
	// sumsSize is the bytes of one slot's checksums.
	sumsSize = ChunkBlocks * sumSize
	// cacheLines bounds the cache at 64 MiB, which covers 64 GiB of data.
	cacheLines  = 1 << 16
	cacheShards = 64
)

// sumKey ties a block's checksum to its unit, chunk and place, so that a sound
// block and checksum from anywhere else still fail.
type sumKey uint64

func keyOf(id cluster.UnitID, number int64, p place) sumKey {
	return sumKey(mix(mix(uint64(id)) ^ uint64(number)<<16 ^ uint64(p.salt)))
}

// sum is never zero, which marks a block that is known to be bad.
func (k sumKey) sum(block int, data []byte) uint32 {
	return max(1, checksum(k.seed(block), data[:blockSize]))
}

func (k sumKey) seed(block int) uint32 { return uint32(mix(uint64(k) + uint64(block))) }

// Sums has a plain CRC-32C for blocks of one chunk, which is the same on every copy. Zero means unknown.
type Sums [ChunkBlocks]uint32

// Match reports whether data is what a block is known to have held.
func (s *Sums) Match(block int, data []byte) bool {
	return s != nil && s[block] != 0 && s[block] == checksum(0, data[:blockSize])
}

var zeroBlock [blockSize]byte

// plain takes the key out of a block's checksum. A CRC is linear, so a seed changes
// it by the same bits whatever the data, and a block of zeros shows which.
func (k sumKey) plain(block int, sum uint32) uint32 {
	return sum ^ checksum(k.seed(block), zeroBlock[:]) ^ checksum(0, zeroBlock[:])
}

// appendSums adds the checksums of data, whose first block is given.
func (k sumKey) appendSums(b []byte, first int, data []byte) []byte {
	for i := range len(data) / blockSize {
		warm(Block(data, i))
		b = le.AppendUint32(b, k.sum(first+i, data[i*blockSize:]))
	}
	return b
}

// sumFile holds every slot's checksums, behind a direct-mapped write-through cache.
type sumFile struct {
	disk.File
	uncached disk.Uncached
	shards   [cacheShards]struct {
		sync.Mutex
		lines map[slot]cacheLine // by slot modulo cacheLines
		// writes lets a reader see that what it read may be older than the file.
		writes uint64
	}
}

type cacheLine struct {
	slot slot
	sums *[sumsSize]byte
}

func (s slot) sumOffset(block int) int64 { return int64(s)*sumsSize + int64(block)*sumSize }

func (f *sumFile) write(s slot, first int, sums []byte) error {
	if _, err := f.WriteAt(sums, s.sumOffset(first)); err != nil {
		return err
	}
	f.wrote(s, first, sums)
	return nil
}

// wrote brings the cache up to date with a write to the file.
func (f *sumFile) wrote(s slot, first int, sums []byte) {
	shard := &f.shards[s%cacheShards]
	shard.Lock()
	defer shard.Unlock()
	shard.writes++
	if line := shard.lines[s%cacheLines]; line.sums != nil && line.slot == s {
		copy(line.sums[first*sumSize:], sums)
	}
}

// forget drops a slot's line from the cache.
func (f *sumFile) forget(s slot) {
	shard := &f.shards[s%cacheShards]
	shard.Lock()
	defer shard.Unlock()
	delete(shard.lines, s%cacheLines)
}

// lookup fills sums, from a block on, if the cache has their line.
func (f *sumFile) lookup(s slot, first int, sums []byte) bool {
	shard := &f.shards[s%cacheShards]
	shard.Lock()
	defer shard.Unlock()
	line := shard.lines[s%cacheLines]
	found := line.sums != nil && line.slot == s
	if found {
		copy(sums, line.sums[first*sumSize:])
	}
	return found
}

func (f *sumFile) writeCount(s slot) uint64 {
	shard := &f.shards[s%cacheShards]
	shard.Lock()
	defer shard.Unlock()
	return shard.writes
}

// keep caches a line that was read after a writeCount, unless the file may have changed since.
func (f *sumFile) keep(line cacheLine, writes uint64) {
	shard := &f.shards[line.slot%cacheShards]
	shard.Lock()
	defer shard.Unlock()
	if shard.writes == writes {
		if shard.lines == nil {
			shard.lines = map[slot]cacheLine{}
		}
		shard.lines[line.slot%cacheLines] = line
	}
}

// read fills sums from a block on, and reports whether it could.
func (f *sumFile) read(s slot, first int, sums []byte, wait bool) bool {
	if f.lookup(s, first, sums) {
		return true
	}
	line, writes := cacheLine{s, new([sumsSize]byte)}, f.writeCount(s)
	if !readAt(f, line.sums[:], s.sumOffset(0), wait) {
		return false
	}
	copy(sums, line.sums[first*sumSize:])
	f.keep(line, writes)
	return true
}

// inRAM is a read that neither waits for the disk nor starts it.
func (f *sumFile) inRAM(s slot, first int, sums []byte) bool {
	return f.lookup(s, first, sums) || f.uncached.Cached(s.sumOffset(0), sumsSize) && f.read(s, first, sums, false)
}

// fetch is a read past the page cache.
func (f *sumFile) fetch(s slot, first int, sums []byte, done func(ok bool)) {
	writes := f.writeCount(s)
	page, within := buf.Get(disk.Alignment), int(s.sumOffset(0)%disk.Alignment)
	f.uncached.StartRead(page.B, s.sumOffset(0)-int64(within), func(n int) {
		defer page.Release()
		ok := n >= within+sumsSize // the file may end within the page
		if ok {
			line := cacheLine{s, new([sumsSize]byte(page.B[within:]))}
			copy(sums, line.sums[first*sumSize:])
			f.keep(line, writes)
		}
		done(ok)
	})
}

func readAt(f disk.File, p []byte, off int64, wait bool) bool {
	if !wait {
		return f.TryReadAt(p, off)
	}
	n, _ := f.ReadAt(p, off)
	return n == len(p)
}

// warm brings a block into the processor's cache. The CRC reads three places of it at once, which
// the processor does not foresee, so on memory that a disk has just filled it would wait for each line.
//
//go:noinline
func warm(block []byte) (touched byte) {
	const line = 64
	for i := 0; i < len(block); i += line {
		touched |= block[i]
	}
	return touched
}
