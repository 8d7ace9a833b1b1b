package server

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
	var a ahead
	a.add(&wire.Chunk{Blocks: first, Round: 1}, filled(1))
	one, ok := a.complete(&wire.Chunk{Blocks: first, Ahead: first, Round: 1}, buf.Buf{})
	a.add(&wire.Chunk{Blocks: first, Round: 1}, filled(9))
	if !ok || one.B[0] != 1 {
		t.Fatal("a late piece reached a chunk that had been handed to the store")
	}
	a.add(&wire.Chunk{Blocks: first, Round: 2}, filled(2))
	a.add(&wire.Chunk{Blocks: first, Round: 1}, filled(9))
	two, ok := a.complete(&wire.Chunk{Blocks: both, Ahead: first, Round: 2}, filled(3))
	if !ok || two.B[0] != 2 || two.B[cluster.BlockSize] != 3 {
		t.Fatal("a chunk is not its own pieces with the changed blocks on top")
	}
	a.add(&wire.Chunk{Blocks: first, Round: 3}, filled(4))
	if _, ok := a.complete(&wire.Chunk{Blocks: both, Ahead: both, Round: 3}, buf.Buf{}); ok {
		t.Fatal("a chunk was accepted without one of its pieces")
	}
}
