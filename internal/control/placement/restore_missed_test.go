package placement

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
	"causeway/internal/control/snapshots"
)

func (f *fixture) changeSnapshotsOfV(c snapshots.Command) {
	f.t.Helper()
	c.Volume = 1
	f.must(Command{Snapshots: &c})
}

func (f *fixture) takeLocked(name string, lock time.Duration) cluster.SnapshotID {
	f.t.Helper()
	q := snapshots.Request{Name: name, Lock: lock}
	f.changeSnapshotsOfV(snapshots.Command{Begin: &q})
	id := f.SnapshotsOf(1).IDs(cluster.SnapshotPending)[0]
	f.changeSnapshotsOfV(snapshots.Command{Ready: &snapshots.Ready{Request: q, ID: id}})
	return id
}

// editAll changes every copy on the disks.
func (d disks) editAll(edit func(*wire.Holding)) disks {
	for _, in := range d {
		for i := range in.Holdings {
			edit(&in.Holdings[i])
		}
	}
	return d
}

func hasDetail(d *Decision, kind fact.Kind) bool {
	return slices.ContainsFunc(d.Details, func(f fact.Fact) bool { return f.Kind == kind })
}

// missOnOneServer restores without a server that alone has heard of a command, and holds no copy of v.
// It returns a function that restores again with it.
func (f *fixture) missOnOneServer(missed Command) (again func(disks) *Decision) {
	holders := f.holders()
	away := slices.DeleteFunc([]string{"s1", "s2", "s3", "s4"}, func(name string) bool { return slices.Contains(holders, name) })[0]
	backup, before := f.Snapshot(), f.disks()
	f.must(missed)
	after := f.disks()
	after[away].Catalog.Volumes = after[holders[0]].Catalog.Volumes
	f.restore(backup, before, away)
	return func(d disks) *Decision {
		d[away] = after[away]
		return f.restore(f.Snapshot(), d)
	}
}

func withSharedV(t *testing.T) *fixture {
	f := newFixture(t, 2, 4, 1)
	f.must(create("v", 1))
	f.must(Command{SetShared: &SetShared{Name: "v", Shared: true}})
	return f
}

func TestASecondRestoreLeavesASharedVolumeThatHasBeenWritten(t *testing.T) {
	for _, missed := range []Command{trash("v"), {RenameVolume: &RenameVolume{Name: "v", To: "w", ID: 1}}} {
		f := withSharedV(t)
		again := f.missOnOneServer(missed)
		c := f.arrive("/a", asTool)
		again(f.disks().editAll(func(h *wire.Holding) {
			h.Head, h.Empty, h.Generation, h.Written = cluster.Head{Epoch: h.Standing.Epoch, Seq: 1}, false, c.Writer.Generation, c.Writer.Generation
		}))
		if f.VolumeNamed("v") == nil {
			t.Errorf("the volume that was in use is now %+v, and the trash has %d", f.Volume(1), len(f.Trash()))
		}
	}
}

func TestARenameThatASecondRestoreTakesOutdatesTheClientsOfBothNames(t *testing.T) {
	f := withSharedV(t)
	again := f.missOnOneServer(Command{RenameVolume: &RenameVolume{Name: "v", To: "w", ID: 1}})
	decision := again(f.disks())
	vouched, restricted := f.Vouched(1)
	if f.VolumeNamed("w") == nil || !restricted || len(vouched) > 0 || !f.UnlistedOn("v").Written || !hasDetail(decision, fact.MissedRename) {
		t.Errorf("the volume is %s, restricted (%v) to %v, and the restore says %+v", f.Volume(1).Name, restricted, vouched, decision.Details)
	}
}

func TestASecondRestoreRevivesNoSnapshotOrLockThatTheFirstSaw(t *testing.T) {
	f := withSharedV(t)
	deleted, kept, extended := f.takeLocked("deleted", time.Minute), f.takeLocked("kept", time.Minute), f.takeLocked("extended", time.Minute)
	again := f.missOnOneServer(Command{Snapshots: &snapshots.Command{Volume: 1, Lock: &snapshots.Lock{ID: extended, For: time.Hour}}})
	f.stamp.Elapsed += 2 * time.Minute
	f.changeSnapshotsOfV(snapshots.Command{Delete: deleted})
	f.changeSnapshotsOfV(snapshots.Command{Pruned: &snapshots.Pruned{Gone: []cluster.SnapshotID{deleted}}})
	again(f.disks())
	set := f.SnapshotsOf(1)
	if ids := set.IDs(cluster.SnapshotReady); !slices.Equal(ids, []cluster.SnapshotID{kept, extended}) {
		t.Errorf("the snapshots are %+v", set.List)
	}
	for _, p := range set.List {
		if locked := p.LockedUntil > f.Clock(Stamp{}); locked != (p.ID == extended) {
			t.Errorf("%s is locked: %v", p.Name, locked)
		}
	}
}

func TestASecondRestoreTakesAMissedScheduleUnlessThereIsALaterOne(t *testing.T) {
	hourly, daily, none := cluster.Retention{Keep: [cluster.Periods]int{24}}, cluster.Retention{Keep: [cluster.Periods]int{0, 7}}, cluster.Retention{}
	for _, c := range []struct {
		first, missed, want cluster.Retention
		later               *cluster.Retention
	}{
		{first: none, missed: hourly, want: hourly},
		{first: daily, missed: none, want: none},
		{first: none, missed: hourly, later: &daily, want: daily},
		{first: daily, missed: hourly, later: &none, want: none},
	} {
		f := withSharedV(t)
		f.changeSnapshotsOfV(snapshots.Command{Schedule: &c.first})
		again := f.missOnOneServer(Command{Snapshots: &snapshots.Command{Volume: 1, Schedule: &c.missed}})
		if c.later != nil {
			f.changeSnapshotsOfV(snapshots.Command{Schedule: c.later})
		}
		again(f.disks())
		if got := f.SnapshotsOf(1).Schedule.Retention; got != c.want {
			t.Errorf("%+v: the schedule is %+v", c, got)
		}
	}
}

func TestOnlyOneRestoreClosesAVolumeForARollback(t *testing.T) {
	f := withVolume(t, false, 1)
	first, rolledBack := f.Snapshot(), f.Epoch()
	disks := func() disks { return f.disks().editAll(func(h *wire.Holding) { h.RolledBack = rolledBack }) }
	f.restore(first, disks())
	if !closed(f.Volume(1)) {
		t.Fatal("a rollback that no description has left the volume open")
	}
	f.must(Command{SetAccess: &SetAccess{Name: "v", Writers: []string{"w1"}}})
	for _, backup := range [][]byte{f.Snapshot(), first} {
		decision := f.restore(backup, disks())
		if v := f.Volume(1); !slices.Equal(v.Writers, []string{"w1"}) || hasDetail(decision, fact.HalfRolledBack) {
			t.Errorf("the writers are %v, and the restore says %+v", v.Writers, decision.Details)
		}
	}
	rolledBack = f.Epoch()
	f.restore(first, disks())
	if !closed(f.Volume(1)) {
		t.Error("a later rollback that no description has left the volume open")
	}
}

func TestARestoreTakesAParentOutOfTheTrashOnlyForACloneThatServes(t *testing.T) {
	for _, destructionKnown := range []bool{true, false} {
		f := withVolume(t, false, 1)
		f.must(cloneNamed("c", cluster.Parent{Volume: 1, Snapshot: f.takeLocked("s", 0)}))
		backup, before, clone := f.Snapshot(), f.disks(), *f.UnitsOf(2)[0]
		f.must(destroy("c"))
		f.must(trash("v"))
		d := f.disks()
		d.write("s1", clone.ID, cluster.Head{Epoch: clone.Epoch, Seq: 1})
		for name, in := range d {
			if !destructionKnown {
				in.Catalog.Destroyed, in.Catalog.DestroyedIn = before[name].Catalog.Destroyed, nil
			}
		}
		decision := f.restore(backup, d)
		saidInTrash, saidOut := hasDetail(decision, fact.StaysInTrash), hasDetail(decision, fact.ParentUndeleted)
		if f.inTrash(1) != destructionKnown || saidInTrash != destructionKnown || saidOut == destructionKnown {
			t.Errorf("the clone is known to be destroyed: %v; its parent is in the trash: %v; the restore says %+v", destructionKnown, f.inTrash(1), decision.Details)
		}
	}
}
