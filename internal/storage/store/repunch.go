package store

import "causeway/internal/base/disk"

// keptBlocks returns, for each slot that a replay changes, the blocks that keep their space once the index has taken all of it.
// What the others contain is never read. A first slot keeps the space of blocks that are at home in the second, since a join on a full disk needs it.
// A block that is trimmed and then made bad gets no space back.
func (x *index) keptBlocks(replayed []effect) map[slot]Mask {
	changed, kept := changedSlots(replayed), map[slot]Mask{}
	if len(changed) == 0 {
		return nil
	}
	for _, u := range x.units {
		for _, r := range u.regions {
			for _, e := range r.entries {
				if trimmed, ok := changed[e.slot]; ok {
					c := r.expand(e)
					kept[e.slot] = c.blocks.Without(c.bad.And(trimmed))
				}
			}
			for index, second := range r.splits {
				if trimmed, ok := changed[second.slot]; ok {
					c := r.get(index)
					kept[second.slot] = c.blocks.Without(c.bad.And(trimmed)).And(second.homed)
				}
			}
		}
	}
	return kept
}

// changedSlots returns the slots that a replay changes, each with the blocks of its chunk that it trims.
func changedSlots(replayed []effect) map[slot]Mask {
	changed := map[slot]Mask{}
	for _, e := range replayed {
		if e.present {
			changed[e.slot] = changed[e.slot].Or(e.holes)
		}
		if e.split != nil {
			changed[e.split.slot] = changed[e.split.slot].Or(e.holes)
		}
	}
	return changed
}

// punchAgain frees the holes of the chunks that got their slots since the last checkpoint. Such a slot may have been
// punched just before, and a power loss can undo that: nothing would count its old blocks, or free them.
func (c *committer) punchAgain(replayed []effect, kept map[slot]Mask) error {
	punched := map[slot]bool{}
	for _, e := range replayed {
		blocks, inUse := kept[e.slot]
		if !e.placed || !e.present || !inUse || punched[e.slot] {
			continue
		}
		punched[e.slot] = true
		if err := c.blocks.punchBlocks(e.slot, blocks.not()); err != nil {
			return err
		}
	}
	return nil
}

// punchBlocks frees some blocks of a slot. Splitting an extent can itself need space.
// A trim must not wait for that, and a hole is never read, so they then keep theirs.
func (b *blockFiles) punchBlocks(s slot, blocks Mask) error {
	for first, n := range blocks.Runs() {
		if err := b.data[s%stripes].Punch(s.offset(first), int64(n)*blockSize); err != nil && !disk.Passing(err) {
			return err
		}
	}
	return nil
}
