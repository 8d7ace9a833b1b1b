package store

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"causeway/internal/base/crew"
	"causeway/internal/base/disk"
	"causeway/internal/base/procs"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/writers"
)

// Store is safe for concurrent use. What it reports is durable: it includes
// each op that is Done, and perhaps some whose Done is about to run.
type Store struct {
	// beside is as in CountBeside.
	beside atomic.Int64

	allowed atomic.Uint32 // the format: see Allow
	format  atomic.Uint32 // that the durable manifest has

	fs      disk.FS
	log     *slog.Logger
	procs   *procs.Governor
	closers []io.Closer
	running bool // recovery is over

	queue  queue
	index  *index
	blocks blockFiles
	slots  allocator
	space  space
	done   workDone

	work    chan struct{} // wakes the committer
	freed   chan struct{} // wakes the reclaimer
	quit    chan struct{}
	workers sync.WaitGroup
	// hands stage writes, and finish fetches.
	hands  crew.Crew
	failed atomic.Pointer[error]
	// indexInDoubt has the next checkpoint write the whole index to a new file.
	indexInDoubt atomic.Bool
	// syncWanted has all the changes so far synced without delay.
	syncWanted atomic.Bool

	small, large fetchClass
	hits         atomic.Int32 // of TryRead, since the last miss
	readers      sync.WaitGroup
	shut         bool // under index.mu: no more readers
}

// Close finishes the ops that were submitted and unlocks the directory. It
// returns the store's failure, if any. Done must not call it.
func (s *Store) Close() error {
	s.queue.mu.Lock()
	again := s.queue.closed
	s.queue.closed = true
	s.queue.mu.Unlock()
	if again {
		return nil
	}
	close(s.quit)
	wait.Signal(s.work)
	s.workers.Wait()
	s.index.mu.Lock()
	s.shut = true
	s.index.mu.Unlock()
	s.readers.Wait()
	s.hands.Wait()
	return errors.Join(s.failure(), s.closeFiles())
}

func (s *Store) closeFiles() (err error) {
	for _, c := range slices.Backward(s.closers) {
		err = errors.Join(err, c.Close())
	}
	return err
}

func (s *Store) closing() bool {
	select {
	case <-s.quit:
		return true
	default:
		return false
	}
}

// fail stops the store for good, unless cause is nil.
func (s *Store) fail(cause error) {
	if cause != nil && s.failed.CompareAndSwap(nil, new(fmt.Errorf("%w: %w", ErrFailed, cause))) {
		s.log.Error("the store has stopped: check its disk, then restart the server", "error", cause)
	}
}

func (s *Store) failure() error {
	if err := s.failed.Load(); err != nil {
		return *err
	}
	return nil
}

// Usage is cheap enough to call for each write.
func (s *Store) Usage() Usage {
	u := s.space.usage(s.index.used() + s.beside.Load())
	u.Failed = s.failure() != nil
	return u
}

// Read fills p, whole blocks within one chunk. Holes and unknown units read as
// zeros. With a *CorruptError, the blocks that it does not list are filled in.
//
// No op that changes these blocks may be unfinished at any time during the
// call, or they may be reported corrupt. The chunk's other blocks may be changing.
func (s *Store) Read(u cluster.UnitID, off int64, p []byte) error {
	return orCorrupt(s.read(u, off, p, throughCache))
}

// Verify is a Read that takes the blocks and their checksums from the disk itself, whatever is cached.
func (s *Store) Verify(u cluster.UnitID, off int64, p []byte) error {
	return orCorrupt(s.read(u, off, p, diskOnly))
}

func orCorrupt(bad CorruptError, err error) error {
	if err == nil && !bad.Blocks.Empty() {
		return new(bad)
	}
	return err
}

// TryRead is a Read that does not wait for the disk. If it returns false, call Read.
func (s *Store) TryRead(u cluster.UnitID, off int64, p []byte) bool {
	bad, err := s.read(u, off, p, cacheOnly)
	hit := err == nil && bad.Blocks.Empty()
	if !hit {
		s.hits.Store(0)
	} else if s.hits.Load() < trustedHits {
		s.hits.Add(1)
	}
	return hit
}

func (s *Store) read(u cluster.UnitID, off int64, p []byte, from source) (CorruptError, error) {
	for {
		joined := s.index.joined.Load()
		c, missing, err := s.beginRead(u, off, len(p))
		if err != nil {
			return CorruptError{}, err
		}
		r := blockRead{blockFiles: &s.blocks, from: from, first: BlockIn(off), p: p, unset: c.bad}
		for home, asked := range homes(c.place, c.split, Span(r.first, len(p)/blockSize)) {
			r.slot, r.key = home.slot, keyOf(u, off/chunkSize, home)
			r.run(asked, c.blocks.And(asked), missing.And(asked))
		}
		s.readers.Done()
		if s.index.overtaken(chunkKey{u, off / chunkSize}, &c, joined) {
			continue
		}
		if r.wantsSync {
			s.syncWanted.Store(true)
			wait.Signal(s.work)
		}
		return r.bad, nil
	}
}

// beginRead returns a range's chunk, and its missing blocks. Unless it fails, the caller is one of readers.
func (s *Store) beginRead(u cluster.UnitID, off int64, size int) (c chunk, missing Mask, err error) {
	if !inUnit(off, int64(size)) || !inChunk(off, int64(size)) {
		return c, missing, fmt.Errorf("%w: a read of %d bytes at %d is not whole blocks within one chunk", ErrInvalid, size, off)
	}
	if err := s.failure(); err != nil {
		return c, missing, err
	}
	s.index.mu.RLock()
	defer s.index.mu.RUnlock()
	if s.shut {
		return c, missing, ErrFailed
	}
	s.readers.Add(1)
	if c = s.index.get(u, off/chunkSize); c.version != 0 {
		missing = s.index.units[u].missing.chunks[off/chunkSize].Blocks.And(Span(BlockIn(off), size/blockSize))
	}
	return c, missing, nil
}

// Chunk returns a chunk's version and the blocks that are not holes, without the disk.
func (s *Store) Chunk(u cluster.UnitID, index int64) (Version, Mask, error) {
	if index < 0 {
		return 0, Mask{}, fmt.Errorf("%w: there is no chunk %d", ErrInvalid, index)
	}
	c := s.index.lookup(u, index)
	return c.version, c.blocks, s.failure()
}

// State returns a unit's head and a copy of its writer table. Both are zero for an unknown unit.
func (s *Store) State(id cluster.UnitID) (cluster.Head, writers.Table) {
	s.index.mu.RLock()
	defer s.index.mu.RUnlock()
	if u := s.index.units[id]; u != nil {
		return u.head, u.writers.Clone()
	}
	return cluster.Head{}, writers.Table{}
}

// Terms returns the terms that a unit was last given.
func (s *Store) Terms(id cluster.UnitID) (terms cluster.Terms) {
	s.index.inspect(id, func(u *unit) { terms = u.terms })
	return terms
}

// PendingReplicas returns the pending replicas that a unit was last given.
func (s *Store) PendingReplicas(id cluster.UnitID) (pendingReplicas cluster.PendingReplicas) {
	s.index.inspect(id, func(u *unit) { pendingReplicas = u.pendingReplicas })
	return pendingReplicas
}

// Units lists the units, in order.
func (s *Store) Units() []cluster.UnitID {
	s.index.mu.RLock()
	defer s.index.mu.RUnlock()
	return slices.Sorted(maps.Keys(s.index.units))
}

// Regions returns a digest of the chunks' versions for each region that has a chunk present.
func (s *Store) Regions(id cluster.UnitID) map[int64]uint64 {
	s.index.mu.RLock()
	defer s.index.mu.RUnlock()
	digests := map[int64]uint64{}
	if u := s.index.units[id]; u != nil {
		for n, r := range u.regions {
			digests[n] = r.digest
		}
	}
	return digests
}

// Versions returns the versions of a region's RegionChunks chunks, or nil if none is present.
func (s *Store) Versions(id cluster.UnitID, region int64) []Version {
	s.index.mu.RLock()
	defer s.index.mu.RUnlock()
	u := s.index.units[id]
	if u == nil || u.regions[region] == nil {
		return nil
	}
	versions := make([]Version, RegionChunks)
	for e := range u.regions[region].each(0, RegionChunks) {
		versions[e.index] = e.version
	}
	return versions
}
