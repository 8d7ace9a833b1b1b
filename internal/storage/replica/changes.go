package replica

import (
	"github.com/RoaringBitmap/roaring/v2"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// maxChanged bounds a changeLog. Chunks beyond it are resynced whole.
const maxChanged = 1 << 18

// changeLog remembers which blocks have changed since a primary went alone, so
// that a resync sends those and not their whole chunks. Without it, as after a restart, the chunks'
// versions still find every change. But only it can show that a stale copy has a block whose checksum is bad here.
type changeLog struct {
	// It has every write after since. until was the head when it began: no other copy has a later write of this history.
	since, until cluster.Head
	chunks       map[uint32]*chunkChange
	// trimmed chunks are resynced whole, which is just the blocks that have been written since. Forgetting their
	// entries would not do: until the trim is durable, a write would take the old version from the store as its base.
	trimmed roaring.Bitmap
}

func newChangeLog(since, until cluster.Head) *changeLog {
	return &changeLog{since: since, until: until, chunks: map[uint32]*chunkChange{}}
}

// Unchanged returns the blocks of a chunk that have not been written since the primary went alone, and which copies have them.
// The caller has a Hold on those that it asks for. A copy with writes that this one never had is left out, since any block may have one.
func (r *Replica) Unchanged(chunk int64) wire.Proof {
	l := r.primary.changes
	if l == nil || l.trimmed.Contains(uint32(chunk)) {
		return wire.Proof{}
	}
	blocks := store.Span(0, store.ChunkBlocks)
	if c := l.chunks[uint32(chunk)]; c != nil {
		blocks = blocks.Without(c.blocks)
	} else if len(l.chunks) >= maxChanged {
		return wire.Proof{}
	}
	return wire.Proof{Blocks: blocks, Since: l.since, Until: l.until}
}

// of returns nil unless all of a chunk's changes are known.
func (l *changeLog) of(chunk uint32) *chunkChange {
	if l == nil || l.trimmed.Contains(chunk) {
		return nil
	}
	return l.chunks[chunk]
}

// chunkChange says that a chunk differs from its version base only in blocks.
type chunkChange struct {
	base   store.Version
	blocks store.Mask
}

// noteChange is called before a write is submitted.
func (p *primary) noteChange(from, to int64) {
	if p.changes == nil || from == to {
		return
	}
	if to-from > cluster.ChunkSize { // only a trim of whole chunks is so long
		p.changes.trimmed.AddRange(uint64(from/cluster.ChunkSize), uint64(to/cluster.ChunkSize))
		return
	}
	chunk := from / cluster.ChunkSize
	c := p.changes.chunks[uint32(chunk)]
	if c == nil {
		if len(p.changes.chunks) >= maxChanged {
			return
		}
		c = &chunkChange{base: store.VersionIn(p.Store.Versions(p.rec.ID, chunk/store.RegionChunks), chunk)}
		p.changes.chunks[uint32(chunk)] = c
	}
	c.blocks = c.blocks.Or(blocksOf(from, to))
}
