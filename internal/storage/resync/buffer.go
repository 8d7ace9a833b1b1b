package resync

import (
	"maps"
	"slices"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// maxBuffered is more than a primary has in flight. Only chunks that it has given up can take a Buffer past it.
const maxBuffered = 4 * maxInFlight

// Buffer is where a learner collects the blocks that go ahead of chunks. Each chunk of a
// session has a round, and they are completed in that order. So a message that was sent
// again and comes late is from a round that is over, and changes nothing.
type Buffer struct {
	next   uint64 // the earliest round that is not over
	rounds map[uint64][]packed
	size   int
}

// Add takes an ApplyAhead, and reports whether it was well formed.
func (b *Buffer) Add(detail []byte, body buf.Buf) bool {
	c, ok := parse(detail, body)
	if !ok || !store.Mask(c.Ahead).Empty() {
		return false
	}
	if c.Round < b.next || b.has(c.Round, c.Blocks) {
		return true
	}
	if b.rounds == nil {
		b.rounds = map[uint64][]packed{}
	}
	b.rounds[c.Round] = append(b.rounds[c.Round], packed{c.Blocks, body.Retain()})
	for b.size += len(body.B); b.size > maxBuffered; {
		b.finish(slices.Min(slices.Collect(maps.Keys(b.rounds))))
	}
	return true
}

// Complete takes an ApplyChunk, and returns its Blocks end to end, which the caller releases.
// The description is nil if the message is malformed, or names blocks that are not here.
func (b *Buffer) Complete(detail []byte, body buf.Buf) (*wire.Chunk, buf.Buf) {
	c, ok := parse(detail, body)
	if !ok || c.Round < b.next {
		return nil, buf.Buf{}
	}
	defer b.finish(c.Round)
	if !b.has(c.Round, c.Ahead) {
		return nil, buf.Buf{}
	}
	parts := b.rounds[c.Round]
	if len(body.B) > 0 {
		parts = append(parts, packed{store.Mask(c.Blocks).Without(c.Ahead), body})
	}
	return c, gather(c.Blocks, parts...)
}

func (b *Buffer) has(round uint64, blocks store.Mask) bool {
	for _, part := range b.rounds[round] {
		blocks = blocks.Without(part.blocks)
	}
	return blocks.Empty()
}

// finish ends a round, and all earlier ones.
func (b *Buffer) finish(round uint64) {
	b.drop(round)
	if round > b.next { // the primary has skipped some
		for earlier := range b.rounds {
			if earlier < round {
				b.drop(earlier)
			}
		}
	}
	b.next = round + 1
}

func (b *Buffer) drop(round uint64) {
	for _, part := range b.rounds[round] {
		b.size -= len(part.data.B)
		part.data.Release()
	}
	delete(b.rounds, round)
}

// parse decodes a message's Chunk, and checks the length of its body.
func parse(detail []byte, body buf.Buf) (c *wire.Chunk, ok bool) {
	c = new(wire.Chunk)
	return c, wire.Unmarshal(detail, c) == nil && len(body.B) == sizeOf(store.Mask(c.Blocks).Without(c.Ahead))
}
