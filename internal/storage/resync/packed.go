package resync

import (
	"bytes"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/storage/store"
)

// packed is some of a chunk's blocks, end to end. So a sparse chunk costs only what it holds.
type packed struct {
	blocks store.Mask
	data   buf.Buf
}

func sizeOf(blocks store.Mask) int { return blocks.Count() * cluster.BlockSize }

// run returns n adjacent blocks, all of which p has.
func (p packed) run(first, n int) []byte {
	return p.data.B[sizeOf(p.blocks.And(store.Span(0, first))):][:n*cluster.BlockSize]
}

// same returns the blocks that p and o agree on.
func (p packed) same(o packed) (same store.Mask) {
	both := p.blocks.And(o.blocks)
	for i := range store.ChunkBlocks {
		if both.Has(i) && bytes.Equal(p.run(i, 1), o.run(i, 1)) {
			same.Set(i)
		}
	}
	return same
}

// gather packs blocks, taking each from the last part that has it. One must. The caller releases the result.
func gather(blocks store.Mask, parts ...packed) buf.Buf {
	if n := len(parts); n > 0 && parts[n-1].blocks == blocks {
		return parts[n-1].data.Retain()
	}
	all := packed{blocks, buf.Get(sizeOf(blocks))}
	for _, part := range parts {
		for first, n := range part.blocks.And(blocks).Runs() {
			copy(all.run(first, n), part.run(first, n))
		}
	}
	return all.data
}
