package placement

import (
	"reflect"
	"slices"
	"testing"

	"causeway/internal/cluster"
)

// changeEverything changes all that can change in v's record, and returns that.
func (f *fixture) changeEverything() cluster.Volume {
	before := *f.VolumeNamed("v")
	f.must(Command{ResizeVolume: &ResizeVolume{Name: "v", Size: before.Size + before.UnitSize}})
	f.must(setGroup("g", "w2"))
	f.must(Command{SetAccess: &SetAccess{Name: "v", Readers: []string{"r1"}, Writers: []string{"w1", "@g"}}})
	f.must(Command{SetShared: &SetShared{Name: "v", Shared: true}})
	f.must(f.start("s5", "r3"))
	f.must(Command{SetCopies: &SetCopies{Name: "v", Copies: 3}})
	f.must(Command{SetLimit: &SetLimit{Name: "v", Limit: cluster.Limit{IOPS: 100}}})
	swap := &txn{State: f.State, cmd: &Command{format: Format}}
	swap.takeBack(f.volumes[before.ID])
	v := f.volumes[before.ID]
	v.Parent, v.Inherited, v.Rollback = cluster.Parent{Volume: 9, Snapshot: 1}, before.Size, cluster.Rollback{Epoch: v.Swapped, Snapshot: 2, Units: 1}
	v.Flattened = cluster.Flattening{Epoch: v.Swapped, From: v.Parent}
	f.p.LastVolume++
	origin := cluster.ArchiveOrigin{ID: f.p.LastVolume, Key: 1, Volume: v.ID, Code: 6, Snapshot: 2, Size: before.Size}
	v.Archives = []cluster.Archive{{ArchiveOrigin: origin, State: cluster.ArchiveReady}}
	swap.putSet(&cluster.ShardSet{ID: cluster.SetOf(origin.ID, 0), Servers: make([]cluster.NodeID, origin.Code.Shards())}, v.ID)
	swap.close()
	f.must(Command{TrashVolume: &TrashVolume{Name: "v"}})
	f.must(Command{Undelete: &Undelete{Name: "v", As: "w"}})

	was, now := reflect.ValueOf(before), reflect.ValueOf(*f.Volume(before.ID))
	for i := range was.NumField() {
		name := was.Type().Field(i).Name
		if reflect.DeepEqual(was.Field(i).Interface(), now.Field(i).Interface()) && !slices.Contains([]string{"ID", "UnitSize", "Stripe", "SizesUnknown"}, name) {
			f.t.Fatalf("nothing here changes a volume's %s, so nothing shows that a restore keeps it", name)
		}
	}
	return *f.Volume(before.ID)
}

func (f *fixture) expectRecord(want cluster.Volume) {
	f.t.Helper()
	if got := *f.Volume(want.ID); !reflect.DeepEqual(got, want) {
		f.t.Errorf("the volume is %+v, want %+v", got, want)
	}
}

func TestARestoreKeepsEveryFieldOfAVolume(t *testing.T) {
	f := newFixture(t, 2, 4, 1)
	f.must(create("v", 1))
	backup := f.Snapshot()
	want := f.changeEverything()
	f.restore(backup, f.disks())
	f.expectRecord(want)
}

// unaware gives the disks of all but some servers no word of any volume.
func unaware(all disks, except []string) disks {
	for name, in := range all {
		if !slices.Contains(except, name) {
			in.Catalog.Volumes, in.Holdings = nil, nil
		}
	}
	return all
}

func TestASecondRestoreKeepsEveryFieldThatOnlyTheReturnedDisksKnow(t *testing.T) {
	var want cluster.Volume
	restoreAroundAbsence(t, func(f *fixture) disks {
		holders := f.holders()
		want = f.changeEverything()
		return unaware(f.disks(), holders)
	}, func(*fixture) {}, func(f *fixture) { f.expectRecord(want) })
}

func closed(v *cluster.Volume) bool {
	return slices.Equal(v.Readers, []string{cluster.Nobody}) && len(v.Writers) == 0
}

func editAccess(e AccessEdit) Command { return Command{SetAccess: &SetAccess{Name: "v", Edit: &e}} }

// The first restore's backup and disks are older than the second's backup.
func TestASecondRestoreKeepsWhatItsBackupAndTheCatalogsEachKnow(t *testing.T) {
	f := newFixture(t, 2, 4, 1)
	f.must(create("v", 1))
	f.must(editAccess(AccessEdit{AddWriters: []string{"first", "second", "kept"}}))
	older, before, size := f.Snapshot(), f.disks(), 2*f.VolumeNamed("v").Size
	f.must(Command{ResizeVolume: &ResizeVolume{Name: "v", Size: size}})
	f.must(editAccess(AccessEdit{Remove: []string{"first"}}))
	newer := f.Snapshot()
	f.restore(older, before)
	f.must(editAccess(AccessEdit{Remove: []string{"second"}}))
	f.restore(newer, f.disks())
	if v := f.VolumeNamed("v"); v.Size != size || !closed(v) {
		t.Errorf("the volume is %+v", v)
	}
}

func TestASecondRestoreGivesNoRemovedWriterItsAccessBack(t *testing.T) {
	restoreAroundAbsence(t, func(f *fixture) disks {
		f.must(editAccess(AccessEdit{AddWriters: []string{"kept", "removed-later"}}))
		return f.disks()
	}, func(f *fixture) {
		f.must(editAccess(AccessEdit{AddWriters: []string{"kept", "not-in-the-missed-lists"}}))
	}, func(f *fixture) {
		if v := f.VolumeNamed("v"); !closed(v) {
			f.t.Errorf("the readers are %v, and the writers %v", v.Readers, v.Writers)
		}
	})
}
