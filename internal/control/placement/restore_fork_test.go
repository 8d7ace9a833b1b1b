package placement

import (
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// putBack gives the log two histories. Only v's secondary, which was away for the first, hears of the second.
// finish gets the disks, and in turn each log that a restore could start from.
func putBack(t *testing.T, lostEnd, since func(*fixture), finish func(f *fixture, log []byte, d disks)) {
	for _, from := range []string{"the exposed log", "a backup of it", "a backup of the lost end", "an older backup"} {
		t.Run(from, func(t *testing.T) {
			f := newFixture(t, 2, 4, 1)
			f.must(create("v", 1))
			f.must(Command{SetAccess: &SetAccess{Name: "v", Writers: []string{"10.0.0.0/8", "w1", "w2", "w3"}}})
			away, logs := f.holders()[1], map[string][]byte{"an older backup": f.Snapshot()}
			lostEnd(f)
			d, lost := f.disks(), f.Epoch()
			logs["a backup of the lost end"] = f.Snapshot()
			if err := f.Restore(logs["an older backup"]); err != nil {
				t.Fatal(err)
			}
			f.must(Command{Resume: &Resume{Skip: MinSkip, Await: true}})
			since(f)
			d[away], logs["a backup of it"] = f.disks()[away], f.Snapshot()
			f.must(Command{Seen: lost})
			logs["the exposed log"] = f.Snapshot()
			finish(f, logs[from], d)
		})
	}
}

func TestARestoreKeepsWhatEitherHistoryTookAwayOrAdded(t *testing.T) {
	change := func(revoked string, units int64, writers ...string) func(*fixture) {
		return func(f *fixture) {
			f.must(Command{RevokeNames: []string{revoked}})
			f.must(Command{SetAccess: &SetAccess{Name: "v", Writers: writers}})
			f.must(Command{ResizeVolume: &ResizeVolume{Name: "v", Size: units * f.VolumeNamed("v").UnitSize}})
		}
	}
	for name, c := range map[string]struct {
		lostEnd, since   func(*fixture)
		writers, revoked []string
	}{
		"only the lost end": {change("ann", 3, "w2", "w4"), func(*fixture) {}, []string{"w2", "w4"}, []string{"ann"}},
		"only since":        {func(f *fixture) { f.must(create("w", 1)) }, change("bob", 3, "w1", "w4"), []string{"w1", "w4"}, []string{"bob"}},
		"both":              {change("ann", 3, "w2", "w3"), change("bob", 2, "w1", "w3"), []string{"w3"}, []string{"ann", "bob"}},
	} {
		t.Run(name, func(t *testing.T) {
			putBack(t, c.lostEnd, c.since, func(f *fixture, log []byte, d disks) {
				f.restore(log, d)
				if v := f.VolumeNamed("v"); v.Units() != 3 || !slices.Equal(v.Writers, c.writers) {
					f.t.Errorf("the volume is %+v", v)
				}
				for _, name := range c.revoked {
					if !f.Revoked().Covers(cluster.Credential{Identity: cluster.Identity{Name: name}}) {
						f.t.Errorf("%s is no longer revoked", name)
					}
				}
			})
		})
	}
}

func TestARestoreKeepsTheBarsOfBothHistories(t *testing.T) {
	bar := func(tag string) func(*fixture) {
		return func(f *fixture) {
			f.must(Command{SetAccess: &SetAccess{Name: "v"}})
			f.expect("the write", f.connect(tag).write(), 0)
			f.must(Command{Release: &Release{Name: "v"}})
		}
	}
	putBack(t, bar("/a"), bar("/b"), func(f *fixture, log []byte, d disks) {
		f.restore(log, d)
		f.expect("a's return", f.session("/a"), wire.Barred)
		f.expect("b's return", f.session("/b"), wire.Barred)
	})
}

func TestARestoreWaitsForAServerThatOnlyTheLostEndHad(t *testing.T) {
	putBack(t, func(f *fixture) { f.must(f.start("added", "r1")) }, func(*fixture) {}, func(f *fixture, log []byte, d disks) {
		delete(d, "added")
		r := f.beginRestore(log, d).Rebuild
		if awaited := f.Awaited(r.Servers, r.Catalog); !slices.Equal(awaited, []string{"added"}) {
			f.t.Errorf("the restore waits for %v", awaited)
		}
	})
}

func TestALogThatWasPutBackDoesNotVouchForACopyThatItsLostEndDoubted(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	old, away, d := f.Snapshot(), f.Name(u.Secondary), f.disks()
	lost := f.Epoch() + 1
	h := &d[f.Name(u.Primary)].Holdings[0]
	h.Standing, h.Doubts = &wire.Standing{Epoch: lost}, &wire.Doubts{Lost: true}
	if err := f.Restore(old); err != nil {
		t.Fatal(err)
	}
	f.must(Command{Resume: &Resume{Skip: MinSkip, Await: true}})
	f.Unit(u.ID).Epoch = f.Epoch() // as when one of its servers starts
	d[away] = f.disks()[away]
	d.write(away, u.ID, cluster.Head{Epoch: u.Epoch, Seq: 1})
	f.must(Command{Seen: lost})
	f.restore(f.Snapshot(), d)
	if now := f.Unit(u.ID); !now.Lost {
		t.Errorf("the unit is %+v", now)
	}
}

func TestASecondRestoreKeepsARevocationThatOnlyTheReturnedDisksKnow(t *testing.T) {
	restoreAroundAbsence(t, func(f *fixture) disks {
		d := f.disks()
		f.must(Command{RevokeNames: []string{"ann"}})
		for _, name := range f.holders() {
			d[name] = f.disks()[name]
		}
		return d
	}, func(*fixture) {}, func(f *fixture) {
		if !f.Revoked().Covers(cluster.Credential{Identity: cluster.Identity{Name: "ann"}}) {
			f.t.Error("ann is no longer revoked")
		}
	})
}
