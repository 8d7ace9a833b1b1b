package store

import (
	"iter"
	"math/bits"
)

// Mask has one bit for each block of a chunk.
type Mask [ChunkBlocks / 64]uint64

// Has reports whether block i is in the mask.
func (m Mask) Has(i int) bool { return m[i/64]>>(i%64)&1 != 0 }

// Set adds block i.
func (m *Mask) Set(i int) { m[i/64] |= 1 << (i % 64) }

// Count returns how many blocks are in the mask.
func (m Mask) Count() (n int) {
	for _, word := range m {
		n += bits.OnesCount64(word)
	}
	return n
}

// Empty reports whether the mask has no blocks.
func (m Mask) Empty() bool { return m == Mask{} }

var fullMask = Span(0, ChunkBlocks)

// Span returns the n blocks from first on.
func Span(first, n int) (m Mask) {
	for w := range m {
		from, to := max(first-w*64, 0), min(first+n-w*64, 64)
		if from < to {
			m[w] = ^uint64(0) >> (64 - (to - from)) << from
		}
	}
	return m
}

// Or returns the blocks that are in either mask.
func (m Mask) Or(o Mask) Mask { return Mask{m[0] | o[0], m[1] | o[1], m[2] | o[2], m[3] | o[3]} }

// And returns the blocks that are in both masks.
func (m Mask) And(o Mask) Mask { return Mask{m[0] & o[0], m[1] & o[1], m[2] & o[2], m[3] & o[3]} }

func (m Mask) not() Mask { return Mask{^m[0], ^m[1], ^m[2], ^m[3]} }

// Without returns the blocks of m that are not in o.
func (m Mask) Without(o Mask) Mask { return m.And(o.not()) }

// next returns the first block at or after i, or ChunkBlocks.
func (m Mask) next(i int) int {
	for ; i < ChunkBlocks; i = (i/64 + 1) * 64 {
		if rest := m[i/64] >> (i % 64); rest != 0 {
			return i + bits.TrailingZeros64(rest)
		}
	}
	return ChunkBlocks
}

// Runs yields the first block and the length of each run of adjacent blocks.
func (m Mask) Runs() iter.Seq2[int, int] {
	return func(yield func(first, n int) bool) {
		for first := m.next(0); first < ChunkBlocks; {
			end := m.not().next(first)
			if !yield(first, end-first) {
				return
			}
			first = m.next(end)
		}
	}
}

// Bounds returns the first block, and the one after the last. Both are zero for an empty mask.
func (m Mask) Bounds() (first, end int) {
	for at, n := range m.Runs() {
		if end == 0 {
			first = at
		}
		end = at + n
	}
	return first, end
}

// bounds returns the least range that has all the blocks. For none, from is not below to.
func (m Mask) bounds() (from, to int) {
	for block, n := range m.Runs() {
		to = block + n
	}
	return m.next(0), to
}
