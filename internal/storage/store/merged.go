package store

import "causeway/internal/cluster"

// A merge changes a chunk's version, and so ends every proof that a stale copy has the blocks which it moved.
// So the ChangeLog notes the merge, under the number of the upper chunk. That one is then absent: nothing else reads
// its entry, and its next write replaces that. Base is the version at which the merge left the lower chunk.
// Blocks is all of them after a Relink, and none if they were copied down.

// noteMerge runs as chunk from goes, whose blocks are now in chunk to.
func (u *unit) noteMerge(from, to int64, relinked Mask) {
	l := &u.changes
	if _, listed := l.Chunks[from]; l.Chunks == nil || !listed && len(l.Chunks) >= maxChanged {
		return
	}
	l.Chunks[from] = Change{u.get(to).version, relinked}
	if !l.replaced {
		l.unsaved = append(l.unsaved, from)
	}
}

// noteCopiedDown takes a record that is about to remove chunks, and may so end a merge.
func (u *unit) noteCopiedDown(r *record) {
	if r.Kind != Zero || r.Length != chunkSize || u.get(r.chunk()).blocks.Empty() {
		return
	}
	layers := u.layers()
	for i, l := range layers {
		if l.Merging && l.Number == LayerOf(r.chunk()) {
			u.noteMerge(r.chunk(), InLayer(layers[:i].Top(), r.chunk()), Mask{})
		}
	}
}

// Merged returns the blocks of chunk to that have not been written since a merge, if that may have taken them from chunk from.
// It leaves out the chunk that a merge has overwritten in place.
func (s *Store) Merged(id cluster.UnitID, from, to int64) (blocks Mask) {
	s.index.inspect(id, func(u *unit) {
		for layer := range cluster.LayerNumbers {
			upper := InLayer(cluster.LayerNumber(layer), to)
			note, listed := u.changes.Chunks[upper]
			relinked := note.Blocks == fullMask
			if listed && u.get(upper).version == 0 && (from == upper || relinked) {
				blocks = blocks.Or(u.recent.unwritten(to, u.get(to).version, note.Base))
			}
		}
	})
	return blocks
}
