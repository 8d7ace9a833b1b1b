package replica

import (
	"causeway/internal/cluster"
	"causeway/internal/storage/store"
)

// maxChanged bounds a changeLog. Chunks beyond it are resynced whole.
const maxChanged = 1 << 18

// changeLog remembers which blocks have changed since a primary went alone, so
// that a resync sends those and not their whole chunks. It is only a saving:
// without it, as after a restart, the chunks' versions still find every change.
type changeLog map[uint32]*chunkChange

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
	if to-from > cluster.ChunkSize {
		p.changes = nil
		return
	}
	chunk := from / cluster.ChunkSize
	c := p.changes[uint32(chunk)]
	if c == nil {
		if len(p.changes) >= maxChanged {
			return
		}
		c = &chunkChange{base: store.VersionIn(p.Store.Versions(p.rec.ID, chunk/store.RegionChunks), chunk)}
		p.changes[uint32(chunk)] = c
	}
	c.blocks = c.blocks.Or(blocksOf(from, to))
}
