package placement

import (
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
)

func TestAnAcceptanceAfterARestoreSetsAsideOnlyCopiesThatExist(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	gone, left := f.Name(u.Primary), f.Name(u.Secondary)
	d, head := f.disks(), cluster.Head{Epoch: u.Epoch, Seq: 1}
	d.write(gone, u.ID, head)
	d.write(left, u.ID, head)
	backup := f.Snapshot()
	f.restore(backup, d, gone)
	accept := &Accept{Server: left, Units: []Ref{f.Unit(u.ID).Ref()}, Copies: d[left].Holdings}
	f.must(Command{Accept: accept})
	if now := f.Unit(u.ID); len(now.Quarantined) > 0 || now.Primary != u.Secondary {
		t.Errorf("only %s has a copy, but the record is %+v", left, now)
	}

	// Here the copy that is passed over is a real one.
	other := f.neighbour(u.Primary)
	d.write(other.Name, u.ID, cluster.Head{Epoch: u.Epoch - 1, Seq: 1})
	for i := range d[left].Holdings {
		d[left].Holdings[i].Standing.Current = false
	}
	f.restore(backup, d, gone)
	accept.Units = []Ref{f.Unit(u.ID).Ref()}
	f.must(Command{Accept: accept})
	if now := f.Unit(u.ID); !slices.Equal(now.Retained(), []cluster.NodeID{other.ID}) {
		t.Errorf("%s's copy is not kept: %+v", other.Name, now)
	}
}

func TestACopyOfAnIncompleteUnitIsNotCalledWhole(t *testing.T) {
	f, u := withOneUnit(t, 2, 6)
	gone, heir := f.Names([]cluster.NodeID{u.Primary, u.Secondary}), f.neighbour(u.Primary)
	f.restore(f.Snapshot(), f.disks(), gone...)
	f.must(Command{Accept: &Accept{Server: heir.Name, Units: []Ref{f.Unit(u.ID).Ref()}, Copies: []wire.Holding{{Unit: u.ID, Empty: true}}}})
	d := f.disks()
	d.write(heir.Name, u.ID, cluster.Head{Epoch: f.Unit(u.ID).Epoch, Seq: 1})
	f.restore(f.Snapshot(), d, append(gone, f.Name(f.Unit(u.ID).Secondary))...)
	risks := f.Risks(heir.ID, []cluster.UnitID{u.ID}, Copies{heir.ID: {u.ID: d[heir.Name].Holdings[0]}})
	if len(risks) != 1 || risks[0].Loss.Kind != fact.RisksStillIncomplete {
		t.Errorf("the risks are %+v", risks)
	}
}
