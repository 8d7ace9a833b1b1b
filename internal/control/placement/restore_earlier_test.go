package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/testbed/known"
)

// An earlier release gave its volumes no series.
func TestTwoVolumesThatAnEarlierReleaseGaveOneIDAreToldApart(t *testing.T) {
	c := newClash(t, func(*fixture) {})
	for _, in := range c.d {
		for i := range in.Catalog.Volumes {
			in.Catalog.Volumes[i].Series = 0
		}
	}
	c.refuse(c.beginRestore(c.backup["an older backup"], c.d), "gave one ID to")
	c.restore(c.backup["an older backup"], c.d, "s3", "s4")
	c.expectMasters()
}

func TestAVolumeOfAnEarlierReleaseMayHaveAnotherNameThanInTheBackup(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	f.volumeNames["v"].Series = 0
	backup := f.Snapshot()
	f.must(trash("v"))
	f.must(Command{Undelete: &Undelete{Name: "v", As: "w"}})
	notes := f.restore(backup, f.disks()).Details
	if f.VolumeNamed("w") == nil || f.Unit(u.ID).Lost || len(notes) > 0 {
		t.Errorf("the volume is %+v, and the notes %v", f.Volume(u.ID.Volume()), notes)
	}
}

// An earlier release's restores had no Leap, so two of one backup skipped to the same epoch.
func TestOppositeRestoresOfAnEarlierReleaseAreToldApart(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	halves := [][]string{f.Names([]cluster.NodeID{u.Primary, f.neighbour(u.Secondary).ID}), f.Names([]cluster.NodeID{u.Secondary, f.neighbour(u.Primary).ID})}
	backup, before, after := f.Snapshot(), f.disks(), disks{}
	for _, half := range halves {
		before.write(half[0], u.ID, cluster.Head{Epoch: u.Epoch, Seq: 1})
	}
	for i, half := range halves {
		f.restore(backup, before, halves[1-i]...)
		f.must(Command{Accept: &Accept{Server: half[0], Units: []Ref{f.Unit(u.ID).Ref()}}})
		for _, server := range half {
			after[server] = f.disks()[server]
			after[server].Catalog.Members, after[server].Catalog.Destroyed.Surveys = nil, nil
			after.write(server, u.ID, cluster.Head{Epoch: f.Epoch(), Seq: uint64(5 + i)})
		}
	}
	f.restore(backup, after)
	if !f.Unit(u.ID).Lost {
		t.Error("one side is served unasked")
	}
}

// An earlier release kept no list of destroyed volumes, and its restores skipped IDs.
func TestAVolumeThatAnEarlierReleaseDestroyedBeforeARestoreStaysDestroyed(t *testing.T) {
	f, _ := withOneUnit(t, 2, 4)
	backup := f.Snapshot()
	f.must(destroy("v"))
	f.restore(f.Snapshot(), f.disks())
	f.p.Format, f.p.Destroyed, f.p.DestroyedIn = 0, nil, nil
	f.must(Command{})
	f.restore(backup, f.disks())
	v := f.VolumeNamed("v")
	if v != nil && !f.UnitsOf(v.ID)[0].Lost {
		t.Error("the volume is served")
	}
	known.Bug(t, known.Always, v != nil, "the volume is listed again")
}
