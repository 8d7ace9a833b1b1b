package store

import (
	"errors"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/base/wait"
)

// A checkpoint that waits for space soon stops every op, and so also those that would free some. Two rules keep that from happening.
//
// The space that the index may come to need is not available, so the store is full before the index outgrows the disk.
//
// And a checkpoint that cannot fit does not begin. The space that it would have used up goes to the journal instead, which grows
// past its turn. The store is Spent meanwhile, so that space serves trims and deletions. Nothing is less safe for it:
// the journal has all that no checkpoint covers, and a restart replays it.

const (
	// indexCopies is how many times its size the index may take: two files take turns, and each grows to twice its content.
	indexCopies = 4
	// starvedRetry is how often the store looks whether a checkpoint fits again.
	starvedRetry = time.Second
	// maxOvertime bounds a journal file that grows past its turn, well within what a manifest can name.
	maxOvertime = 1 << 30
)

// indexReserve returns the space that the index may need beyond what its files have.
func (sp *space) indexReserve() int64 {
	return indexCopies*sp.indexSize.Load() - sp.indexFile.Load() - sp.spareIndex.Load()
}

// left returns all the space that there is at this moment, promised or not.
func (sp *space) left() int64 {
	sp.expire()
	sp.refresh()
	return sp.free.Load() + sp.ballastSize.Load()
}

// noteIndexSize runs after each batch.
func (c *committer) noteIndexSize() {
	c.space.indexSize.Store(c.besideChunks + c.index.tally.saved(c.hasRuns()))
}

// measureIndex is noteIndexSize, and also goes through the units.
func (c *committer) measureIndex() {
	const perUnit, perRegion, perItem = 256, 16, 64
	c.besideChunks = 0
	for _, u := range c.index.units {
		items := len(u.missing.chunks) + len(u.changes.Chunks) + max(len(u.recent.writes)-1, 0) // perUnit allows for the last write
		c.besideChunks += int64(perUnit + len(u.regions)*perRegion + items*perItem)
	}
	c.noteIndexSize()
}

// measureIndexFiles notes the space that they have. One that cannot be opened counts as having no more than is known.
func (s *Store) measureIndexFiles(m manifest) {
	sizeOf := func(m manifest) int64 {
		f, err := s.fs.Open(m.indexName())
		if err != nil {
			return 0
		}
		defer func() { _ = f.Close() }()
		size, _ := f.Size()
		return size
	}
	s.space.indexFile.Store(max(sizeOf(m), m.indexSize))
	s.space.spareIndex.Store(sizeOf(manifest{generation: m.generation - 1}))
	s.space.expire()
}

// freeIndexSpace runs at a start, and gives back what checkpoints that never ended have taken. That may be all the space there is.
func (c *committer) freeIndexSpace() error {
	defer c.measureIndexFiles(c.manifest)
	if err := removeOldIndexes(c.fs, c.manifest); err != nil {
		return err
	}
	f, err := c.fs.Open(c.manifest.indexName())
	if err != nil {
		return err
	}
	size, err := f.Size()
	if needed := indexSpaceFor(c.manifest.indexSize); err == nil && size > needed {
		err = errors.Join(f.Truncate(needed), f.Sync())
	}
	return errors.Join(err, f.Close())
}

// indexSpaceFor returns the size of an index file with so much content.
func indexSpaceFor(content int64) int64 { return (content/indexStep + 1) * indexStep }

// checkpointFits reports whether the disk has space for one. No checkpoint is running.
func (c *committer) checkpointFits() bool {
	if time.Now().Before(c.starvedUntil) {
		return false
	}
	fits := c.space.available() > 0 || c.changesFit() || c.readyToCompact()
	wasStarved := c.space.starved.Swap(!fits)
	if fits {
		return true
	}
	if !wasStarved {
		c.log.Warn("the disk has no space to save the index, so only reads and what frees space go on: trim or delete volumes, or enlarge the disk")
	}
	c.starvedUntil = time.Now().Add(starvedRetry)
	time.AfterFunc(starvedRetry, func() { wait.Signal(c.work) })
	return false
}

// changesFit reports whether the index file can take what has changed, given the headroom and the ballast too.
func (c *committer) changesFit() bool {
	has := c.space.indexFile.Load()
	most := has + c.space.left()
	changes := c.index.preview(false)
	changes.runs = c.hasRuns()
	var size int64
	for item := range changes.items() {
		size += int64(len(item))
		end := c.manifest.indexSize + size + (size/frameTarget+1)*frameHeader
		if end > has && indexSpaceFor(end) > most {
			return false
		}
	}
	return true
}

// overtime runs when the journal should turn. It waits until the checkpoint for that fits, or else the
// current file can be readied up to end. That leaves lastSpace, for a restart and for the checkpoint of a smaller index.
func (c *committer) overtime(end int64) (stays bool, err error) {
	err = c.withSpace(func() error {
		if c.failure() == nil {
			c.fail(c.raise())
		}
		if c.failure() != nil { // the turn reports it
			stays = false
			return nil
		}
		stays = !c.checkpointFits()
		switch {
		case !stays, end <= c.journal.current().filled:
			return nil
		case end > maxOvertime || c.space.left()-lastSpace < c.journal.fillsTo(end)-c.journal.current().size:
			return disk.ErrFull
		}
		return c.fill(end)
	})
	return stays, err
}
