package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func withVolumeAtLevel6(t *testing.T) *fixture {
	f := withVolume(t, false, 1)
	f.p.Format = 6
	return f
}

func TestARestoreAcrossTheUpgradeKeepsTheFirstCommandAfterItsBackup(t *testing.T) {
	f := withVolumeAtLevel6(t)
	f.must(create("w", 1))
	f.connect("/reader").end(true)
	backup := f.Snapshot()
	f.must(Command{RenameVolume: &RenameVolume{Name: "w", To: "x", ID: 2}})
	d := f.disks()
	for _, in := range d {
		in.Catalog.Level = 7
	}
	f.restore(backup, d)
	if name := f.Volume(2).Name; name != "x" || f.Level() != cluster.OldestLevel {
		t.Errorf("at level %d the renamed volume is called %s", f.Level(), name)
	}
}

func TestTheUpgradeSparesAClientThatHasTheNewVolumeOpen(t *testing.T) {
	f := withVolumeAtLevel6(t)
	f.expect("its write to the old volume", f.session("/ws"), 0)
	f.must(trash("v"))
	f.must(create("v", 1))
	c := f.connect("/ws")
	f.must(Command{format: 7})
	f.expect("its first write", c.write(), 0)
	c.end(false)
	f.expect("its return", f.session("/ws"), 0)
}

func TestTheUpgradeOutdatesANamesakesClientsThatARestoreForgot(t *testing.T) {
	f := withVolumeAtLevel6(t)
	backup := f.Snapshot()
	f.expect("its write to the old volume", f.session("/a"), 0)
	f.must(trash("v"))
	f.must(create("v", 1))
	f.restore(backup, f.disks())
	f.must(Command{format: 7})
	f.expect("its return", f.session("/a"), wire.Unlisted)
}

func TestASecondRestoreLeavesANameWithTheVolumeThatHasHadItSince(t *testing.T) {
	f := withSharedV(t)
	backup, before := f.Snapshot(), f.disks()
	f.must(trash("v"))
	f.must(create("v", 1))
	away, after := f.holders(), f.disks()
	f.restore(backup, before, away...)
	f.must(Command{SetAccess: &SetAccess{Name: "v", Writers: []string{"w1"}}})
	second := f.disks()
	for _, name := range away {
		second[name] = after[name]
	}
	f.restore(backup, second)
	if _, restricted := f.Vouched(2); f.VolumeNamed("v").ID != 1 || !restricted {
		t.Errorf("the name is volume %d's, and the missed one is restricted: %v", f.VolumeNamed("v").ID, restricted)
	}
}

func TestARecoveredCloneInheritsNoMoreThanItsUnitsSay(t *testing.T) {
	const unit = 1 << 30
	f := withVolume(t, false, 2)
	parent := cluster.Parent{Volume: 1, Snapshot: f.takeLocked("s", 0)}
	d := f.disks()
	for _, in := range d {
		for i, reach := range []int64{unit, 0} {
			in.Holdings = append(in.Holdings, wire.Holding{Unit: cluster.UnitOf(2, i), Head: cluster.Head{Epoch: f.Epoch(), Seq: 1}, Since: f.Epoch(),
				Chunks: 1, End: cluster.BlockSize, Inherited: reach, Inherits: reach > 0})
		}
	}
	f.restore(f.Snapshot(), d)
	f.must(Command{StateSizes: &StateSizes{Name: "recovered-2", Size: 2 * unit, UnitSize: unit, Parent: parent}})
	if got := f.Volume(2).Inherited; got != unit {
		t.Errorf("it inherits %d bytes, want %d", got, unit)
	}
}

func TestARestoreWithNoCatalogsDoubtsANameThatALaterVolumeMayHaveHad(t *testing.T) {
	f := withSharedV(t)
	backup := f.Snapshot()
	f.must(trash("v"))
	f.must(create("v", 1))
	d := f.writtenBy(f.disks(), 1).editAll(func(h *wire.Holding) { h.Standing = nil })
	for _, in := range d {
		in.Catalog = nil
	}
	d.write("s1", cluster.UnitOf(2, 0), cluster.Head{Epoch: f.Epoch(), Seq: 1})
	f.restore(backup, d)
	f.expect("a client of the later volume", f.arrive("/new", asTool).answer.Refusal, wire.Unlisted)
}
