package server

import (
	"context"
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

func (s *Server) answerUsage(_ context.Context, _ cluster.Identity, q wire.Usage) ([]int64, wire.Code) {
	if q.Rows != nil {
		return s.rowsWithData(q.Units, *q.Rows)
	}
	bytes := make([]int64, len(q.Units))
	for i, id := range q.Units {
		switch {
		case q.Missing:
			bytes[i] = s.store.Shortfall(id).Blocks * cluster.BlockSize
		case q.Snapshot != 0:
			bytes[i] = s.snapshotBytes(id, q.Snapshot)
		default:
			bytes[i] = s.store.Stored(id)
		}
	}
	return bytes, wire.OK
}

// rowsWithData returns the sampled rows of a volume that some layer of these units stores a chunk of.
func (s *Server) rowsWithData(units []cluster.UnitID, sample wire.RowSample) ([]int64, wire.Code) {
	if !sample.Layout.Valid() || sample.Size <= 0 || sample.OneIn <= 0 {
		return nil, wire.Invalid
	}
	rows := map[int64]bool{}
	for _, id := range units {
		for region := range s.store.Regions(id) {
			for i, version := range s.store.Versions(id, region) {
				if version == 0 {
					continue
				}
				_, offset := cluster.SplitOffset((region*store.RegionChunks + int64(i)) * cluster.ChunkSize)
				if row := sample.Layout.VolumeOffset(id.Index(), offset) / sample.Size; sample.Has(row) {
					rows[row] = true
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(rows)), wire.OK
}
