package server

import (
	"iter"
	"math/rand/v2"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/storage/store"
)

// scrubNap is the longest that the scrub sleeps before it looks at its setting again.
const scrubNap = 5 * time.Second

// scrub checks both copies of every chunk that this server is primary for,
// spread evenly over ScrubEvery. Each pass takes a new random order, so
// frequent restarts starve no unit.
func (s *Server) scrub() {
	var owed float64 // chunks
	for wait.Sleep(s.ctx, scrubNap) {
		units := s.allUnits()
		rand.Shuffle(len(units), func(i, j int) { units[i], units[j] = units[j], units[i] })
		var chunks float64
		for range s.chunksToScrub(units) {
			chunks++
		}
		for u, chunk := range s.chunksToScrub(units) {
			for owed < 1 {
				if !wait.Sleep(s.ctx, scrubNap) {
					return
				}
				pass := max(chunks, 1, float64(s.store.Usage().Used/cluster.ChunkSize))
				owed += pass * float64(scrubNap) / float64(s.settings().ScrubEvery)
			}
			owed = min(owed, max(chunks, 1)) - 1
			if s.unit(u.id) != u {
				continue
			}
			if _, unreadable, err := u.checkChunk(chunk); err != nil {
				s.log.Debug("chunk not scrubbed in this pass", "unit", u.id, "chunk", chunk, "error", err)
			} else {
				s.counts.scrubbedBytes.Add(cluster.ChunkSize)
				s.counts.unreadable.Add(uint64(unreadable))
			}
		}
	}
}

// chunksToScrub lists the stored chunks of the units that this server leads. It holds one region's list at a time.
func (s *Server) chunksToScrub(units []*unit) iter.Seq2[*unit, int64] {
	return func(yield func(*unit, int64) bool) {
		for _, u := range units {
			if !u.ledBy(s.id) {
				continue
			}
			for region := range s.store.Regions(u.id) {
				for i, version := range s.store.Versions(u.id, region) {
					if version != 0 && !yield(u, region*store.RegionChunks+int64(i)) {
						return
					}
				}
			}
		}
	}
}

// checkChunk reads a chunk on both copies, within the budget, and repairs each from any that has
// its blocks. It returns how many missing blocks it found, and how many blocks it could not get.
func (u *unit) checkChunk(chunk int64) (fetched, unreadable int, err error) {
	if err := u.s.pacer.Spend(u.s.ctx, cluster.ChunkSize); err != nil {
		return 0, 0, err
	}
	from := chunk * cluster.ChunkSize
	err = u.holding(u.s.ctx, chunk, func() error {
		m, err := u.newReadRepair(from) // before the read, since what is read may be written to the secondary
		if err != nil {
			return err
		}
		data, bad, err := u.s.readPromptly(u.id, from, cluster.ChunkSize)
		if err != nil {
			return err
		}
		defer data.Release()
		bad, err = m.restore(data.B, bad, true)
		fetched, unreadable = m.fetched, bad.Blocks.Count()
		return err
	})
	return fetched, unreadable, err
}
