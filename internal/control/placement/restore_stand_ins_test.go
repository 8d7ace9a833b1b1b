package placement

import (
	"slices"
	"testing"

	"causeway/internal/cluster"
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
	if now := f.Unit(u.ID); len(now.Aside) > 0 || now.Primary != u.Secondary {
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
