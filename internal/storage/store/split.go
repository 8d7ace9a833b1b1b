package store

import (
	"iter"
	"os"
	"time"
)

// A large overwrite is written once, by redirect-on-write. Its chunk is split over two slots, and each block
// has its home in one of them, at its usual offset. The write is staged in the slot that is not its blocks' home,
// and its record then makes that their home. After a crash between the two, the old blocks are still at home.
// Every other op acts on each block in its home. journal/design/overwrites-once.md has the reasons.
//
// A chunk is split only for a while: see join.go.

// maxSplit bounds the chunks that are split, and so the space that they borrow.
const maxSplit = 256

// split is a chunk's second place. It never changes.
type split struct {
	place
	homed Mask // the blocks whose home is here, holes included
}

// second returns a chunk's second place, or else its only one.
func (c *chunk) second() place {
	if c.split == nil {
		return c.place
	}
	return c.split.place
}

// freeSlots gives up all of a chunk's slots.
func (c *chunk) freeSlots(free func(slot)) {
	if c.hasSlot() {
		free(c.slot)
	}
	if c.split != nil {
		free(c.split.slot)
	}
}

// homeOf returns the place of some blocks, and the chunk's other place, if they all have the same home.
func (c *chunk) homeOf(blocks Mask) (home, other place, together bool) {
	if c.split == nil || blocks.And(c.split.homed).Empty() {
		return c.place, c.second(), true
	}
	return c.split.place, c.place, blocks.Without(c.split.homed).Empty()
}

// homes yields each place of a chunk that is the home of some of these blocks, with those.
func homes(first place, s *split, blocks Mask) iter.Seq2[place, Mask] {
	return func(yield func(place, Mask) bool) {
		var there Mask
		if s != nil {
			there = blocks.And(s.homed)
		}
		if here := blocks.Without(there); !here.Empty() && !yield(first, here) {
			return
		}
		if !there.Empty() {
			yield(s.place, there)
		}
	}
}

// redirect takes a record that is redirected, and reports whether its place is new to the chunk.
func (c *chunk) redirect(r *record) (placed bool) {
	switch {
	case c.split == nil:
		c.split = &split{r.place, r.Blocks}
		return true
	case r.place == c.place:
		c.split = &split{c.split.place, c.split.homed.Without(r.Blocks)}
	default:
		c.split = &split{c.split.place, c.split.homed.Or(r.Blocks)}
	}
	return false
}

// eachPart calls f for each slot in which a record changes something, with as much of it as goes there.
func eachPart(r *record, e effect, f func(*record, effect) error) error {
	if e.split == nil {
		return f(r, e)
	}
	for home, blocks := range homes(e.place, e.split, r.Changed) {
		part, there := *r, e
		part.Changed, part.Bad = blocks, r.Bad.And(blocks)
		part.omit(blocks.not())
		there.place, there.split, there.holes = home, nil, e.holes.And(blocks)
		if err := f(&part, there); err != nil {
			return err
		}
	}
	return nil
}

// tryRedirect gives a large overwrite of chunk c its place, if it may be staged. The caller holds the queue's lock.
//
// No state that a crash can leave refers to the blocks there: the last record that did was durable before c showed
// otherwise, and no earlier task touches them. Nor can an earlier task free either slot.
func (s *Store) tryRedirect(t *task, c chunk) bool {
	q := &s.queue
	home, other, together := c.homeOf(t.Blocks)
	// A join stages any run of blocks, which must share no page with others.
	if !together || os.Getpagesize() != blockSize || s.space.copyOnWrite.Load() || !s.space.lends(chunkSize) {
		return false
	}
	for earlier := range q.touching(t.key()) {
		if earlier.replacesSlots() || !earlier.Changed.And(t.Blocks).Empty() {
			return false
		}
		if earlier.redirected && other == home {
			other = earlier.place
		}
	}
	if other == home {
		if c.blocks != fullMask || len(q.joins.written) >= maxSplit {
			return false
		}
		var found bool
		if other, found = s.slots.take(true); !found {
			return false
		}
	}
	t.place, t.redirected, t.staging, t.borrowed = other, true, true, t.Length
	q.joins.note(t.key(), time.Now())
	return true
}
