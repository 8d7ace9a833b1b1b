package placement

import (
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
)

// holders names the servers of v's first unit.
func (f *fixture) holders() []string {
	u := f.UnitsOf(f.VolumeNamed("v").ID)[0]
	return f.Names([]cluster.NodeID{u.Primary, u.Secondary})
}

// restoreAroundAbsence restores a backup without v's servers, and then again with them: from the same backup, and from a new one.
func restoreAroundAbsence(t *testing.T, before func(*fixture) disks, between, check func(*fixture)) {
	for name, same := range map[string]bool{"the same backup": true, "a new backup": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2, 4, 1)
			f.must(create("v", 1))
			f.expect("a's write", f.session("/a"), 0)
			backup, away := f.Snapshot(), f.holders()
			first := before(f)
			f.restore(backup, first, away...)
			between(f)
			second := f.disks()
			for _, name := range away {
				second[name] = first[name]
			}
			if !same {
				backup = f.Snapshot()
			}
			f.restore(backup, second)
			check(f)
		})
	}
}

func TestASecondRestoreTakesTheSizeAndListsFromTheReturnedDisks(t *testing.T) {
	var size int64
	restoreAroundAbsence(t, func(f *fixture) disks {
		size = f.VolumeNamed("v").UnitSize
		f.must(Command{SetAccess: &SetAccess{Name: "v", Writers: []string{"w1"}}})
		return f.writtenBy(f.disks(), 1)
	}, func(f *fixture) {
		f.must(Command{ResizeVolume: &ResizeVolume{Name: "v", Size: 2 * size}})
	}, func(f *fixture) {
		if v := f.VolumeNamed("v"); v.Size != 2*size || !slices.Equal(v.Writers, []string{"w1"}) {
			f.t.Errorf("the volume is %+v", v)
		}
	})
}

func TestASecondRestoreKeepsABarThatOnlyTheReturnedDisksKnow(t *testing.T) {
	for name, goesOn := range map[string]bool{"nobody writes between": false, "the barred client writes between": true} {
		t.Run(name, func(t *testing.T) {
			restoreAroundAbsence(t, func(f *fixture) disks {
				f.expect("a's write", f.connect("/a").write(), 0)
				f.must(Command{Release: &owners.Release{Name: "v"}})
				b := f.connect("/b")
				f.expect("b's write", b.write(), 0)
				return f.writtenBy(f.disks(), b.Writer.Generation)
			}, func(f *fixture) {
				if goesOn {
					f.expect("a, of whose bar nothing knows", f.session("/a"), 0)
				}
			}, func(f *fixture) {
				f.expect("a's return", f.session("/a"), wire.Barred)
				f.expect("b's return", f.session("/b"), map[bool]wire.Refusal{true: wire.Unlisted}[goesOn])
			})
		})
	}
}

func TestAReturnedCopyShowsAWriterThatNoCatalogKnows(t *testing.T) {
	restoreAroundAbsence(t, func(f *fixture) disks {
		d, b := f.disks(), f.connect("/b")
		f.expect("b's write", b.write(), 0)
		return f.writtenBy(d, b.Writer.Generation)
	}, func(*fixture) {}, func(f *fixture) {
		f.expect("a's return", f.session("/a"), wire.Unlisted)
	})
}

func TestADoubtAboutTheLastWriterOutlastsASecondRestore(t *testing.T) {
	f := withVolume(t, false, 1)
	backup, a := f.Snapshot(), f.connect("/a")
	f.expect("a's write", a.write(), 0)
	d := f.disks()
	a.end(true)
	b := f.connect("/b")
	f.expect("b's write", b.write(), 0)
	f.restore(backup, f.writtenBy(d, b.Writer.Generation))
	for _, backup := range [][]byte{f.Snapshot(), backup} {
		f.restore(backup, f.writtenBy(f.disks(), b.Writer.Generation))
		f.expect("a's return", f.session("/a"), wire.Unlisted)
	}
}

func TestDataThatChangesWithoutAnOwnerOutdatesTheLastWriter(t *testing.T) {
	changes := map[string][]Command{
		"shared":    {{SetShared: &SetShared{Name: "v", Shared: true}}, {SetShared: &SetShared{Name: "v"}}},
		"undeleted": {trash("v"), {Undelete: &Undelete{Name: "v", ID: 1}}},
	}
	for name, change := range changes {
		for when, restoreAt := range map[string]int{" after": 0, " before": len(change)} {
			t.Run(name+when+" the restore", func(t *testing.T) {
				f := withVolume(t, false, 1)
				backup := f.Snapshot()
				f.expect("a's write to the older volume", f.session("/a"), 0)
				f.must(trash("v"))
				f.must(create("v", 1))
				f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/a"}})
				f.expect("a's write", f.session("/a"), 0)
				for _, c := range change[:restoreAt] {
					f.must(c)
				}
				f.restore(backup, f.writtenBy(f.disks(), 1))
				for _, c := range change[restoreAt:] {
					f.must(c)
				}
				f.expect("a's return", f.session("/a"), wire.Unlisted)
			})
		}
	}
}

func TestARestoreKeepsTheReadmissionOfTheLastWriter(t *testing.T) {
	f := withVolume(t, false, 1)
	f.connect("/a").end(false)
	f.expect("b's write", f.session("/b"), 0)
	backup := f.Snapshot()
	f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/a"}})
	f.expect("a's write", f.session("/a"), 0)
	f.restore(backup, f.writtenBy(f.disks(), 1))
	f.expect("a's return", f.session("/a"), 0)
}

func TestTheHeadThatAResyncLeavesShutsNoClientOut(t *testing.T) {
	f := withVolume(t, false, 1)
	backup, d := f.Snapshot(), f.disks()
	for _, name := range f.holders() {
		d[name].Holdings[0].Head = cluster.Head{Epoch: f.Epoch()}
	}
	f.restore(backup, d)
	f.expect("the first writer", f.session("/a"), 0)
}

func TestACopyThatIsSwappedAfterARestoreOutdatesTheLastWriter(t *testing.T) {
	f := newFixture(t, 2, 4, 1)
	f.must(create("v", 1))
	backup := f.Snapshot()
	f.expect("a's write", f.session("/a"), 0)
	d := f.writtenBy(f.disks(), 1)
	u := f.UnitsOf(1)[0]
	stray := f.neighbour(u.Primary).Name
	d.write(stray, u.ID, cluster.Head{Epoch: 1, Seq: 1})
	f.restore(backup, d)
	u = f.Unit(u.ID)
	f.must(Command{Accept: &Accept{Server: stray, Units: []Ref{u.Ref()}, Closed: true}})
	f.expect("a's return", f.session("/a"), wire.Unlisted)
}

func TestOnlyAServerThatARestoreGaveUpIsTakenBackAfterItsRemoval(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	backup, old := f.Snapshot(), f.disks()
	f.must(Command{Remove: "s1"})
	f.restore(backup, f.disks(), "s2")
	f.must(Command{Remove: "s2"})
	d := f.disks()
	d["s1"], d["s2"] = old["s1"], old["s2"]
	for _, backup := range [][]byte{f.Snapshot(), backup} {
		f.restore(backup, d)
		if f.Named("s1") != nil || f.Named("s2") == nil {
			t.Errorf("the servers are %v and %v", f.Named("s1"), f.Named("s2"))
		}
	}
}

func TestTheOldCopyOfAServerThatTheLogNoLongerListsWaits(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	f.must(create("v", 1))
	backup, away := f.Snapshot(), f.holders()
	old := f.writtenBy(f.disks(), 1)
	f.restore(backup, old, away[0])
	f.must(Command{Remove: away[0]})
	d := f.disks()
	d[away[0]] = old[away[0]]
	f.restore(backup, d, f.holders()...)
	if !f.UnitsOf(1)[0].Lost {
		t.Error("a copy that may lack writes is served")
	}
}

func TestARepeatAcrossARestoreGetsItsFirstOutcome(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	backup, deletion := f.Snapshot(), destroy("v")
	deletion.Request = 7
	f.must(create("v", 1))
	f.must(deletion)
	f.must(create("v", 1))
	f.restore(backup, f.disks())
	f.must(deletion)
	if f.VolumeNamed("v") == nil {
		t.Error("the repeat destroyed a namesake")
	}
}

func TestARefusalOutlastsARestore(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	backup, deletion := f.Snapshot(), destroy("v")
	deletion.Request = 7
	if f.do(deletion).Err == nil {
		t.Fatal("a volume that does not exist was deleted")
	}
	f.must(create("v", 1))
	f.restore(backup, f.disks())
	if f.do(deletion).Err == nil || f.VolumeNamed("v") == nil {
		t.Error("the repeat of a refused deletion acted")
	}
}
