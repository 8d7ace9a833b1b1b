package store

import (
	"cmp"
	"errors"
	"time"

	"causeway/internal/storage/disk"
)

// indexSlack is how far the index file may outgrow twice its content before it is rewritten.
const indexSlack = 256 << 10

// maxBrake is the longest that a full batch is held back. It is well below the time after which a disk counts as hung.
const maxBrake = 500 * time.Millisecond

// startCheckpoint takes a snapshot at the journal's end and saves it in the background.
func (c *committer) startCheckpoint() {
	size := c.index.wholeSize()
	whole := c.manifest.indexSize > 2*size+indexSlack && c.space.available() > size
	s, dirty, old, at := c.index.snapshot(whole), c.blocks.dirty, c.manifest, c.journal.next
	c.blocks.dirty = dirtySlots{}
	held, err := c.writeHeld()
	done := make(chan manifest, 1)
	c.checkpointed = done
	go func() {
		var m manifest
		if err = cmp.Or(err, held.wait()); err == nil {
			m, err = c.checkpoint(old, s, dirty, at)
		}
		if err != nil {
			c.fail(err)
			m = old
		}
		done <- m
	}()
}

// brake holds a batch back while a slow checkpoint runs, the longer the further
// the journal is past its turn, from 0 to 1. At 1 every write stops until the
// checkpoint ends, which partners would take for a hung disk.
func (c *committer) brake(past float64, size int64) {
	if past <= 0 || c.checkpointed == nil {
		return
	}
	wait := time.Duration(min(past*past, 1) * min(float64(size)/maxBatch, 1) * float64(maxBrake))
	select {
	case <-time.After(wait):
	case c.manifest = <-c.checkpointed:
		c.checkpointed = nil
	}
}

func (c *committer) awaitCheckpoint() {
	if c.checkpointed != nil {
		c.manifest, c.checkpointed = <-c.checkpointed, nil
	}
}

// checkpoint makes the journal before a position needless. Until its last step
// the old manifest stands, and all that it names is untouched. The block files
// may meanwhile take later records too: those are in the journal, and a replay
// does them again.
func (s *Store) checkpoint(old manifest, snap snapshot, dirty dirtySlots, at position) (m manifest, err error) {
	// Never repeated: after a failed sync, Linux may drop the data and report the next sync as good.
	if err := s.blocks.sync(dirty); err != nil {
		return m, err
	}
	base, open := old, s.fs.Open
	if snap.whole {
		base, open = manifest{generation: old.generation + 1}, s.fs.Create
	}
	base.replay = at
	err = s.withRoom(func() error {
		f, err := open(base.indexName())
		if err != nil {
			return err
		}
		m, err = base.appendIndex(f, snap)
		return errors.Join(err, f.Close())
	})
	if err == nil && snap.whole {
		err = s.fs.SyncDir()
	}
	if err == nil {
		err = s.withRoom(func() error { return m.write(s.fs) })
	}
	if err == nil && snap.whole {
		err = removeOldIndexes(s.fs, m)
	}
	return m, err
}

func removeOldIndexes(fs disk.FS, m manifest) error {
	names, err := fs.List()
	for _, name := range names {
		if isIndex(name) && name != m.indexName() {
			err = errors.Join(err, fs.Remove(name))
		}
	}
	return err
}
