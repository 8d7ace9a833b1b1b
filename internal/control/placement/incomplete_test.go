package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestNoPartOfAVolumeOfUnknownSizeCountsAsNeverUsed(t *testing.T) {
	f := newFixture(t, 2, 2, 0)
	v := f.must(Command{CreateVolume: &CreateVolume{Name: "v", Size: 1 << 20, UnitSize: 1 << 30}}).Volume
	f.volumes[v.ID].SizesUnknown = true
	u := f.UnitsOf(v.ID)[0]
	f.must(Command{Accept: &Accept{Server: f.Name(u.Primary), Units: []Ref{u.Ref()}, Copies: []wire.Holding{{Unit: u.ID}}}})
	if u = f.Unit(cluster.UnitOf(v.ID, 0)); u.LostEnd() != u.Size {
		t.Errorf("only the first %d bytes of %d count as lost", u.LostEnd(), u.Size)
	}
}

func (f *fixture) acceptAt(u *Unit, server cluster.NodeID, head cluster.Head) {
	h := wire.Holding{Unit: u.ID, Head: head, Empty: head == cluster.Head{}}
	f.must(Command{Accept: &Accept{Server: f.Name(server), Units: []Ref{u.Ref()}, Copies: []wire.Holding{h}}})
}

// incompleteUnit makes a volume that ends inside a chunk, and accepts an empty copy of its only unit.
func (f *fixture) incompleteUnit() *Unit {
	v := f.must(Command{CreateVolume: &CreateVolume{Name: "v", Size: 3 << 19, UnitSize: 1 << 30}}).Volume
	u := f.UnitsOf(v.ID)[0]
	u.Lacking = true
	f.acceptAt(u, u.Primary, cluster.Head{})
	if u.LostEnd() != v.Size {
		f.t.Fatalf("the first %d bytes count as lost, want %d", u.LostEnd(), v.Size)
	}
	return u
}

func TestChangingBackLeavesGrownBytesAsZeros(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	u := f.incompleteUnit()
	accepted, lost := u.Primary, u.LostEnd()
	f.must(Command{ResizeVolume: &ResizeVolume{Name: "v", Size: 8 << 20}})
	f.acceptAt(u, u.Quarantined[0].Server, cluster.Head{Epoch: 1, Seq: 1})
	f.acceptAt(u, accepted, cluster.Head{Epoch: 2, Seq: 1})
	if u.LostEnd() != lost {
		t.Errorf("the first %d bytes count as lost, and before only %d did", u.LostEnd(), lost)
	}
}

func TestMissingBlocksBeyondAVolumesEndDoNotGrowItInARestore(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	u := f.incompleteUnit()
	size, primary, disks := f.VolumeNamed("v").Size, f.Name(u.Primary), f.disks()
	disks.write(primary, u.ID, cluster.Head{Epoch: u.Epoch, Seq: 1})
	disks[primary].Holdings[0].End = 2 * cluster.ChunkSize
	f.restore(f.Snapshot(), disks)
	if got := f.VolumeNamed("v").Size; got != size {
		t.Errorf("the volume had %d bytes, and has %d", size, got)
	}
}
