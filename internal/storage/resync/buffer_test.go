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
