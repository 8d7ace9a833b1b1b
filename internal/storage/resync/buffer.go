package resync

import (
	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// Buffer is where a learner collects the blocks that go ahead of a chunk. A session
// fills it for one chunk at a time, in rounds that count up. So a message that was
// sent again and comes late is from an earlier round, and changes nothing.
type Buffer struct {
	round  uint64
	blocks store.Mask
	data   buf.Buf
}

// Add takes an ApplyAhead, and reports whether it was well formed.
func (b *Buffer) Add(detail []byte, body buf.Buf) bool {
	c, ok := parse(detail, body)
	if !ok || !store.Mask(c.Ahead).Empty() {
		return false
	}
	b.add(c.Round, c.Blocks, body)
	return true
}

// Complete takes an ApplyChunk, and returns the whole chunk's data, which the caller releases.
// The description is nil if the message is malformed, or names blocks that are not here.
func (b *Buffer) Complete(detail []byte, body buf.Buf) (*wire.Chunk, buf.Buf) {
	c, ok := parse(detail, body)
	if !ok || c.Round < b.round {
		return nil, buf.Buf{}
	}
	if len(body.B) > 0 {
		b.add(c.Round, store.Mask(c.Blocks).Without(c.Ahead), body)
	}
	defer b.reset(c.Round + 1)
	switch blocks := store.Mask(c.Blocks); {
	case blocks.Empty():
		return c, buf.Buf{}
	case b.round != c.Round || !blocks.Without(b.blocks).Empty():
		return nil, buf.Buf{}
	}
	return c, b.data.Retain()
}

func (b *Buffer) add(round uint64, blocks store.Mask, body buf.Buf) {
	if round < b.round {
		return
	}
	if round > b.round {
		b.reset(round)
	}
	if b.data.B == nil {
		b.data = buf.Get(cluster.ChunkSize)
	}
	unpack(b.data.B, body.B, blocks)
	b.blocks = b.blocks.Or(blocks)
}

func (b *Buffer) reset(round uint64) {
	b.data.Release()
	*b = Buffer{round: round}
}

// parse decodes a message's Chunk, and checks the length of its body.
func parse(detail []byte, body buf.Buf) (c *wire.Chunk, ok bool) {
	c = new(wire.Chunk)
	return c, wire.Unmarshal(detail, c) == nil && len(body.B) == store.Mask(c.Blocks).Without(c.Ahead).Count()*cluster.BlockSize
}
