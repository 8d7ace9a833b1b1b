//go:build !purego

package crc

import (
	"hash/crc32"

	"causeway/internal/base/vector"
)

func sum(width vector.Width, seed uint32, data []byte) uint32 {
	block := (*[BlockSize]byte)(data)
	next := block
	if cap(data) >= 2*BlockSize { // memory beyond that is another core's, or is not mapped
		next = (*[BlockSize]byte)(data[BlockSize : 2*BlockSize])
	}
	switch width {
	case vector.Bits512:
		return ^fold512(^seed, block, next, &factors512)
	case vector.Bits256:
		return ^fold256(^seed, block, next, &factors256)
	}
	return standard(seed, block)
}

// factors move the two halves of 16 bytes on by four vectors, and then by one.
type factors [4]uint64

var factors256, factors512 = factorsFor(vector.Bits256), factorsFor(vector.Bits512)

// The first half is worth x^64 more than the second. A carry-less product of reflected numbers,
// of 64 and of 32 bits, gains x^33 when it is read as one of 128.
func factorsFor(width vector.Width) factors {
	bits := 8 * int(width)
	return factors{power(4*bits + 64 - 33), power(4*bits - 33), power(bits + 64 - 33), power(bits - 33)}
}

// power returns x^n modulo the polynomial, reflected.
func power(n int) uint64 {
	p := uint32(1) << 31
	for range n {
		p = p>>1 ^ -(p&1)&crc32.Castagnoli
	}
	return uint64(p)
}

// These take the CRC's register through a block, with no inversion at either end, and prefetch next.
// They are in fold_amd64.h.

//go:noescape
func fold256(state uint32, block, next *[BlockSize]byte, by *factors) uint32

//go:noescape
func fold512(state uint32, block, next *[BlockSize]byte, by *factors) uint32
