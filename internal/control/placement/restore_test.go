package placement

import (
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// The log lost a volume's creation, and then gave its ID to another. The first one's data must not pass for the second's.
func TestRestoreMixesNoVolumesThatShareAnID(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	lost := f.Epoch() + 1
	f.must(Command{Resume: &Resume{Skip: MinSkip}})
	v := f.must(create("second", 1)).Volume
	f.must(Command{Seen: lost})

	first := cluster.Volume{ID: v.ID, Name: "first", Size: 1 << 20, UnitSize: 1 << 20}
	var r RestoreRequest
	for _, n := range f.Nodes() {
		in := Inventory{From: n.Identity, Inventory: wire.Inventory{Join: wire.Join{Cluster: f.Cluster(), Rack: n.Rack, Boot: 100}}}
		if !f.UnitsOf(v.ID)[0].Holds(n.ID) {
			in.Holdings = []wire.Holding{{Unit: cluster.UnitOf(v.ID, 0), Head: cluster.Head{Epoch: lost, Seq: 1}}}
			in.Catalog = &wire.Catalog{Epoch: lost, Volumes: []wire.Described{{Description: cluster.Description{Volume: first}, At: lost}}}
		}
		r.Servers = append(r.Servers, in)
	}
	f.must(f.finish(r))
	if err := f.Check(); err != nil || f.VolumeNamed("second") == nil || !f.UnitsOf(v.ID)[0].Lost {
		t.Errorf("the volume is %+v, and its unit %+v (%v)", f.Volume(v.ID), f.UnitsOf(v.ID)[0], err)
	}
}

func TestARebuildOfAnEarlierFormatIsRead(t *testing.T) {
	var got Rebuild
	if err := wire.Unmarshal(wire.Marshal(plainRebuild{Gone: []string{"s1"}}), &got); err != nil || len(got.Gone) != 1 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAPlannedRestoreKeepsWhatChangedOnItsWayAndActsOnce(t *testing.T) {
	f, _ := withOneUnit(t, 2, 4)
	backup := f.Snapshot()
	plan := f.beginRestore(backup, f.disks())
	managers := []cluster.Address{{Identity: cluster.Identity{Name: "m9", Role: cluster.Manager}, Addr: "m9:7400"}}
	f.must(Command{Managers: managers})
	f.must(plan)
	if !slices.Equal(f.Managers(), managers) || f.Restoring() {
		t.Errorf("the managers are %v, and restoring is %v", f.Managers(), f.Restoring())
	}
	f.refuse(plan, "nothing to finish")
	f.must(Command{Seen: f.Epoch() + 10})
	f.refuse(plan, "run the command again")
}

func TestARestoreWaitsForAServerThatReportedAndLeft(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	backup, d := f.Snapshot(), f.disks()
	f.must(f.start("added", "r1"))
	f.must(Command{RevokeNames: []string{"ann"}})
	added := *f.disks()["added"]
	q := f.hear(backup, d)
	q.Left = []Inventory{added}
	f.refuse(f.finish(q), "the disks of added have not been seen")
	q.Gone = []string{"added"}
	f.must(f.finish(q))
	f.expectRevoked("ann")
}
