package server

import (
	"runtime"
	"testing"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
)

// docs/sizing.md allows 10 KiB for a copy. The collector lets the heap double, and a copy's part of the catalog and the sessions comes on top.
func TestACopyTakesNoMoreMemoryThanTheManualAllows(t *testing.T) {
	const copies, most = 20_000, 10<<10/2 - 1<<9
	st, err := store.Open(disk.NewMem(1), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = st.Close() })
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	s, before := &Server{id: 1, joined: 5, store: st, units: map[cluster.UnitID]*unit{}}, heap()
	for i := range copies {
		u := newUnit(s, replica.RecordOf(cluster.Unit{ID: cluster.UnitOf(1, i), Epoch: 7, Born: 7, Primary: 2, Secondary: 1}, nil))
		s.units[u.id] = u
		u.do(func(*replica.Replica) {})
	}
	each := (heap() - before) / int64(len(s.units))
	if t.Logf("each copy takes %d bytes", each); each > most {
		t.Errorf("that is over %d", most)
	}
}
