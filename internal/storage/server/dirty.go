package server

import (
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// mapper runs under the unit's lock, and returns the work of a Map. That may outlast the request's body.
func (u *unit) mapper(q *request) func() ([]wire.Extent, error) {
	since, wantsDirty := wire.ParseSince(q.Data.B)
	incomplete := u.replica.Incomplete()
	return func() ([]wire.Extent, error) {
		if incomplete && wantsDirty { // a hole would promise zeros
			return u.markDirty([]wire.Extent{{Length: q.IO.Length}}, q.IO.Offset, since, q.IO.Snapshot)
		}
		extents, err := u.extents(q.IO.Snapshot, q.IO.Offset, q.IO.Offset+q.IO.Length)
		if err != nil || !wantsDirty {
			return extents, err
		}
		return u.markDirty(extents, q.IO.Offset, since, q.IO.Snapshot)
	}
}

// markDirty splits a prefix of some extents where they begin or cease to differ between two snapshots.
func (u *unit) markDirty(extents []wire.Extent, at int64, since, until cluster.SnapshotID) (marked []wire.Extent, err error) {
	var written store.Mask
	chunk, next, steps := int64(-1), int64(0), 0
	for _, e := range extents {
		for end := at + e.Length; at < end; {
			if at/cluster.ChunkSize != chunk {
				chunk = at / cluster.ChunkSize
				written, next, err = u.s.store.Written(u.id, since, until, chunk)
				steps++
			}
			if err != nil || steps > mapSteps || len(marked) == wire.MapExtents {
				return marked, err
			}
			dirty, to := written.Has(store.BlockIn(at)), next*cluster.ChunkSize
			if !written.Empty() {
				to = at - at%cluster.BlockSize + cluster.BlockSize
				for to%cluster.ChunkSize != 0 && written.Has(store.BlockIn(to)) == dirty {
					to += cluster.BlockSize
				}
			}
			e.Length, e.Dirty = min(to, end)-at, dirty
			marked, at = wire.AppendExtent(marked, e), at+e.Length
		}
	}
	return marked, nil
}
