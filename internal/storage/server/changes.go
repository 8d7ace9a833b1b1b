package server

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

// chunkChange says that the chunk differs from its version base only in blocks.
type chunkChange struct {
	base   store.Version
	blocks store.Mask
}

// noteChange is called before a write is submitted.
func (u *unit) noteChange(from, to int64) {
	if u.changed == nil || from == to {
		return
	}
	if to-from > cluster.ChunkSize {
		u.changed = nil
		return
	}
	chunk := from / cluster.ChunkSize
	c := u.changed[uint32(chunk)]
	if c == nil {
		if len(u.changed) >= maxChanged {
			return
		}
		c = &chunkChange{base: store.VersionIn(u.s.store.Versions(u.id, chunk/store.RegionChunks), chunk)}
		u.changed[uint32(chunk)] = c
	}
	for at := from; at < to; at += cluster.BlockSize {
		c.blocks.Set(store.BlockIn(at))
	}
}
