package store

import (
	"slices"
	"sync"

	"causeway/internal/cluster"
	"causeway/internal/disk"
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

// sum is a block's checksum.
func (k sumKey) sum(block int, data []byte) uint32 {
	return k.seed(block, checksum(0, data[:blockSize]))
}

// seed turns a block's plain checksum into the one that starts from its own
// seed, without the data. The result is never zero, which marks a block that is known to be bad.
func (k sumKey) seed(block int, plain uint32) uint32 {
	s, t := mix(uint64(k)+uint64(block)), &seedEffects
	return max(1, plain^t[0][uint8(s)]^t[1][uint8(s>>8)]^t[2][uint8(s>>16)]^t[3][uint8(s>>24)])
}

// seedEffects says how each byte of a seed changes a block's checksum. A CRC is
// linear, so that does not depend on the data or on the other bytes.
var seedEffects = func() (t [4][256]uint32) {
	var zeros [blockSize]byte
	for i := range t {
		for b := 1; b < 256; b++ {
			if low := b & -b; low != b {
				t[i][b] = t[i][low] ^ t[i][b-low]
			} else {
				t[i][b] = checksum(uint32(b)<<(8*i), zeros[:]) ^ checksum(0, zeros[:])
			}
		}
	}
	return t
}()

// appendSums adds the checksums of the n blocks of a record from first on.
func (r *record) appendSums(b []byte, p place, first, n int) []byte {
	key, before := keyOf(r.Unit, r.chunk(), p), r.Blocks.and(span(0, first)).Count()
	for i, plain := range r.plain[before:][:n] {
		b = le.AppendUint32(b, key.seed(first+i, plain))
	}
	return b
}

// sumData fills in plain. Submit does it, while the data is still in the processor's cache.
func (r *record) sumData() {
	for _, run := range r.data() {
		for block := range slices.Chunk(run, blockSize) {
			r.plain = append(r.plain, checksum(0, block))
		}
	}
}

// sumFile holds every slot's checksums, behind a direct-mapped write-through cache.
type sumFile struct {
	disk.File
	shards [cacheShards]struct {
		sync.Mutex
		lines map[slot]*cacheLine // by slot modulo cacheLines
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
	if line := shard.lines[s%cacheLines]; line != nil && line.slot == s {
		copy(line.sums[first*sumSize:], sums)
	}
}

// read fills sums from a block on, and reports whether it could.
func (f *sumFile) read(s slot, first int, sums []byte, wait bool) bool {
	shard := &f.shards[s%cacheShards]
	shard.Lock()
	if line := shard.lines[s%cacheLines]; line != nil && line.slot == s {
		copy(sums, line.sums[first*sumSize:])
		shard.Unlock()
		return true
	}
	writes := shard.writes
	shard.Unlock()

	line := &cacheLine{s, new([sumsSize]byte)}
	if !readAt(f, line.sums[:], s.sumOffset(0), wait) {
		return false
	}
	copy(sums, line.sums[first*sumSize:])

	shard.Lock()
	defer shard.Unlock()
	if shard.writes == writes {
		if shard.lines == nil {
			shard.lines = map[slot]*cacheLine{}
		}
		shard.lines[s%cacheLines] = line
	}
	return true
}

func readAt(f disk.File, p []byte, off int64, wait bool) bool {
	if !wait {
		return f.TryReadAt(p, off)
	}
	n, _ := f.ReadAt(p, off)
	return n == len(p)
}
