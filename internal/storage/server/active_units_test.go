package server

import (
	"slices"
	"testing"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
)

func TestReportsVisitOnlyTheUnitsThatHaveSomethingToSay(t *testing.T) {
	st, err := store.Open(disk.NewMem(1), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = st.Close() })
	s := &Server{id: 1, joined: 5, store: st}
	add := func(record cluster.Unit) *unit {
		u := newUnit(s, replica.RecordOf(record, nil))
		u.do(func(*replica.Replica) {})
		return u
	}
	expect := func(waits int, partners ...cluster.NodeID) {
		t.Helper()
		for range 2 {
			var status wire.Status
			s.activeUnits.report(&status)
			if active := len(s.activeUnits.activeUnits()); len(status.Waits) != waits || active != waits || !slices.Equal(s.partnerIDs(), partners) {
				t.Fatalf("%d units wait, %d are active, and the partners are %v; want %d and %v", len(status.Waits), active, s.partnerIDs(), waits, partners)
			}
		}
	}
	fresh := add(cluster.Unit{ID: cluster.UnitOf(1, 0), Epoch: 7, Born: 7, Primary: 2, Secondary: 1})
	add(cluster.Unit{ID: cluster.UnitOf(1, 1), Epoch: 7, Born: 7, Primary: 2, Secondary: 1})
	expect(0, 2)
	restarted := add(cluster.Unit{ID: cluster.UnitOf(2, 0), Epoch: 3, Born: 3, Primary: 3, Secondary: 1})
	expect(1, 2, 3)
	fresh.do((*replica.Replica).Stop)
	restarted.do((*replica.Replica).Stop)
	expect(0, 2)
}
