package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

// Open locks a directory and recovers the store in it, or makes one if there is
// none. It reads the index and the journal, but no other data.
func Open(directory disk.FS, o Options) (*Store, error) {
	if o.Capacity < 0 {
		return nil, fmt.Errorf("%w: the capacity is negative", ErrInvalid)
	}
	lock, err := directory.Lock()
	if err != nil {
		return nil, fmt.Errorf("open the store: %w", err)
	}
	s := &Store{
		fs:     directory,
		procs:  o.Procs,
		small:  fetchClass{most: smallFetches},
		large:  fetchClass{most: largeFetches},
		log:    cmp.Or(o.Log, slog.New(slog.DiscardHandler)),
		space:  space{fs: directory, capacity: o.Capacity, start: time.Now(), ballastTurn: make(chan struct{}, 1)},
		blocks: blockFiles{dirty: dirtySlots{}, allocateFirst: o.Kind.AllocateFirst},
		slots:  allocator{stock: stock{wanted: make(chan struct{}, 1)}},
		work:   make(chan struct{}, 1),
		freed:  make(chan struct{}, 1),
		quit:   make(chan struct{}),
	}
	s.blocks.sums.setCacheSize(cmp.Or(o.SumCache, defaultSumCache))
	s.space.copyOnWrite.Store(o.Kind.CopyOnWrite)
	s.closers = append(s.closers, lock)
	c := &committer{Store: s, journal: &journal{}, turned: time.Now()}
	if err := c.recover(o); err != nil {
		return nil, errors.Join(fmt.Errorf("open the store: %w", err), s.closeFiles())
	}
	s.running = true
	s.queue.joins, s.queue.ahead.room = joinsIn(s.index), int(o.ReadAhead/chunkSize)
	s.workers.Go(c.run)
	s.workers.Go(s.keepJoining)
	s.workers.Go(s.reclaim)
	s.workers.Go(s.keepStocked)
	if o.Kind.MayShare {
		s.workers.Go(func() { s.watchSharing(sharingRest) })
	}
	return s, nil
}

func fixedNames() []string {
	names := []string{journalName(0), journalName(1), sumsName, ballastName}
	for stripe := range stripes {
		names = append(names, dataName(stripe))
	}
	return names
}

// Owns reports whether a file in the directory is part of the store.
func Owns(name string) bool {
	return name == manifestName || isIndex(name) || slices.Contains(fixedNames(), name)
}

// loadManifest returns the manifest of a store whose files all exist. A new
// store gets its manifest before any other file, so files without one are
// damage, and never taken for an empty store.
func loadManifest(directory disk.FS) (manifest, error) {
	m, err := readManifest(directory)
	if errors.Is(err, fs.ErrNotExist) {
		var names []string
		if names, err = directory.List(); err != nil {
			return m, err
		}
		if slices.ContainsFunc(names, Owns) {
			return m, damaged("%s is missing", manifestName)
		}
		m.version = formats[cluster.FirstLevel]
		err = m.write(directory)
	}
	if err != nil {
		return m, err
	}
	// A process that was killed may have left a manifest that is not durable yet.
	if err := directory.SyncDir(); err != nil || m.generation != 0 {
		return m, err
	}
	m = manifest{version: formats[cluster.FirstLevel], generation: 1, replay: position{seq: 1}}
	for _, name := range append(fixedNames(), m.indexName()) {
		f, err := directory.Create(name)
		if err != nil {
			return m, err
		}
		if name == journalName(0) || name == journalName(1) {
			err = f.Allocate(0, minJournalSize)
		} else if isIndex(name) {
			err = f.Allocate(0, indexStep)
		}
		if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
			return m, err
		}
	}
	if err := directory.SyncDir(); err != nil {
		return m, err
	}
	return m, m.write(directory)
}

func (c *committer) recover(o Options) (err error) {
	if c.manifest, err = loadManifest(c.fs); err != nil {
		return err
	}
	if err := c.mayConvert(o.MayConvert); err != nil {
		return err
	}
	if err = c.openFiles(); err == nil {
		err = c.loadIndex()
	}
	if errors.Is(err, fs.ErrNotExist) {
		return damaged("a file is missing (%v)", err)
	} else if err != nil {
		return err
	}
	if err := c.replay(); err != nil {
		return err
	}
	if c.journal.next.seq != c.manifest.replay.seq {
		c.noteDirt()
	}
	c.measureIndex()
	if err := c.raise(); err != nil {
		return err
	}
	if err := c.beginRunning(); err != nil {
		return err
	}
	return c.space.trimBallast(c.index.used())
}

// beginRunning fills the two places where a restart would look for the first batch, and says so in the manifest.
func (c *committer) beginRunning() error {
	if c.manifest.phase == running {
		return nil
	}
	if err := c.catchUp(); err != nil {
		return err
	}
	if err := c.withSpace(c.journal.fillStarts); err != nil {
		return err
	}
	return c.enter(running)
}

func (c *committer) openFiles() (err error) {
	open := func(name string) (f disk.File, size int64) {
		if err != nil {
			return nil, 0
		}
		if f, err = c.fs.Open(name); err == nil {
			c.closers = append(c.closers, f)
			size, err = f.Size()
		}
		return f, size
	}
	openDirect := func(how func(string) (disk.Direct, error), name string) (f disk.Direct) {
		if err != nil {
			return nil
		}
		if f, err = how(name); err == nil {
			c.closers = append(c.closers, f)
		}
		return f
	}
	reads, largeReads := c.fs.NewQueue(c.procs, c.log), c.fs.NewQueue(c.procs, c.log)
	c.closers = append(c.closers, reads, largeReads)
	openUncached := func(queue disk.Queue, name string) (f disk.Uncached) {
		if err == nil {
			f, err = queue.Open(name)
		}
		return f
	}
	for stripe := range stripes {
		c.blocks.data[stripe], c.blocks.reaches[stripe].size = open(dataName(stripe))
		if err == nil { // first, since every descriptor that is open by then would get the error too
			c.forgetWriteError(c.blocks.data[stripe])
		}
		c.blocks.uncached[stripe] = openUncached(reads, dataName(stripe))
		c.large.data[stripe] = openUncached(largeReads, dataName(stripe))
		c.blocks.direct[stripe] = openDirect(c.fs.OpenBulk, dataName(stripe))
	}
	c.blocks.sums.File, _ = open(sumsName)
	c.blocks.sums.uncached = openUncached(reads, sumsName)
	c.small.data, c.small.sums = c.blocks.uncached, c.blocks.sums.uncached
	c.large.sums = openUncached(largeReads, sumsName)
	if err == nil {
		err = restoreBallast(c.fs)
	}
	ballast, size := open(ballastName)
	c.space.ballast = ballast
	c.space.ballastSize.Store(size)
	for i := range c.journal.files {
		f := &c.journal.files[i]
		f.number, f.uncached = i, openUncached(reads, journalName(i))
		f.direct = openDirect(c.fs.OpenLog, journalName(i))
		f.filler = openDirect(c.fs.OpenDirect, journalName(i))
		f.File, f.size = open(journalName(i))
		f.size = pageOf(f.size)
		if err == nil && (f.size < minJournalSize || i == c.manifest.replay.file && f.size < c.manifest.replay.off) {
			err = damaged("%s is cut short", journalName(i))
		}
		if err == nil { // what a killed process wrote last must be durable before anyone sees it
			err = f.Sync()
		}
	}
	return err
}

func (c *committer) loadIndex() error {
	f, err := c.fs.Open(c.manifest.indexName())
	if err != nil {
		return err
	}
	c.forgetWriteError(f)
	if err = f.Evict(0, 0); err == nil {
		c.index, err = c.manifest.readIndex(f)
	}
	return errors.Join(err, f.Close())
}

// replay redoes the journal in two passes. The first changes only the index,
// so damage is found before anything is written. The second skips each record
// whose slot was freed later: that slot may by now hold a staged chunk, which
// the journal could not restore. For the same reason it spares the blocks that
// a later record staged in the same slot.
//
// A power loss can undo the freeing of the space that those records took. So what is free is found between the passes.
// The second writes only blocks that keep their space in the end, and frees only the others, since another program may take whatever is free.
func (c *committer) replay() error {
	var effects []effect
	lastFreed, staged := map[slot]int{}, stagedRuns{}
	each := func(f func(*record) error) error {
		return c.journal.scan(c.manifest.replay, c.manifest.phase, func(batch []byte) error { return eachRecord(batch, f) })
	}
	err := each(func(r *record) error {
		e := c.index.apply(r, func(s slot) { lastFreed[s] = len(effects) })
		staged.note(len(effects), r, e)
		effects = append(effects, e)
		return nil
	})
	if err != nil {
		return err
	}
	if err := c.journal.checkEnd(); err != nil {
		return err
	}
	if err := c.freeIndexSpace(); err != nil {
		return err
	}
	if err := c.prepareBlockFiles(effects); err != nil {
		return err
	}
	extent, err := c.blocks.extent()
	if err != nil {
		return err
	}
	if err := c.slots.rebuild(c.index, extent, uint16(mix(c.journal.next.seq))); err != nil {
		return err
	}
	kept := c.index.keptBlocks(effects)
	if err := c.punchAgain(effects, kept); err != nil {
		return err
	}
	n := -1
	return each(func(r *record) error {
		if n++; n == len(effects) {
			return damaged("the journal changed while it was read")
		}
		return eachPart(r, effects[n], func(r *record, e effect) error {
			if n < lastFreed[e.slot] {
				return nil
			}
			staged.spare(n, r, &e)
			e.holes = e.holes.Without(kept[e.slot])
			if !r.staged() {
				r.omit(kept[e.slot].not())
			}
			return c.withSpace(func() error { return c.blocks.apply(r, e) })
		})
	})
}

// forgetWriteError lets one restart do for all files, once a disk has been repaired.
//
// Linux keeps each file's write error until a sync has reported it, even to a later
// process. That error is about writes since the last checkpoint, all of which this start
// makes again. So here, and only here, a failed sync is no failure. The pages that were
// lost stay in the cache as if written: evict a range before writing it again.
func (c *committer) forgetWriteError(f disk.File) {
	if err := f.Sync(); err != nil {
		c.log.Warn("some writes failed before this start, and are made again from the journal", "error", err)
	}
}

// prepareBlockFiles clears what a failed disk may have left of the writes that a replay repeats.
func (c *committer) prepareBlockFiles(effects []effect) error {
	c.forgetWriteError(c.blocks.sums.File)
	for _, s := range slices.Sorted(maps.Keys(changedSlots(effects))) {
		if err := c.blocks.data[s%stripes].Evict(s.offset(0), chunkSize); err != nil {
			return err
		}
	}
	return c.blocks.sums.Evict(0, 0)
}
