package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// The copy lost chunks, and had a snapshot taken. It was then accepted once more, which only another server's catalog knows.
func TestARestoreDatesALossByTheCopyItself(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	loss, d := f.Epoch()+1, f.disks()
	snapshot, again := cluster.SnapshotID(loss+1), loss+2
	serving, quarantined := d[f.Name(u.Primary)], d[f.Name(u.Secondary)]
	serving.Catalog = nil
	serving.Holdings[0] = wire.Holding{Unit: u.ID, Head: cluster.Head{Epoch: again, Seq: 2}, Chunks: 1, Loss: loss}
	quarantined.Holdings[0] = wire.Holding{Unit: u.ID, Head: cluster.Head{Epoch: u.Epoch, Seq: 1}, Chunks: 1,
		Standing: &wire.Standing{Epoch: again, Accepted: again, Quarantined: true}}
	f.restore(f.Snapshot(), d)
	if u := f.Unit(u.ID); u.LostSnapshot(snapshot) || !u.LostSnapshot(cluster.SnapshotID(loss-1)) {
		t.Errorf("the unit is %+v", u)
	}
}
