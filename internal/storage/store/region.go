package store

import (
	"iter"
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

// entry is the 16 bytes of RAM that a present chunk costs. Adjacent blank chunks of one version share one, which is
// a run. So trimming a clone costs by the trim, and not by the MiB.
type entry struct {
	version Version
	slot    slot
	salt    uint16 // with noSlot, how many more chunks the run has
	index   uint16 // within the region
}

// end returns the index after the entry's last chunk.
func (e entry) end() uint16 {
	if e.slot == noSlot {
		return e.index + 1 + e.salt
	}
	return e.index + 1
}

// over returns a run's like for other chunks. Any other entry has only its own.
func (e entry) over(from, to uint16) entry {
	if e.slot == noSlot {
		e.index, e.salt = from, to-from-1
	}
	return e
}

// chunk is all that the index knows of a chunk. The zero chunk is absent.
type chunk struct {
	version Version
	place
	blocks Mask // those that are stored
	zeroed Mask // those that are not, and yet hide the layers below
	// bad are those of blocks that were set with no data, and so have no space in the slot. Format 4 does not save them.
	bad   Mask
	split *split // nil unless it has two slots
}

// noSlot is the slot of a chunk that has only been zeroed.
const noSlot slot = math.MaxUint32

func (c *chunk) hasSlot() bool { return c.version != 0 && c.slot != noSlot }

// backed returns the blocks that have their space, so that a write needs no more.
func (c *chunk) backed() Mask { return c.blocks.Without(c.bad) }

// blank reports whether all that the chunk does is to hide what is below. It then needs no masks.
func (c *chunk) blank() bool { return c.slot == noSlot && c.zeroed == fullMask }

// hollow is the same for a chunk that has a slot, as a blank one gets if it is copied in format 4.
func (c *chunk) hollow() bool { return c.slot != noSlot && c.zeroed == fullMask }

// covered returns the blocks for which a read looks no lower.
func (c *chunk) covered() Mask { return c.blocks.Or(c.zeroed) }

// region indexes RegionChunks adjacent chunks.
type region struct {
	entries []entry         // sorted by index
	sparse  map[uint16]Mask // the blocks of each chunk that has holes
	zeroed  map[uint16]Mask // for each of those that has zeroed blocks
	bad     map[uint16]Mask // for each chunk that has some
	splits  map[uint16]*split
	digest  uint64
	blocks  int64 // that are backed
	// chunks counts those that are present, of which some are blank and some hollow.
	chunks, blanks, hollow int64

	// changed has a bit for each chunk set since the last snapshot, and fresh
	// means that the region was made since then.
	changed [RegionChunks / 64]uint64
	fresh   bool
	// frozen means that a snapshot may be reading the region, so it never changes again.
	frozen bool
}

// find returns the place of a chunk's entry, or else of the first one after it.
func (r *region) find(index uint16) (at int, found bool) {
	if int(index) < len(r.entries) && r.entries[index].index == index {
		return int(index), true
	}
	at, found = slices.BinarySearchFunc(r.entries, index, func(e entry, index uint16) int { return int(e.index) - int(index) })
	if !found && at > 0 && index < r.entries[at-1].end() {
		return at - 1, true
	}
	return at, found
}

// within yields the entries of a range, with runs cut to fit it. The region may be nil.
func (r *region) within(from, to uint16) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		if r == nil {
			return
		}
		at, _ := r.find(from)
		for _, e := range r.entries[at:] {
			if e.index >= to || !yield(e.over(max(e.index, from), min(e.end(), to))) {
				return
			}
		}
	}
}

// each is within, with an entry of its own for each chunk.
func (r *region) each(from, to uint16) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for e := range r.within(from, to) {
			for index := e.index; index < e.end(); index++ {
				if !yield(e.over(index, index+1)) {
					return
				}
			}
		}
	}
}

// regionPart is the chunks of region n from one index up to another.
type regionPart struct {
	n        int64
	from, to uint16
}

// regionParts divides the chunks from first up to end.
func regionParts(first, end int64) iter.Seq[regionPart] {
	return func(yield func(regionPart) bool) {
		for at := first; at < end; {
			n := at / RegionChunks
			base := n * RegionChunks
			if !yield(regionPart{n, uint16(at - base), uint16(min(end-base, RegionChunks))}) {
				return
			}
			at = base + RegionChunks
		}
	}
}

func (r *region) isRun(e entry) bool {
	if e.slot != noSlot {
		return false
	}
	_, masked := r.sparse[e.index]
	return !masked
}

// runsAcross reports whether one run has a chunk and the one before it. The region may be nil.
func (r *region) runsAcross(index uint16) bool {
	if r == nil {
		return false
	}
	at, found := r.find(index)
	return found && r.entries[at].index < index
}

// continues reports whether two entries may be one run.
func (r *region) continues(a, b entry) bool {
	return a.end() == b.index && a.version == b.version && r.isRun(a) && r.isRun(b)
}

// joinRuns makes one run of an entry and the one before it, if it can.
func (r *region) joinRuns(at int) {
	if at == 0 || at == len(r.entries) {
		return
	}
	a, b := r.entries[at-1], r.entries[at]
	if r.continues(a, b) {
		r.splice(at-1, at+1, a.over(a.index, b.end()))
	}
}

// isolate gives a chunk of the entry at some place one of its own, and returns the place of that.
func (r *region) isolate(at int, index uint16) int {
	e := r.entries[at]
	if e.index < index {
		r.splice(at, at+1, e.over(e.index, index), e.over(index, e.end()))
		at++
	}
	if index+1 < e.end() {
		r.splice(at, at+1, e.over(index, index+1), e.over(index+1, e.end()))
	}
	return at
}

// splice replaces some entries with at most one more.
func (r *region) splice(from, to int, with ...entry) {
	n := len(r.entries)
	if len(with) > to-from && n == cap(r.entries) { // append would overshoot a full region by a quarter
		r.entries = append(make([]entry, 0, min(max(2*n, 1), RegionChunks)), r.entries...)
	}
	r.entries = slices.Replace(r.entries, from, to, with...)
}

func (r *region) get(index uint16) chunk {
	at, found := r.find(index)
	if !found {
		return chunk{}
	}
	return r.expand(r.entries[at])
}

func (r *region) expand(e entry) chunk {
	c := chunk{version: e.version, place: place{e.slot, e.salt}, blocks: fullMask, bad: r.bad[e.index], split: r.splits[e.index]}
	if blocks, sparse := r.sparse[e.index]; sparse {
		c.blocks, c.zeroed = blocks, r.zeroed[e.index]
	} else if e.slot == noSlot {
		c.blocks, c.zeroed, c.salt = Mask{}, fullMask, 0
	}
	return c
}

// release gives up an entry's slots.
func (r *region) release(e entry, free func(slot)) {
	c := chunk{version: e.version, place: place{slot: e.slot}, split: r.splits[e.index]}
	c.freeSlots(free)
}

// set replaces the chunk with a given number in its unit, and returns what it was.
func (r *region) set(number int64, c chunk) (old chunk) {
	index := uint16(number % RegionChunks)
	r.changed[index/64] |= 1 << (index % 64)
	at, found := r.find(index)
	if found {
		at = r.isolate(at, index)
		old = r.expand(r.entries[at])
	}
	r.digest ^= digestOf(number, old.version) ^ digestOf(number, c.version)
	r.blocks += int64(c.backed().Count() - old.backed().Count())
	r.chunks += int64(bit(c.version != 0)) - int64(bit(found))
	r.hollow += int64(bit(c.hollow())) - int64(bit(old.hollow()))
	r.blanks += int64(bit(c.blank())) - int64(bit(old.blank()))

	switch e := (entry{c.version, c.slot, c.salt, index}); {
	case c.version != 0 && found:
		r.entries[at] = e
	case c.version != 0:
		r.splice(at, at, e)
	case found:
		r.splice(at, at+1)
	}

	blank := c.blank()
	r.sparse = listing(r.sparse, index, c.blocks, c.version != 0 && c.blocks != fullMask && !blank)
	r.zeroed = listing(r.zeroed, index, c.zeroed, !c.zeroed.Empty() && !blank)
	r.bad = listing(r.bad, index, c.bad, !c.bad.Empty())
	r.splits = listing(r.splits, index, c.split, c.split != nil)
	if blank {
		r.joinRuns(at + 1)
		r.joinRuns(at)
	}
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
		bad: maps.Clone(r.bad), splits: maps.Clone(r.splits), digest: r.digest, blocks: r.blocks, chunks: r.chunks, blanks: r.blanks, hollow: r.hollow}
}
