package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/known"
)

func TestTheUpgradeOutdatesADestroyedNamesakesClientsThatARestoreForgot(t *testing.T) {
	f := withVolumeAtLevel6(t)
	backup := f.Snapshot()
	f.expect("its write to the old volume", f.session("/a"), 0)
	f.must(Command{TrashVolume: &TrashVolume{Name: "v", Now: true}})
	f.must(create("v", 1))
	f.restore(backup, f.disks())
	f.must(Command{format: 7})
	known.Bug(t, known.Always, f.session("/a") == 0, "the old volume's client wrote to the new one")
}

func TestACloneThatWasRecoveredAtLevel6IsJoinedToItsParent(t *testing.T) {
	const unit = 1 << 30
	f := withVolumeAtLevel6(t)
	parent := cluster.Parent{Volume: 1, Snapshot: f.takeLocked("s", 0)}
	d := f.disks()
	for _, in := range d {
		in.Holdings = append(in.Holdings, wire.Holding{Unit: cluster.UnitOf(2, 0), Head: cluster.Head{Epoch: f.Epoch(), Seq: 1}, Since: f.Epoch(),
			Chunks: 1, End: cluster.BlockSize})
	}
	f.restore(f.Snapshot(), d)
	sizes := StateSizes{Name: "recovered-2", Size: unit, UnitSize: unit}
	f.must(Command{StateSizes: new(sizes)})
	f.must(Command{format: 7})
	sizes.Parent = parent
	t.Log("stating its parent gives:", f.do(Command{StateSizes: &sizes}).Err)
	known.Bug(t, known.Always, f.Volume(2).Parent != parent, "it still has none")
}
