package resync

import (
	"bytes"
	"testing"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

func TestLatePieceCannotChangeAnotherChunk(t *testing.T) {
	filled := func(b byte) buf.Buf { return buf.Buf{B: bytes.Repeat([]byte{b}, cluster.BlockSize)} }
	first, both := store.Mask{1}, store.Mask{3}
	var b Buffer
	ahead := func(round uint64, data byte) {
		if !b.Add(wire.Marshal(wire.Chunk{Blocks: first, Round: round}), filled(data)) {
			t.Fatal("a good piece was refused")
		}
	}
	whole := wire.Marshal(wire.Chunk{Blocks: first, Ahead: first, Round: 1})
	ahead(1, 1)
	c, one := b.Complete(whole, buf.Buf{})
	ahead(1, 9)
	if c == nil || one.B[0] != 1 {
		t.Fatal("a late piece reached a chunk that had been handed to the store")
	}
	ahead(2, 2)
	ahead(1, 9)
	b.Complete(whole, buf.Buf{})
	c, two := b.Complete(wire.Marshal(wire.Chunk{Blocks: both, Ahead: first, Round: 2}), filled(3))
	if c == nil || two.B[0] != 2 || two.B[cluster.BlockSize] != 3 {
		t.Fatal("a chunk is not its own pieces with the changed blocks on top")
	}
	ahead(3, 4)
	if c, _ := b.Complete(wire.Marshal(wire.Chunk{Blocks: both, Ahead: both, Round: 3}), buf.Buf{}); c != nil {
		t.Fatal("a chunk was accepted without one of its pieces")
	}
}

func TestChunksOverlapAndAbandonedOnesAreForgotten(t *testing.T) {
	var b Buffer
	all := store.Span(0, store.ChunkBlocks)
	ahead := func(round uint64) {
		b.Add(wire.Marshal(wire.Chunk{Blocks: all, Round: round}), buf.Buf{B: bytes.Repeat([]byte{byte(round)}, cluster.ChunkSize)})
	}
	complete := func(round uint64) bool {
		c, data := b.Complete(wire.Marshal(wire.Chunk{Blocks: all, Ahead: all, Round: round}), buf.Buf{})
		return c != nil && bytes.Count(data.B, []byte{byte(round)}) == cluster.ChunkSize
	}
	for _, round := range []uint64{2, 1, 3, 2, 4} {
		ahead(round)
	}
	if !complete(1) || !complete(3) || complete(2) || b.size != cluster.ChunkSize {
		t.Fatalf("rounds 1 and 3 should complete, and leave only round 4: %d bytes are held", b.size)
	}
	for round := range uint64(100) {
		ahead(5 + round)
	}
	if b.size > maxBuffered || complete(4) || !complete(104) || b.size != 0 {
		t.Fatalf("only the latest rounds should be kept: %d bytes are held", b.size)
	}
}
