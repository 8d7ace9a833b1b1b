// Package crc computes the CRC-32C of blocks, in vector instructions where the processor has them.
// Its values are exactly the standard library's. See journal/design/vector-cipher.md.
package crc

import (
	"errors"
	"hash/crc32"
	"math/rand/v2"

	"causeway/internal/base/vector"
)

// BlockSize is the length of a block.
const BlockSize = 4096

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Block is crc32.Update with the Castagnoli table, of the first block of data. It expects memory that no cache has yet,
// and may prefetch the next block if data has the capacity for one.
func Block(seed uint32, data []byte) uint32 { return sum(vector.Best(), seed, data) }

func standard(seed uint32, block *[BlockSize]byte) uint32 {
	warm(block)
	return crc32.Update(seed, castagnoli, block[:])
}

// warm brings a block into the processor's cache. The standard CRC reads three places of it at once, which
// the processor does not foresee, so on memory that a disk has just filled it would wait for each line.
//
//go:noinline
func warm(block *[BlockSize]byte) (touched byte) {
	const line = 64
	for i := 0; i < len(block); i += line {
		touched |= block[i]
	}
	return touched
}

// Check compares Block with the standard library, on this processor.
// A fault would make every stored block look bad, and store checksums that no other machine accepts.
func Check() error { return check(Block) }

func check(sum func(uint32, []byte) uint32) error {
	source := rand.NewChaCha8([32]byte{})
	var block [BlockSize]byte
	for range 4 {
		_, _ = source.Read(block[:]) // it never fails
		seed := uint32(source.Uint64())
		if sum(seed, block[:]) != standard(seed, &block) {
			return errors.New("CRC-32C gives a wrong value")
		}
	}
	return nil
}
