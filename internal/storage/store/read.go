package store

import (
	"bytes"
	"math/bits"

	"causeway/internal/base/disk"
)

// source says where a read may look.
type source int

const (
	// cacheOnly never waits for the disk.
	cacheOnly source = iota
	throughCache
	// diskOnly believes no cache of what the disk should hold by now.
	diskOnly
)

// readAt reports whether it could read all of p from a file.
func (from source) readAt(f disk.File, uncached disk.Uncached, p []byte, off int64) bool {
	var n int
	switch from {
	case cacheOnly:
		return f.TryReadAt(p, off)
	case throughCache:
		n, _ = f.ReadAt(p, off)
	case diskOnly:
		n, _ = uncached.ReadAt(p, off)
	}
	return n == len(p)
}

// blockRead is one read of a chunk's blocks, from first on, into p.
type blockRead struct {
	*blockFiles
	from  source
	slot  slot
	key   sumKey
	first int
	p     []byte
	bad   CorruptError
	// wantsSync means that a block has failed its check before it was ever synced.
	wantsSync bool
	// unset has the blocks that were made bad. What their slot holds is not their content.
	unset Mask
}

func (r *blockRead) part(block, n int) []byte { return r.p[(block-r.first)*blockSize:][:n*blockSize] }

// run fills the asked blocks of p from one slot, with zeros for holes and for the blocks that it adds to bad.
func (r *blockRead) run(asked, stored, missing Mask) {
	// A block that is not held now is in the files, since no op on it is unfinished.
	held := r.held.read(r.slot, stored.Without(missing), r.first, r.p)
	if inFiles := stored.Without(held); !inFiles.Empty() {
		var sums [sumsSize]byte
		known := r.sums.read(r.slot, r.first, sums[r.first*sumSize:][:len(r.p)/blockSize*sumSize], r.from)
		r.bad.Failed = r.bad.Failed.Or(inFiles.Without(known).Without(missing))
		r.bad.Blocks = r.bad.Blocks.Or(r.bad.Failed).Or(missing)
		for i := missing.And(known).next(0); i < ChunkBlocks; i = missing.And(known).next(i + 1) {
			r.refuse(i, le.Uint32(sums[i*sumSize:]))
		}
		r.findUnchecked(inFiles.Without(known).Without(missing))
		for block, n := range asked.Without(held).Runs() {
			r.readFile(inFiles.Without(r.bad.Blocks).And(Span(block, n)), &sums)
		}
	}
	for block, n := range asked.Without(stored).Or(r.bad.Blocks).Runs() {
		clear(r.part(block, n))
	}
}

func (r *blockRead) readData(block, n int) bool {
	return r.from.readAt(r.data[r.slot%stripes], r.uncached[r.slot%stripes], r.part(block, n), r.slot.offset(block))
}

// findUnchecked notes the content of blocks whose checksums cannot be read.
func (r *blockRead) findUnchecked(blocks Mask) {
	for first, n := range blocks.Runs() {
		if r.from == cacheOnly || !r.readData(first, n) {
			return
		}
		for i := first; i < first+n; i++ {
			if !r.sums.unsynced(r.slot, i) { // or its write-back may have failed
				r.noteFound(i)
			}
		}
	}
}

// readFile reads and checks some blocks. One read takes in what lies between them too, and if it fails, it is repeated block by block.
func (r *blockRead) readFile(blocks Mask, sums *[sumsSize]byte) {
	from, to := blocks.bounds()
	whole := from >= to || r.readData(from, to-from)
	if !whole && r.from == cacheOnly {
		r.bad.Blocks = r.bad.Blocks.Or(blocks)
		return
	}
	for i := from; i < to; i = blocks.next(i + 1) {
		sum := le.Uint32(sums[i*sumSize:])
		failed := sum != 0 && !whole && !r.readData(i, 1)
		switch {
		case sum == 0:
			r.bad.Blocks.Set(i)
			if whole {
				r.noteFound(i)
			}
		case !failed && r.key.sum(i, r.part(i, 1)) == sum:
		case sum == r.key.lost(i):
			r.bad.Blocks.Set(i)
			r.bad.Lost.Set(i)
		case failed:
			r.bad.Failed.Set(i)
			r.refuse(i, sum)
		case r.sums.unsynced(r.slot, i):
			// Its write-back may have failed, and then the journal still has it. Only a sync can tell.
			r.bad.Failed.Set(i)
			r.refuse(i, sum)
			r.wantsSync = true
		default:
			r.refuse(i, unlessFilled(sum))
			r.noteFound(i)
			if r.from != diskOnly { // the cached checksum may be the one that was misread
				r.sums.forget(r.slot)
			}
		}
	}
}

// unlessFilled counts a checksum that has failed as unknown if it is one byte repeated, as in a sector that was erased.
// Two copies could otherwise seem to agree on it.
func unlessFilled(sum uint32) uint32 {
	if sum == bits.RotateLeft32(sum, 8) {
		return 0
	}
	return sum
}

// noteFound takes a block that has been read, and has failed its check.
func (r *blockRead) noteFound(block int) {
	data := r.part(block, 1)
	if r.unset.Has(block) || bytes.Equal(data, zeroBlock[:]) {
		return
	}
	if r.bad.Found == nil {
		r.bad.Found = &Sums{}
	}
	r.bad.Found[block] = checksum(0, data)
}

// refuse lists a block as bad, with its checksum if that is known.
func (r *blockRead) refuse(block int, sum uint32) {
	r.bad.Blocks.Set(block)
	if sum == 0 {
		return
	}
	if r.bad.Sums == nil {
		r.bad.Sums = &Sums{}
	}
	r.bad.Sums[block] = r.key.plain(block, sum)
}
