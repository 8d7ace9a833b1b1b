package server

import (
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"causeway/internal/base/chores"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/storage/resync"
	"causeway/internal/storage/store"
)

const (
	// scrubNap is the longest that the scrub sleeps before it looks at its setting again.
	scrubNap = 5 * time.Second
	// scrubRecounts is how often a pass counts its chunks, which set its pace. The bytes in use miss those that are sparse.
	scrubRecounts = 16
	// The index is small, and all the units depend on it, so it is checked more often than they are.
	indexScrubEvery = time.Hour
	maxSuspects     = 64
)

// scrubber finds bad blocks before a client does.
type scrubber struct {
	s                            *Server
	passing, indexing, repairing chores.Chore

	owed           float64 // chunks that the passes are behind by
	indexCheckedAt time.Time
	suspects       chan suspect // chunks to scrub ahead of their turn
}

// pass checks all copies of every chunk that this server is primary for, spread evenly over ScrubEvery.
// Each takes a new random order, of the units and within each, so frequent restarts starve no chunk.
func (sc *scrubber) pass() {
	s := sc.s
	units := shuffled(s.allUnits())
	chunks, counted := sc.countChunks(units), time.Now()
	reckoned := counted
	skipped, cause := 0, error(nil)
	for u, chunk := range sc.chunks(units) {
		for sc.owed < 1 {
			if !wait.Sleep(s.ctx, scrubNap) {
				return
			}
			if time.Since(counted) >= s.settings().ScrubEvery/scrubRecounts {
				chunks, counted = max(chunks, sc.countChunks(units)), time.Now()
			}
			pass := max(chunks, 1, float64((s.store.Usage().Used-s.shards.Bytes())/cluster.ChunkSize))
			sc.owed += pass * float64(time.Since(reckoned)) / float64(s.settings().ScrubEvery)
			reckoned = time.Now()
		}
		sc.owed = min(sc.owed, max(chunks, 1)) - 1
		if s.unit(u.id) != u {
			continue
		}
		if err := u.scrubChunk(chunk); err != nil {
			skipped, cause = skipped+1, err
		}
	}
	if skipped > 0 && s.ctx.Err() == nil {
		s.log.Warn("this pass of the scrub could not check some chunks", "chunks", skipped, "last error", cause)
	}
}

func (sc *scrubber) countChunks(units []*unit) (n float64) {
	for range sc.chunks(units) {
		n++
	}
	return n
}

// checkIndex checks the files that only a start would otherwise read, if that is due.
func (sc *scrubber) checkIndex() {
	if time.Since(sc.indexCheckedAt) >= min(sc.s.settings().ScrubEvery, indexScrubEvery) {
		sc.s.store.CheckIndex()
		sc.indexCheckedAt = time.Now()
	}
}

func (u *unit) scrubChunk(chunk int64) error {
	found, err := u.checkChunk(u.s.pacer.Tend, chunk)
	if err == nil {
		u.s.counts.scrubbedBytes.Add(cluster.ChunkSize)
		u.s.counts.unreadable.Add(uint64(found.unreadable))
	}
	return err
}

// suspectChunk has a chunk scrubbed soon, since a read at offset failed after its client had been served.
// Beyond maxSuspects it does nothing: a later read or pass will meet the same blocks.
func (u *unit) suspectChunk(offset int64) {
	select {
	case u.s.scrubber.suspects <- suspect{u, offset / cluster.ChunkSize}:
		u.s.scrubber.repairing.Wake()
	default:
	}
}

type suspect struct {
	u     *unit
	chunk int64
}

func (sc *scrubber) repairSuspects() {
	for ctx := sc.s.ctx; len(sc.suspects) > 0 && ctx.Err() == nil; {
		c := <-sc.suspects
		if err := c.u.scrubChunk(c.chunk); err != nil && ctx.Err() == nil {
			sc.s.log.Warn("a read failed, and its chunk could not be repaired", "unit", c.u.id, "chunk", c.chunk, "error", err)
		}
	}
}

// chunks lists the stored chunks of the units that this server leads. It holds one region's list at a time.
func (sc *scrubber) chunks(units []*unit) iter.Seq2[*unit, int64] {
	s := sc.s
	return func(yield func(*unit, int64) bool) {
		for _, u := range units {
			if !u.ledBy(s.id) {
				continue
			}
			for _, region := range shuffled(s.storedRegions(u.id)) {
				for _, chunk := range shuffled(s.chunksIn(u.id, region)) {
					if !yield(u, chunk) {
						return
					}
				}
			}
		}
	}
}

// storedChunks lists a unit's chunks in order, beginning at from.
func (s *Server) storedChunks(id cluster.UnitID, from int64) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for _, region := range s.storedRegions(id) {
			if region < from/store.RegionChunks {
				continue
			}
			for _, chunk := range s.chunksIn(id, region) {
				if chunk >= from && !yield(chunk) {
					return
				}
			}
		}
	}
}

func (s *Server) storedRegions(id cluster.UnitID) []int64 {
	return slices.Sorted(maps.Keys(s.store.Regions(id)))
}

func (s *Server) chunksIn(id cluster.UnitID, region int64) (chunks []int64) {
	for i, version := range s.store.Versions(id, region) {
		if version != 0 {
			chunks = append(chunks, region*store.RegionChunks+int64(i))
		}
	}
	return chunks
}

func shuffled[T any](s []T) []T {
	rand.Shuffle(len(s), func(i, j int) { s[i], s[j] = s[j], s[i] })
	return s
}

// checked is what came of checking a chunk.
type checked struct {
	// fetched counts the missing blocks that were found, and unreadable the blocks that no copy gave.
	fetched, unreadable int
	// undecided is set if a copy may yet give one of those, and no current copy lists it as missing, or a replaced copy has not answered.
	undecided bool
	// doomed is as in readRepair.
	doomed []unprovenBlock
}

// checkChunk reads a chunk from every current copy's disk, within the budget, and repairs each
// from any that has its blocks. That includes the replaced copies that are named.
func (u *unit) checkChunk(pay resync.Payment, chunk int64, replaced ...cluster.NodeID) (found checked, err error) {
	began := time.Now()
	_, stored, _ := u.s.store.Chunk(u.id, chunk) // the read meets the same error
	defer pay(u.s.ctx, began, resync.CostOf(stored))
	from := chunk * cluster.ChunkSize
	err = u.holding(u.s.ctx, chunk, func() error {
		m, err := u.newReadRepair(from) // before the read, since what is read may be written to a secondary
		if err != nil {
			return err
		}
		m.replaced = replaced
		data, bad, late, err := u.s.verifyChunk(u.id, chunk)
		if err != nil {
			return err
		}
		defer data.Release()
		bad, err = m.restore(data.B, bad, true)
		found = checked{m.fetched, bad.Blocks.Count(), !bad.Failed.Without(m.listed).Empty() || m.unasked, m.doomed}
		if err == nil && late && found.unreadable > 0 { // nothing is known of them
			return errReadHangs
		}
		return err
	})
	return found, err
}
