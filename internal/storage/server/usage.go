package server

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

func (s *Server) answerUsage(_ context.Context, _ cluster.Identity, q wire.Usage) ([]int64, wire.Code) {
	bytes := make([]int64, len(q.Units))
	for i, id := range q.Units {
		switch {
		case q.Missing:
			bytes[i] = s.store.Shortfall(id).Blocks * cluster.BlockSize
		case q.RowChunks > 0:
			bytes[i] = s.rowsWithData(id, int64(q.RowChunks))
		case q.Snapshot != 0:
			bytes[i] = s.snapshotBytes(id, q.Snapshot)
		default:
			bytes[i] = s.store.Stored(id)
		}
	}
	return bytes, wire.OK
}

// rowsWithData cuts a unit into rows of so many chunks, and counts those that some layer stores a chunk of.
func (s *Server) rowsWithData(id cluster.UnitID, rowChunks int64) int64 {
	rows := map[int64]bool{}
	for region := range s.store.Regions(id) {
		last := int64(-1)
		for i, version := range s.store.Versions(id, region) {
			_, offset := cluster.SplitOffset((region*store.RegionChunks + int64(i)) * cluster.ChunkSize)
			if row := offset / cluster.ChunkSize / rowChunks; version != 0 && row != last {
				rows[row], last = true, row
			}
		}
	}
	return int64(len(rows))
}
