package store

import (
	"fmt"
	"slices"

	"causeway/internal/cluster"
)

// A unit's layers are windows of its offsets, so every op, Read and Chunk names one layer and sees only that.
// This file has what looks through them. journal/design/snapshots.md has the reasons.
//
// A block's owner is the highest layer in which it is stored or zeroed, or else layer 0. The masks alone decide that,
// and a block is read only from its owner. So one that is bad there is an error, and never an older layer's content.

// Layers returns a unit's layer table.
func (s *Store) Layers(id cluster.UnitID) (table cluster.LayerTable) {
	s.index.inspect(id, func(u *unit) {
		if u.stack != nil {
			table = u.stack.table
		}
	})
	return table
}

func (u *unit) layers() cluster.Layers {
	if u == nil || u.stack == nil {
		return nil
	}
	return u.stack.table.Layers
}

// Zeroed returns the blocks of a chunk that are not stored, and yet hide the layers below.
func (s *Store) Zeroed(id cluster.UnitID, chunk int64) Mask { return s.index.lookup(id, chunk).zeroed }

// Run is adjacent blocks of one layer.
type Run struct {
	Offset int64
	Size   int
}

// Locate appends the runs that, read end to end, give a range of a snapshot: whole blocks within one chunk of the unit.
// They stay right for as long as no op changes those blocks in any layer.
func (s *Store) Locate(runs []Run, id cluster.UnitID, snapshot cluster.SnapshotID, off int64, size int) ([]Run, error) {
	if off >= cluster.MaxUnitSize || !inUnit(off, int64(size)) || !inChunk(off, int64(size)) {
		return runs, fmt.Errorf("%w: %d bytes at %d are not whole blocks within one chunk", ErrInvalid, size, off)
	}
	s.index.mu.RLock()
	defer s.index.mu.RUnlock()
	u := s.index.units[id]
	layers, found := u.layers().Of(snapshot)
	if !found {
		return runs, ErrNoSnapshot
	}
	var o *owners
	switch {
	case len(layers) == 0:
		return append(runs, Run{off, size}), nil
	case snapshot == 0:
		o = u.stack.owners(off / chunkSize)
	default:
		o = u.findOwners(layers, off/chunkSize, Span(BlockIn(off), size/blockSize))
	}
	for rest := o[BlockIn(off):][:size/blockSize]; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n] == rest[0] {
			n++
		}
		runs = append(runs, Run{rest[0].At(off), n * blockSize})
		rest, off = rest[n:], off+int64(n)*blockSize
	}
	return runs, nil
}

// Written returns the blocks of a unit's chunk that were written or zeroed between two snapshots, and the next
// chunk that may have any. With no since, it goes back to the unit's beginning. Deleting a snapshot between the two
// changes no such answer, since a merge keeps each block within those layers. A trim of what was never there is left out.
func (s *Store) Written(id cluster.UnitID, since, until cluster.SnapshotID, chunk int64) (blocks Mask, next int64, err error) {
	if chunk < 0 || chunk >= layerChunks {
		return blocks, 0, fmt.Errorf("%w: there is no chunk %d", ErrInvalid, chunk)
	}
	s.index.mu.RLock()
	defer s.index.mu.RUnlock()
	u := s.index.units[id]
	layers, found := u.layers().Of(until)
	before, foundSince := u.layers().Of(since)
	switch {
	case !found || !foundSince:
		return blocks, 0, ErrNoSnapshot
	case since == 0:
		layers = layers.WithBottom()
	case len(before) > len(layers):
		return blocks, 0, fmt.Errorf("%w: snapshot %d is later than snapshot %d", ErrInvalid, since, until)
	default:
		layers = layers[len(before):]
	}
	index := chunk % RegionChunks
	next = chunk - index + RegionChunks
	if u == nil {
		return blocks, next, nil
	}
	for _, l := range layers {
		r := u.regions[InLayer(l.Number, chunk)/RegionChunks]
		if r == nil {
			continue
		}
		c := r.get(uint16(index))
		blocks = blocks.Or(c.covered())
		if at, _ := r.find(uint16(index + 1)); at < len(r.entries) {
			next = min(next, max(chunk+1, chunk-index+int64(r.entries[at].index)))
		}
	}
	return blocks, next, nil
}

// LayerBytes returns what each of a unit's layers adds to Usage.Used. It lists those that have a chunk, in the table or not.
func (s *Store) LayerBytes(id cluster.UnitID) map[cluster.LayerNumber]int64 {
	bytes := map[cluster.LayerNumber]int64{}
	s.index.inspect(id, func(u *unit) {
		for n, r := range u.regions {
			bytes[LayerOf(n*RegionChunks)] += r.tally().charge(n)
		}
	})
	return bytes
}

// LayerOf returns the layer that a chunk's number names.
func LayerOf[N int64 | uint32](number N) cluster.LayerNumber {
	return cluster.LayerNumber(number / layerChunks)
}

// InLayer returns the number that a chunk has in some layer.
func InLayer[N int64 | uint32](layer cluster.LayerNumber, number N) N {
	return N(layer)*layerChunks + number%layerChunks
}

// zeroChunks takes a record for which zeroesChunks holds.
func (x *index) zeroChunks(u *unit, r *record, free func(slot)) {
	first, end := r.chunk(), r.chunk()+r.Length/chunkSize
	x.remove(u, first, end, free)
	blank := func(number int64) {
		u.changes.noteBlank(number)
		x.set(u, number, chunk{version: r.Version, place: place{slot: noSlot}, zeroed: fullMask})
	}
	for part := range regionParts(first, end) {
		hidden := u.toHide(part)
		for index := part.from; index < part.to; index++ {
			if hidden[index] {
				blank(part.n*RegionChunks + int64(index))
			}
		}
	}
}

// toHide says which chunks of a part have something below them, in a parent or a layer.
func (u *unit) toHide(part regionPart) (hidden [RegionChunks]bool) {
	from := part.from
	for ; from < part.to && u.overParent(part.n*RegionChunks+int64(from)); from++ {
		hidden[from] = true
	}
	var room [fewLayers]layerRegion
	below := u.below(room[:0], part.n)
	for _, r := range slices.Backward(below) { // layer 0 is likeliest to have them all
		for from < part.to && hidden[from] {
			from++
		}
		if from == part.to {
			break
		}
		for e := range r.each(from, part.to) {
			hidden[e.index] = true
		}
	}
	return hidden
}

// replace sets all of a chunk, and frees the slot that it had.
func (x *index) replace(u *unit, number int64, c chunk, free func(slot)) {
	old := u.get(number)
	old.freeSlots(free)
	u.changes.note(number, old.version, fullMask)
	x.set(u, number, c)
}
