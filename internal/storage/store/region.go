package store

import (
	"maps"
	"math"
	"slices"
)

// place is where a chunk's blocks and checksums are. salt tells this use of
// the slot from earlier ones, whose leftovers then fail their checksums.
type place struct {
	slot slot
	salt uint16
}

// entry is the 16 bytes of RAM that a present chunk costs.
type entry struct {
	version Version
	slot    slot
	salt    uint16
	index   uint16 // within the region
}

// chunk is all that the index knows of a chunk. The zero chunk is absent.
type chunk struct {
	version Version
	place
	blocks Mask   // those that are stored
	zeroed Mask   // those that are not, and yet hide the layers below
	split  *split // nil unless it has two slots
}

// noSlot is the slot of a chunk that has only been zeroed.
const noSlot slot = math.MaxUint32

func (c *chunk) hasSlot() bool { return c.version != 0 && c.slot != noSlot }

// covered returns the blocks for which a read looks no lower.
func (c *chunk) covered() Mask { return c.blocks.Or(c.zeroed) }

// region indexes RegionChunks adjacent chunks.
type region struct {
	entries []entry         // sorted by index
	sparse  map[uint16]Mask // the blocks of each chunk that has holes
	zeroed  map[uint16]Mask // for each of those that has zeroed blocks
	splits  map[uint16]*split
	digest  uint64
	blocks  int64 // that are not holes

	// changed has a bit for each chunk set since the last snapshot, and fresh
	// means that the region was made since then.
	changed [RegionChunks / 64]uint64
	fresh   bool
	// frozen means that a snapshot may be reading the region, so it never changes again.
	frozen bool
}

func (r *region) find(index uint16) (at int, found bool) {
	if int(index) < len(r.entries) && r.entries[index].index == index {
		return int(index), true
	}
	return slices.BinarySearchFunc(r.entries, index, func(e entry, index uint16) int { return int(e.index) - int(index) })
}

func (r *region) get(index uint16) chunk {
	at, found := r.find(index)
	if !found {
		return chunk{}
	}
	return r.expand(r.entries[at])
}

func (r *region) expand(e entry) chunk {
	c := chunk{version: e.version, place: place{e.slot, e.salt}, blocks: fullMask, split: r.splits[e.index]}
	if blocks, sparse := r.sparse[e.index]; sparse {
		c.blocks, c.zeroed = blocks, r.zeroed[e.index]
	} else if e.slot == noSlot {
		c.blocks, c.zeroed = Mask{}, fullMask
	}
	return c
}

// release gives up an entry's slots.
func (r *region) release(e entry, free func(slot)) {
	c := r.expand(e)
	c.freeSlots(free)
}

// set replaces the chunk with a given number in its unit, and returns what it was.
func (r *region) set(number int64, c chunk) (old chunk) {
	index := uint16(number % RegionChunks)
	r.changed[index/64] |= 1 << (index % 64)
	at, found := r.find(index)
	if found {
		old = r.expand(r.entries[at])
	}
	r.digest ^= digestOf(number, old.version) ^ digestOf(number, c.version)
	r.blocks += int64(c.blocks.Count() - old.blocks.Count())

	switch e := (entry{c.version, c.slot, c.salt, index}); {
	case c.version != 0 && found:
		r.entries[at] = e
	case c.version != 0:
		if n := len(r.entries); n == cap(r.entries) { // append would overshoot a full region by a quarter
			r.entries = append(make([]entry, 0, min(max(2*n, 1), RegionChunks)), r.entries...)
		}
		r.entries = slices.Insert(r.entries, at, e)
	case found:
		r.entries = slices.Delete(r.entries, at, at+1)
	}

	blank := c.slot == noSlot && c.zeroed == fullMask // it needs no masks, so a trimmed clone takes no more RAM than a full one
	r.sparse = listing(r.sparse, index, c.blocks, c.version != 0 && c.blocks != fullMask && !blank)
	r.zeroed = listing(r.zeroed, index, c.zeroed, !c.zeroed.Empty() && !blank)
	r.splits = listing(r.splits, index, c.split, c.split != nil)
	return old
}

// listing lists a chunk's value, or takes it off the list. An empty list takes no RAM.
func listing[V any](list map[uint16]V, index uint16, value V, listed bool) map[uint16]V {
	if listed {
		if list == nil {
			list = map[uint16]V{}
		}
		list[index] = value
		return list
	}
	delete(list, index)
	if len(list) == 0 {
		return nil
	}
	return list
}

func digestOf(number int64, v Version) uint64 {
	if v == 0 {
		return 0
	}
	return mix(mix(uint64(number)+1) ^ uint64(v))
}

// thaw returns a copy of a frozen region that may change.
func (r *region) thaw() *region {
	return &region{entries: slices.Clone(r.entries), sparse: maps.Clone(r.sparse), zeroed: maps.Clone(r.zeroed),
		splits: maps.Clone(r.splits), digest: r.digest, blocks: r.blocks}
}
