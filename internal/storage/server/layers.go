package server

import (
	"golang.org/x/sync/errgroup"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/storage/store"
)

// runsAtOnce bounds the reads of the disk that one request makes at a time.
const runsAtOnce = 16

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
	blocks := buf.Get(size)
	var reads errgroup.Group
	reads.SetLimit(runsAtOnce)
	for rest := blocks.B; len(runs) > 0; runs = runs[1:] {
		run, part := runs[0], rest[:runs[0].Size]
		rest = rest[run.Size:]
		if u.s.store.TryRead(u.id, run.Offset, part) {
			continue
		}
		reads.Go(func() error {
			data, err := u.readPatiently(run.Offset, run.Size)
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
