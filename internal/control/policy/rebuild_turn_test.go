package policy

import (
	"testing"
	"time"

	"causeway/internal/control/placement"
)

// The rebalance's moves fill the new server's slots, and it is the best target for the rebuilds too.
// With a low cap, they take the whole cluster's.
func TestARebuildDoesNotWaitForARebalanceOfTheTrash(t *testing.T) {
	t.Parallel()
	leftOnOneCopy := func(rebalance bool, movesCluster string) (units int) {
		w := newWorld(t, 1, 4, 4, 1)
		w.must(&placement.Command{Set: map[string]string{"moves-cluster": movesCluster}})
		w.must(&placement.Command{CreateVolume: &placement.CreateVolume{Name: "big", Size: 24 << 35, UnitSize: 1 << 35}})
		w.volume("small", 8)
		for _, u := range w.state.UnitsOf(w.state.VolumeNamed("big").ID) {
			w.sizes[u.ID] = 1 << 35
		}
		w.must(&placement.Command{TrashVolume: &placement.TrashVolume{Name: "big"}})
		w.add("s5", "r5")
		w.run(10 * time.Second)
		if rebalance {
			w.must(&placement.Command{Rebalance: &placement.Switch{On: true}})
		}
		w.run(3 * time.Second)
		w.nodes[w.ids("s2")[0]].dead = true
		w.run(5 * time.Second)
		w.must(&placement.Command{DiskLost: "s2"})
		w.run(15 * time.Second)
		for _, u := range w.state.UnitsOf(w.state.VolumeNamed("small").ID) {
			if u.Degraded && u.Target == 0 {
				units++
			}
		}
		return units
	}
	if units := leftOnOneCopy(false, "8"); units > 0 {
		t.Fatalf("with no rebalance, the rebuilds of %d units have not begun", units)
	}
	if units := leftOnOneCopy(true, "256"); units > 0 {
		t.Errorf("the rebuilds of %d units wait for the new server, though others are free", units)
	}
	if units := leftOnOneCopy(true, "8"); units > 0 {
		t.Errorf("the rebuilds of %d units in use have not begun", units)
	}
}
