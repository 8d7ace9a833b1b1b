package store

import "causeway/internal/cluster"

// A merge changes a chunk's version, and so ends every proof that a stale copy has the blocks which it moved.
// So the ChangeLog notes the merge, under the number of the upper chunk. That one is then absent: nothing else reads
// its entry, and its next write replaces that. Base is the version at which the merge left the lower chunk.
// Blocks is all of them after a Relink, and none if they were copied down.
//
// A later write to the lower chunk rewrites the note. Blocks then has those that are unwritten since the merge, and Base is the
// chunk's new version under a tag. So the note counts only while it has followed every write: an earlier release, which follows
// none, finds no such version, and its own writes leave the note behind for good.

// The tags say which way the merge went. No version has their highest bit.
const copiedTag, relinkedTag Version = 0x9e3779b97f4a7c15, 0xc2b2ae3d27d4eb4f

// unwrittenAt reads a note for a lower chunk that is at some version. It returns no blocks unless the note is up to date.
func (note Change) unwrittenAt(at Version) (blocks Mask, tag Version) {
	switch tag := note.Base ^ at; {
	case at == 0:
	case tag == copiedTag, tag == relinkedTag:
		return note.Blocks, tag
	case tag == 0 && note.Blocks == fullMask:
		return fullMask, relinkedTag
	case tag == 0:
		return fullMask, copiedTag
	}
	return Mask{}, 0
}

// followMerges takes a write to a chunk that is at some version.
func (u *unit) followMerges(r *record, at Version) {
	l := &u.changes
	if l.Chunks == nil {
		return
	}
	layers := u.layersWithNotes()
	for layer := layers.next(0); layer < cluster.LayerNumbers; layer = layers.next(layer + 1) {
		upper := InLayer(cluster.LayerNumber(layer), r.chunk())
		if blocks, tag := l.Chunks[upper].unwrittenAt(at); tag != 0 && u.get(upper).version == 0 {
			l.put(upper, Change{r.Version ^ tag, blocks.Without(r.Changed)})
		}
	}
}

// layersWithNotes has a bit for each layer number that may have any. It looks through a log only once, after a start.
func (u *unit) layersWithNotes() *Mask {
	l := &u.changes
	if l.noted == nil {
		l.noted = new(Mask)
		for chunk := range l.Chunks {
			if u.get(chunk).version == 0 {
				l.noted.Set(int(LayerOf(chunk)))
			}
		}
	}
	return l.noted
}

func (l *loggedChanges) put(chunk int64, note Change) {
	l.Chunks[chunk] = note
	if !l.replaced {
		l.unsaved = append(l.unsaved, chunk)
	}
}

// noteMerge runs as chunk from goes, whose blocks are now in chunk to.
func (u *unit) noteMerge(from, to int64, relinked Mask) {
	l := &u.changes
	if _, listed := l.Chunks[from]; l.Chunks == nil || !listed && len(l.Chunks) >= maxChanged {
		return
	}
	l.put(from, Change{u.get(to).version, relinked})
	u.layersWithNotes().Set(int(LayerOf(from)))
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
			unwritten, tag := note.unwrittenAt(u.get(to).version)
			if listed && u.get(upper).version == 0 && (from == upper || tag == relinkedTag) {
				blocks = blocks.Or(unwritten)
			}
		}
	})
	return blocks
}
