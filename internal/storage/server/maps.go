package server

import (
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
)

// A Map moves no data, and yet takes memory and time. Any prefix of its range is a whole answer, so both are bounded.
const (
	// mapSteps bounds the work. A chunk that is zeroed takes one step, and one that must be gone through block by block takes more.
	mapSteps, blockwiseSteps = 1024, 16
	// mapsAtOnce leaves the other processors to reads and writes. A Map never waits for the disk.
	mapsAtOnce = 1
)

// startMap carries out a Map in the background.
func (u *unit) startMap(q *request) {
	s, mapRange := u.s, u.mapper(q)
	s.spawn(func() {
		var extents []wire.Extent
		err := s.maps.Acquire(s.ctx, 1)
		if err == nil {
			extents, err = mapRange()
			s.maps.Release(1)
		}
		u.do(func(r *replica.Replica) {
			q.Extents = extents
			r.ReadDone(&q.Request, readCode(err))
		})
	})
}

// extents maps a prefix of a range.
func (u *unit) extents(snapshot cluster.SnapshotID, from, to int64) ([]wire.Extent, error) {
	var extents []wire.Extent
	add := func(end int64, e wire.Extent) {
		e.Length = min(end, to) - from
		extents, from = wire.AppendExtent(extents, e), from+e.Length
	}
	parentEnd := u.s.store.Layers(u.id).Inherited
	for steps := 0; from < to && steps < mapSteps && len(extents) < wire.MapExtents; {
		chunk := from / cluster.ChunkSize
		covered, next, err := u.s.store.Written(u.id, 0, snapshot, chunk)
		var stored store.Mask
		if err == nil && !covered.Empty() {
			steps++
			stored, err = u.storedIn(snapshot, chunk)
		}
		switch inherited := store.Inherited(parentEnd, chunk, covered); {
		case err != nil:
			return nil, err
		case stored.Empty() && from >= parentEnd:
			add(next*cluster.ChunkSize, wire.Extent{Hole: true})
		case stored.Empty() && inherited.Empty():
			add((chunk+1)*cluster.ChunkSize, wire.Extent{Hole: true})
		case covered.Empty():
			steps += blockwiseSteps // the parent must map it
			add(min(next*cluster.ChunkSize, parentEnd), wire.Extent{Inherited: true})
		default:
			steps += blockwiseSteps
			for from < min((chunk+1)*cluster.ChunkSize, to) {
				block := store.BlockIn(from)
				e := wire.Extent{Hole: !stored.Has(block) && !inherited.Has(block), Inherited: inherited.Has(block)}
				add(from-from%cluster.BlockSize+cluster.BlockSize, e)
			}
		}
	}
	return extents[:min(len(extents), wire.MapExtents)], nil
}
