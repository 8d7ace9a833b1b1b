package server

import (
	"context"
	"sync"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
)

// volumeEnds knows how far each volume reaches into its units. Unlike the catalog, it may be asked under a unit's lock.
type volumeEnds struct{ volumes sync.Map }

func (e *volumeEnds) learn(d *cluster.Delta) {
	for _, v := range d.Described {
		if !v.SizesUnknown {
			e.volumes.Store(v.ID, &v.Volume)
		}
	}
	for _, id := range d.DeletedVolumes {
		e.volumes.Delete(id)
	}
}

// of returns zero for a volume that has not been described.
func (e *volumeEnds) of(id cluster.UnitID) int64 {
	found, ok := e.volumes.Load(id.Volume())
	if !ok {
		return 0
	}
	v := found.(*cluster.Volume)
	return v.Layout().Below(id.Index(), v.Size)
}

// replacesLastBlock reports whether a write has all that anybody can have written to the block in which it ends.
// The write holds that block, and no volume shrinks. So if the volume ends there once the leader has been asked, the rest is zeros.
func (u *unit) replacesLastBlock(write *wire.IO) (bool, error) {
	s := u.s
	if !replica.CoversLastBlock(write, s.catalog.ends.of(u.id)) {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, s.settings().StallAfter)
	defer cancel()
	end, err := s.member.UnitEnd(ctx, u.id)
	return err == nil && replica.CoversLastBlock(write, end), err
}
