package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
	"causeway/internal/control/snapshots"
)

func TestACopyFromBeforeAFlatteningGetsItsParentBack(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		f := withVolume(t, false, 1)
		parent := cluster.Parent{Volume: 1, Snapshot: f.takeLocked("s", 0)}
		f.must(cloneNamed("c", parent))
		u := f.UnitsOf(2)[0]
		server, early := u.Secondary, wire.Holding{Unit: u.ID, Head: cluster.Head{Epoch: u.Epoch, Seq: 1}}
		f.must(Command{Flattened: &Flattened{Volume: 2, Since: f.Epoch()}})
		delete(f.boots, f.Name(server)) // it returns on another disk
		f.must(f.restart(server))
		if deleted {
			f.changeSnapshotsOfV(snapshots.Command{Delete: parent.Snapshot})
			parent = cluster.Parent{}
		}
		risk := f.Risks(server, []cluster.UnitID{u.ID}, Copies{server: {u.ID: early}})[0]
		if told := risk.Loss.Kind == fact.RisksLostParent; told != deleted {
			t.Errorf("the snapshot is deleted: %v, and the risk is %+v", deleted, risk.Loss)
		}
		f.must(Command{Accept: &Accept{Server: f.Name(server), Units: []Ref{u.Ref()}, Copies: []wire.Holding{early}}})
		if got := f.Volume(2).Parent; got != parent || f.SnapshotsOf(1).List[0].Cloned == deleted {
			t.Errorf("the parent is %+v, want %+v; its snapshots are %+v", got, parent, f.SnapshotsOf(1).List)
		}
	}
}

func TestACopyFromBeforeAFlatteningGetsItsParentBackFromTheTrash(t *testing.T) {
	f := withVolume(t, false, 1)
	parent := cluster.Parent{Volume: 1, Snapshot: f.takeLocked("s", 0)}
	f.must(cloneNamed("c", parent))
	u := f.UnitsOf(2)[0]
	server, early := u.Secondary, wire.Holding{Unit: u.ID, Head: cluster.Head{Epoch: u.Epoch, Seq: 1}}
	f.must(Command{Flattened: &Flattened{Volume: 2, Since: f.Epoch()}})
	delete(f.boots, f.Name(server))
	f.must(f.restart(server))
	f.must(trash("v"))
	f.must(Command{Accept: &Accept{Server: f.Name(server), Units: []Ref{u.Ref()}, Copies: []wire.Holding{early}}})
	f.p.Clock.Now += 2 * f.Settings().TrashFor // it does not expire while it has a clone
	f.must(Command{})
	f.must(Command{Undelete: &Undelete{Name: "v"}})
	if got := f.Volume(2).Parent; got != parent {
		t.Errorf("the parent is %+v, want %+v", got, parent)
	}
}
