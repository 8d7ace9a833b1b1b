package store

import (
	"cmp"

	"causeway/internal/base/crc"
	"causeway/internal/cluster"
)

const (
	sumsName = "sums"
	sumSize  = 4
	// sumsSize is the bytes of one slot's checksums.
	sumsSize = ChunkBlocks * sumSize
)

// sumKey ties a block's checksum to its unit, chunk and place, so that a sound
// block and checksum from anywhere else still fail. It leaves out the layer, so that
// a Relink rewrites nothing. The salt tells one layer's chunk from another's.
type sumKey uint64

func keyOf(id cluster.UnitID, number int64, p place) sumKey {
	return sumKey(mix(mix(uint64(id)) ^ uint64(number%layerChunks)<<16 ^ uint64(p.salt)))
}

// sum is never zero, which stands for a checksum that is not known.
func (k sumKey) sum(block int, data []byte) uint32 {
	return max(1, crc.Block(k.seed(block), data))
}

// lost takes the place of the checksum of a block that no copy has. Rot does not make it, as it
// makes zeros. Some data has it for a checksum, so it counts only if the block fails its check.
func (k sumKey) lost(block int) uint32 { return max(1, (^k).seed(block)) }

func (k sumKey) seed(block int) uint32 { return uint32(mix(uint64(k) + uint64(block))) }

// Sums has a plain CRC-32C for blocks of one chunk, which is the same on every copy. Zero means unknown.
type Sums [ChunkBlocks]uint32

// Match reports whether data is what a block is known to have held.
func (s *Sums) Match(block int, data []byte) bool {
	return s != nil && s[block] != 0 && s[block] == checksum(0, data[:blockSize])
}

// Or returns the checksums that either knows. It may change s.
func (s *Sums) Or(other *Sums) *Sums {
	if s == nil || other == nil {
		return cmp.Or(s, other)
	}
	for i := range s {
		s[i] = cmp.Or(s[i], other[i])
	}
	return s
}

var zeroBlock [blockSize]byte

// plain takes the key out of a block's checksum, or puts it back. A CRC is linear, so a seed changes
// it by the same bits whatever the data, and a block of zeros shows which.
func (k sumKey) plain(block int, sum uint32) uint32 {
	return sum ^ checksum(k.seed(block), zeroBlock[:]) ^ checksum(0, zeroBlock[:])
}

// appendSums adds the checksums of data, whose first block is given.
func (k sumKey) appendSums(b []byte, first int, data []byte) []byte {
	for i := range len(data) / blockSize {
		b = le.AppendUint32(b, k.sum(first+i, data[i*blockSize:]))
	}
	return b
}

// appendBadSums adds what stands for the checksums of n of a record's Bad blocks.
func (k sumKey) appendBadSums(b []byte, first, n int, r *record) []byte {
	for i := first; i < first+n; i++ {
		var sum uint32
		switch {
		case r.loses():
			sum = k.lost(i)
		case r.BadSums != nil && r.BadSums[i] != 0:
			sum = k.plain(i, r.BadSums[i])
		}
		b = le.AppendUint32(b, sum)
	}
	return b
}
