package manager

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

func TestAFloorFromAheadOfTheLogCountsOnlyFromACopy(t *testing.T) {
	simulate(t, func(f *fleet) {
		id, m := cluster.UnitOf(f.create("v", 1).Volume.ID, 0), f.leader()
		var u cluster.Unit
		m.View(func(s *placement.State) { u = s.Unit(id).Unit })
		behind := placement.New()
		m.takeFloors(behind, u.Primary, []wire.Floor{{Unit: id, Epoch: u.Epoch, Seq: 7}})
		m.takeFloors(behind, f.id("g1"), []wire.Floor{{Unit: id, Epoch: u.Epoch, Seq: 9}})
		time.Sleep(time.Second)
		m.View(func(s *placement.State) {
			if got := s.Unit(id).Floor.Seq; got != 7 {
				t.Errorf("the floor is %d, want 7", got)
			}
		})
	})
}

func TestPagesLeaveOutNoEarlyFloor(t *testing.T) {
	early := earlyFloors{}
	for i := range 3 * floorsPerEntry {
		early.add(earlyFloor{cluster.NodeID(1 + i%3), wire.Floor{Unit: cluster.UnitID(1 + i/3), Epoch: 1, Seq: 1}})
	}
	all, paged := early.list(), 0
	for next := cluster.UnitID(1); next != 0; {
		page := savedFloors{Early: earlyPage(all, next)}
		paged, next = paged+len(page.Early), page.nextPage()
	}
	if paged != 3*floorsPerEntry {
		t.Errorf("the pages have %d of %d", paged, 3*floorsPerEntry)
	}
}
