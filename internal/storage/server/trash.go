package server

import (
	"sync"

	"causeway/internal/cluster"
)

// trash knows which volumes are in it. Only the order of copies depends on that.
// The catalog knows too, but only once a delta's copies have started, and not under a unit's lock.
type trash struct{ volumes sync.Map }

func (t *trash) learn(d *cluster.Delta) {
	for _, v := range d.Described {
		if v.InTrash {
			t.volumes.Store(v.ID, true)
		} else {
			t.volumes.Delete(v.ID)
		}
	}
	for _, id := range d.DeletedVolumes {
		t.volumes.Delete(id)
	}
}

func (t *trash) has(u cluster.UnitID) bool {
	_, found := t.volumes.Load(u.Volume())
	return found
}
