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

// The move has ended, and its target is gone. The old pair's catalogs cannot say so.
func TestACopyWithNoCatalogDoesNotShowThatItsUnitStayed(t *testing.T) {
	for name, rotten := range map[string]func(server, primary string) bool{
		"one has rotted":  func(server, primary string) bool { return server == primary },
		"all have rotted": func(string, string) bool { return true },
	} {
		t.Run(name, func(t *testing.T) {
			f, u := withOneUnit(t, 2, 6)
			backup := f.Snapshot()
			f.must(f.move(&u, u.Secondary, MoveEvacuate))
			moving, d := *f.Unit(u.ID), f.disks()
			for server, in := range d {
				if rotten(server, f.Name(u.Primary)) {
					in.Catalog, in.Holdings = nil, nil
				}
			}
			for _, id := range []cluster.NodeID{u.Primary, u.Secondary} {
				d.write(f.Name(id), u.ID, cluster.Head{Epoch: moving.Epoch, Seq: 1})
			}
			f.restore(backup, d, f.Name(moving.Target))
			if now := f.Unit(u.ID); !now.Lost {
				t.Errorf("the old pair is served: %+v", now)
			}
		})
	}
}
