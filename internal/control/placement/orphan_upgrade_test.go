package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestACloneThatWasRecoveredAtLevel6IsJoinedToItsParent(t *testing.T) {
	const unit = 1 << 30
	f := withVolumeAtLevel6(t)
	parent := cluster.Parent{Volume: 1, Snapshot: f.takeLocked("s", 0)}
	d := f.disks()
	for _, in := range d {
		in.Holdings = append(in.Holdings, wire.Holding{Unit: cluster.UnitOf(2, 0), Head: cluster.Head{Epoch: f.Epoch(), Seq: 1}, Since: f.Epoch(),
			Chunks: 1, End: cluster.BlockSize, Inherits: true, Inherited: unit})
	}
	f.restore(f.Snapshot(), d)
	sizes := StateSizes{Name: "recovered-2", Size: unit, UnitSize: unit}
	f.must(Command{StateSizes: new(sizes)})
	f.must(Command{format: 7})
	sizes.Parent, sizes.Orphan = parent, &Orphan{Volume: 2, ParentEnds: map[int]int64{0: unit}}
	f.must(Command{StateSizes: &sizes})
	if v := f.Volume(2); v.Parent != parent || v.Inherited != unit {
		t.Errorf("it inherits %d bytes from %v", v.Inherited, v.Parent)
	}
}
