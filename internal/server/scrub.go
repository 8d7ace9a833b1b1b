package server

import (
	"iter"
	"math/rand/v2"
	"time"

	"causeway/internal/buf"
	"causeway/internal/cluster"
	"causeway/internal/store"
	"causeway/internal/wait"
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
			if err := u.scrubChunk(chunk); err != nil {
				s.log.Debug("chunk not scrubbed in this pass", "unit", u.id, "chunk", chunk, "error", err)
			}
		}
	}
}

// chunksToScrub lists the stored chunks of the units that this server leads. It holds one region's list at a time.
func (s *Server) chunksToScrub(units []*unit) iter.Seq2[*unit, int64] {
	return func(yield func(*unit, int64) bool) {
		for _, u := range units {
			u.mu.Lock()
			primary := u.rec.Primary == s.id && !u.dropped
			u.unlock()
			if !primary {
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

func (u *unit) scrubChunk(chunk int64) error {
	if err := u.s.pacer.spend(u.s.ctx, cluster.ChunkSize); err != nil {
		return err
	}
	from := chunk * cluster.ChunkSize
	return u.reading(u.s.ctx, from, from+cluster.ChunkSize, func() error {
		data := buf.Get(cluster.ChunkSize)
		defer data.Release()
		bad, err := u.s.readChunk(u.id, chunk, data.B)
		if err == nil {
			bad, err = u.mend(from, data.B, bad, true)
		}
		if err == nil {
			u.s.counts.scrubbedBytes.Add(cluster.ChunkSize)
			u.s.counts.unreadable.Add(uint64(bad.Count()))
		}
		return err
	})
}
