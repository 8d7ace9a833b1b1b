package placement

import (
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestARestoreServesAPairWhoseMoveHasNotBegun(t *testing.T) {
	for _, c := range []struct {
		name          string
		gone          int
		listed, waits bool
	}{
		{"the target lists an empty copy", 1, true, false},
		{"the target lists nothing", 1, false, true},
		{"two servers are gone, which may have had it from the target", 2, true, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			f, u := withOneUnit(t, 2, 6)
			backup, head := f.Snapshot(), cluster.Head{Epoch: u.Epoch, Seq: 1}
			f.must(f.move(&u, u.Secondary, MoveEvacuate))
			moving, d := *f.Unit(u.ID), f.disks()
			for _, id := range []cluster.NodeID{u.Primary, u.Secondary} {
				d.write(f.Name(id), u.ID, head)
				d[f.Name(id)].Holdings[0].Doubts = wire.DoubtsOf(&moving.Unit, f.Name)
			}
			target := d[f.Name(moving.Target)]
			target.Holdings = nil
			if c.listed {
				target.Holdings = []wire.Holding{{Unit: u.ID, Empty: true, Standing: &wire.Standing{Epoch: moving.Epoch}}}
			}
			var gone []string
			for _, n := range slices.DeleteFunc(f.servers(), func(n *Node) bool { return moving.Holds(n.ID) })[:c.gone] {
				gone = append(gone, n.Name)
			}
			f.restore(backup, d, gone...)
			if now := f.Unit(u.ID); now.Lost != c.waits || !c.waits && now.Floor != head {
				t.Errorf("the unit is %+v", now)
			}
		})
	}
}
