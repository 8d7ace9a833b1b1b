package server

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
)

// runsAtOnce bounds the runs that one request reads by themselves at a time.
const runsAtOnce = 16

var errNotGathered = errors.New("some runs must be read by themselves")

// inOneLayer returns where a range of a snapshot is stored, if one layer has it all. The caller holds the range.
func (u *unit) inOneLayer(snapshot cluster.SnapshotID, from int64, size int) (stored int64, ok bool) {
	if len(u.replica.Layers().Layers) == 0 && snapshot == 0 {
		return from, true
	}
	var room [4]store.Run
	runs, err := u.s.store.Locate(room[:0], u.id, snapshot, from, size)
	if err != nil || len(runs) != 1 {
		return 0, false
	}
	return runs[0].Offset, true
}

// readLayers is readPatiently for a range of a snapshot. Each block is read, and repaired, in the layer that owns it.
func (u *unit) readLayers(snapshot cluster.SnapshotID, from int64, size int) (buf.Buf, error) {
	runs, err := u.s.store.Locate(nil, u.id, snapshot, from, size)
	if err != nil {
		return buf.Buf{}, err
	} else if len(runs) == 1 {
		return u.readPatiently(runs[0].Offset, size)
	}
	if blocks, ok := u.gather(runs, size); ok {
		return blocks, nil
	}
	return readEach(runs, size, u.readPatiently)
}

// gather reads runs from this disk in one go, or from the secondaries if it is late. It repairs nothing.
func (u *unit) gather(runs []store.Run, size int) (buf.Buf, bool) {
	s := u.s
	own := s.beginRead(s.gathering(runs), u.id, runs[0].Offset, size)
	if !s.gatherEndsInTime(own, size) {
		blocks, err := readEach(runs, size, func(offset int64, size int) (buf.Buf, error) {
			if data, ok := u.readElsewhere(own.running, offset, size); ok {
				return data, nil
			}
			return buf.Buf{}, errNotGathered
		})
		if err == nil {
			s.spawn(func() { u.outlastGather(own, runs) })
			return blocks, true
		}
	}
	blocks, _, err := s.result(own)
	if err != nil {
		blocks.Release()
		return buf.Buf{}, false
	}
	return blocks, true
}

// gathering returns the read of some runs. It fails with errNotGathered, whatever is wrong.
func (s *Server) gathering(runs []store.Run) storeRead {
	return func(id cluster.UnitID, _ int64, p []byte) error {
		if s.lostAny(id, runs) || !s.store.Gather(id, runs, p) {
			return errNotGathered
		}
		return nil
	}
}

// readingRuns is gathering, with a second try at each run by itself.
func (s *Server) readingRuns(runs []store.Run) storeRead {
	return func(id cluster.UnitID, _ int64, p []byte) error {
		if s.store.Gather(id, runs, p) {
			return nil
		}
		for _, run := range runs {
			if err := s.store.Read(id, run.Offset, p[:run.Size]); err != nil {
				return err
			}
			p = p[run.Size:]
		}
		return nil
	}
}

// lostAny is lostBlocks for runs.
func (s *Server) lostAny(id cluster.UnitID, runs []store.Run) bool {
	u := s.unit(id)
	return u != nil && get(u, func(r *replica.Replica) bool {
		return slices.ContainsFunc(runs, func(run store.Run) bool { return r.Lost(run.Offset) })
	})
}

// gatherEndsInTime waits as long as for any read, and longer in a queue that moves.
// A secondary gives each run for a call of its own, so asking it would make an overload ten times as dear.
func (s *Server) gatherEndsInTime(own *diskRead, size int) bool {
	stallAfter := s.settings().StallAfter
	patience := stallAfter / hedgeShare
	for waited, step := patience, patience; !own.endsWithin(step); waited += step {
		if waited >= stallAfter || !s.store.ReadsFlow(size, patience/2) {
			return false
		}
		step = patience / 4
	}
	return true
}

// outlastGather is outlast. A gather does not say which run has failed, so each is then read again.
func (u *unit) outlastGather(own *diskRead, runs []store.Run) {
	data, _, err := u.s.result(own)
	data.Release()
	for i := 0; i < len(runs) && errors.Is(err, errNotGathered); i++ {
		u.outlast(u.s.beginRead(u.s.store.Verify, u.id, runs[i].Offset, runs[i].Size), runs[i].Offset)
	}
}

// readEach reads runs side by side, and returns them end to end. After an error it starts no more.
func readEach(runs []store.Run, size int, read func(offset int64, size int) (buf.Buf, error)) (buf.Buf, error) {
	blocks := buf.Get(size)
	reads, failed := errgroup.WithContext(context.Background())
	reads.SetLimit(runsAtOnce)
	for rest := blocks.B; len(runs) > 0 && failed.Err() == nil; runs = runs[1:] {
		run, part := runs[0], rest[:runs[0].Size]
		rest = rest[run.Size:]
		reads.Go(func() error {
			data, err := read(run.Offset, run.Size)
			if err == nil {
				copy(part, data.B)
				data.Release()
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		blocks.Release()
		return buf.Buf{}, err
	}
	return blocks, nil
}

// storedIn returns the blocks of a snapshot's chunk that are neither holes nor zeroed.
func (u *unit) storedIn(snapshot cluster.SnapshotID, chunk int64) (stored store.Mask, _ error) {
	runs, err := u.s.store.Locate(nil, u.id, snapshot, chunk*cluster.ChunkSize, cluster.ChunkSize)
	for i := 0; i < len(runs) && err == nil; i++ {
		var blocks store.Mask
		_, blocks, err = u.s.store.Chunk(u.id, runs[i].Offset/cluster.ChunkSize)
		stored = stored.Or(blocks.And(store.Span(store.BlockIn(runs[i].Offset), runs[i].Size/cluster.BlockSize)))
	}
	return stored, err
}
