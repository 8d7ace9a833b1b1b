package resync

import (
	"causeway/internal/cluster"
	"causeway/internal/storage/store"
)

const (
	// leastRead is what a read is charged however small it is, in blocks.
	leastRead = 16
	// smallGap is the most blocks that are read through, rather than start another read.
	smallGap = 4
	// mostReads bounds a chunk's reads, which come one after another while writes to it are held back.
	mostReads = 32
)

// toRead returns the blocks to read, a run at a time, in order to have the needed ones.
func toRead(needed store.Mask) store.Mask {
	for gap := smallGap; ; gap *= 2 {
		blocks, reads, end := needed, 0, 0
		for first, n := range needed.Runs() {
			if reads > 0 && first-end <= gap {
				blocks = blocks.Or(store.Span(end, first-end))
			} else {
				reads++
			}
			end = first + n
		}
		if reads <= mostReads {
			return blocks
		}
	}
}

// CostOf returns the bytes that the budget is charged for reading some of a chunk's blocks.
func CostOf(needed store.Mask) (bytes int) {
	for _, n := range toRead(needed).Runs() {
		bytes += max(n, leastRead) * cluster.BlockSize
	}
	return min(bytes, cluster.ChunkSize)
}
