package store

import "causeway/internal/storage/disk"

// punchAgain frees the holes of the chunks that got their slots since the last checkpoint. Such a slot may have been
// punched just before, and a power loss can undo that: nothing would count its old blocks, or free them.
//
// It goes by the index as the whole replay has left it, and what a hole contains is never read. Nor is a block that is not at home.
// A first slot keeps the room of those, since a join on a full disk needs it.
func (c *committer) punchAgain(replayed []effect) error {
	placed := map[slot]bool{}
	for _, e := range replayed {
		if e.placed && e.present {
			placed[e.slot] = true
		}
	}
	if len(placed) == 0 {
		return nil
	}
	for _, u := range c.index.units {
		for _, r := range u.regions {
			for _, e := range r.entries {
				if !placed[e.slot] {
					continue
				}
				if err := c.blocks.punchBlocks(e.slot, r.expand(e).blocks.not()); err != nil {
					return err
				}
			}
			for index, second := range r.splits {
				if !placed[second.slot] {
					continue
				}
				if err := c.blocks.punchBlocks(second.slot, r.get(index).blocks.And(second.homed).not()); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// punchBlocks frees some blocks of a slot. Splitting an extent can itself need room.
// A trim must not wait for that, and a hole is never read, so they then keep theirs.
func (b *blockFiles) punchBlocks(s slot, blocks Mask) error {
	for first, n := range blocks.Runs() {
		if err := b.data[s%stripes].Punch(s.offset(first), int64(n)*blockSize); err != nil && !disk.Passing(err) {
			return err
		}
	}
	return nil
}
