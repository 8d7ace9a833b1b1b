package manager

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

func TestAFloorFromAheadOfTheLogCountsOnlyFromACopy(t *testing.T) {
	simulateRounds(t, func(rt *roundTable) {
		u, behind := rt.unit, placement.New()
		rt.manager.takeFloors(behind, u.Primary, []wire.Floor{{Unit: u.ID, Epoch: u.Epoch, Seq: 7}})
		rt.manager.takeFloors(behind, rt.id(rt.another), []wire.Floor{{Unit: u.ID, Epoch: u.Epoch, Seq: 9}})
		rt.expectFloor(cluster.Head{Epoch: u.Epoch, Seq: 7})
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
