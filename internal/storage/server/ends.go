package server

import (
	"sync"

	"causeway/internal/cluster"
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
