package server

import (
	"testing"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
)

// The unit would come back empty, as the only current copy, and serve zeros.
func TestLateRecordDoesNotReviveADroppedUnit(t *testing.T) {
	st, err := store.Open(disk.NewMem(1), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = st.Close() })
	s := &Server{id: 1, applied: 5, store: st, units: map[cluster.UnitID]*unit{}, strays: map[cluster.UnitID]stray{}, droppedIn: map[cluster.UnitID]cluster.Epoch{}}
	s.deputies.init()
	id := cluster.UnitOf(1, 0)
	newUnit(s, replica.RecordOf(cluster.Unit{ID: id, Epoch: 7, Primary: 3, Secondary: 2, Degraded: true}, nil)).do((*replica.Replica).Remove)
	if s.adopt(replica.RecordOf(cluster.Unit{ID: id, Epoch: 6, Primary: 1, Secondary: 2, Degraded: true, Target: 3, Leaving: 1}, nil)); s.unit(id) != nil {
		t.Fatal("a record from before the unit left brought it back")
	}
}
