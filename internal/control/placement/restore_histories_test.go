package placement

import (
	"slices"
	"testing"

	"causeway/internal/cluster"
)

// restartManagers leaves a gap that is longer than the one that putBack does.
func (f *fixture) restartManagers(extra uint64) {
	f.must(Command{Resume: &Resume{Skip: 2*MinSkip + extra, Await: true}})
}

func (f *fixture) allow(writers ...string) {
	f.must(Command{SetAccess: &SetAccess{Name: "v", Writers: writers}})
}

func TestTwoHistoriesGiveTheirVolumesDifferentIDs(t *testing.T) {
	for name, destroy := range map[string]bool{"kept": false, "destroyed": true} {
		t.Run(name, func(t *testing.T) {
			var first *Unit
			putBack(t, func(f *fixture) {
				f.must(create("masters", 4))
				first = f.Unit(cluster.UnitOf(f.VolumeNamed("masters").ID, 0))
			}, func(f *fixture) {
				f.must(create("trial", 4))
				if destroy {
					f.must(Command{DeleteVolume: "trial"})
				}
			}, func(f *fixture, log []byte, d disks) {
				f.restore(log, d)
				masters, trial := f.VolumeNamed("masters"), f.VolumeNamed("trial")
				if masters == nil || masters.ID != first.ID.Volume() || f.Destroyed(masters.ID) || (trial == nil) != destroy {
					f.t.Errorf("the volumes are %+v and %+v", masters, trial)
				}
			})
		})
	}
}

func TestAForkIsDatedByTheFirstGapThatOneHistoryLacks(t *testing.T) {
	putBack(t, func(f *fixture) {
		f.allow("w2", "w3")
		f.restartManagers(MinSkip + 1000)
	}, func(f *fixture) {
		f.allow("w1", "w2", "w3", "w4")
		f.restartManagers(0)
	}, func(f *fixture, log []byte, d disks) {
		f.restore(log, d)
		if v := f.VolumeNamed("v"); !slices.Equal(v.Writers, []string{"w2", "w3"}) {
			f.t.Errorf("the writers are %v", v.Writers)
		}
	})
}

func TestTheChangesOfOneHistoryAreNoRivals(t *testing.T) {
	var early disks
	var backup []byte
	lostEnd := func(f *fixture) {
		f.allow("w2")
		early, backup = f.disks(), f.Snapshot()
		f.allow("w3")
	}
	check := func(f *fixture, log []byte, d disks) {
		f.restore(log, d)
		if v := f.VolumeNamed("v"); !slices.Equal(v.Writers, []string{"w3"}) {
			f.t.Errorf("the writers are %v", v.Writers)
		}
	}
	t.Run("a server stopped between them", func(t *testing.T) {
		putBack(t, lostEnd, func(*fixture) {}, func(f *fixture, log []byte, d disks) {
			for name, in := range d {
				if !slices.Contains(f.holders(), name) {
					in.Catalog = new(*early[f.holders()[0]].Catalog)
				}
			}
			check(f, log, d)
		})
	})
	t.Run("the backup was taken between them", func(t *testing.T) {
		putBack(t, lostEnd, func(*fixture) {}, func(f *fixture, _ []byte, d disks) { check(f, backup, d) })
	})
}

func TestARestoreKeepsTheDrainsOfBothHistories(t *testing.T) {
	drain := func(which int) func(*fixture) {
		return func(f *fixture) { f.must(Command{Drain: &Switch{Name: f.servers()[which].Name, On: true}}) }
	}
	putBack(t, drain(0), drain(1), func(f *fixture, log []byte, d disks) {
		f.restore(log, d)
		if !f.servers()[0].Draining || !f.servers()[1].Draining {
			f.t.Error("one history's drain is undone")
		}
	})
}

func TestARestoreKeepsTheEndOfADrainFromEitherHistory(t *testing.T) {
	for _, lostEnd := range []bool{false, true} {
		f := newFixture(t, 2, 4, 1)
		f.must(Command{Drain: &Switch{Name: "s1", On: true}})
		backup := f.Snapshot()
		history := func(extra uint64, undrain bool) disks {
			if err := f.Restore(backup); err != nil {
				t.Fatal(err)
			}
			f.restartManagers(extra)
			f.must(Command{Drain: &Switch{Name: "s1", On: !undrain}})
			return f.disks()
		}
		d := history(0, lostEnd)
		d["s2"] = history(1000, !lostEnd)["s2"]
		f.restore(backup, d)
		if f.Named("s1").Draining {
			t.Errorf("the drain is back (ended in the lost end: %v)", lostEnd)
		}
	}
}

func TestARestoreGivesNoServerTheDrainOfARemovedNamesake(t *testing.T) {
	putBack(t, func(f *fixture) {
		f.must(f.start("added", "r1"))
		f.must(Command{Drain: &Switch{Name: "added", On: true}})
		f.must(Command{Remove: "added"})
		f.must(f.start("added", "r1"))
	}, func(*fixture) {}, func(f *fixture, log []byte, d disks) {
		f.restore(log, d)
		if f.Named("added").Draining {
			f.t.Error("the new server is drained")
		}
	})
}

func TestARestoreKeepsTheSettingsOfBothHistories(t *testing.T) {
	var lost, since cluster.Settings
	putBack(t, func(f *fixture) {
		f.must(Command{Set: map[string]string{"trash-for": "30d"}})
		lost = f.p.Settings
	}, func(f *fixture) {
		f.must(Command{Set: map[string]string{"deadline": "9s"}})
		since = f.p.Settings
	}, func(f *fixture, log []byte, d disks) {
		for _, in := range d {
			in.Catalog.Settings = &lost
		}
		d[f.holders()[1]].Catalog.Settings = &since
		f.restore(log, d)
		want := lost
		want.Deadline = since.Deadline
		if f.p.Settings != want {
			f.t.Errorf("the settings are %+v", f.p.Settings)
		}
	})
}

// Each of two restores of one backup gives up the servers that the other has. A third has them all.
func TestTwoRestoresGiveTheirVolumesDifferentIDs(t *testing.T) {
	f := newFixture(t, 2, 4, 1)
	backup, before, after := f.Snapshot(), f.disks(), disks{}
	halves := [][]string{{"s1", "s2"}, {"s3", "s4"}}
	for i, name := range []string{"masters", "trial"} {
		finish := f.beginRestore(backup, before, halves[1-i]...)
		finish.Rebuild.Spread = uint16(100 * i)
		f.must(finish)
		f.must(create(name, 1))
		for _, server := range halves[i] {
			after[server] = f.disks()[server]
		}
	}
	f.restore(backup, after)
	if f.VolumeNamed("masters") == nil || f.VolumeNamed("trial") == nil {
		t.Errorf("the volumes are %+v and %+v", f.VolumeNamed("masters"), f.VolumeNamed("trial"))
	}
}

// The first restore sees a pair and serves it. The server that it gave up has a write that the pair never had.
func TestASecondRestoreSetsAReturnedCopyAsideThoughNoLossWasAccepted(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	backup, first := f.Snapshot(), f.disks()
	var away string
	for name := range first {
		if !slices.Contains(f.holders(), name) {
			away = max(away, name)
		}
	}
	pair := f.holders()
	first.write(away, u.ID, cluster.Head{Epoch: u.Epoch + 1, Seq: 9})
	for _, name := range pair {
		first.write(name, u.ID, cluster.Head{Epoch: u.Epoch, Seq: 1})
	}
	f.restore(backup, first, away)
	second := f.disks()
	second.write(f.Name(f.Unit(u.ID).Primary), u.ID, cluster.Head{Epoch: f.Epoch(), Seq: 1})
	second[away] = first[away]
	f.restore(backup, second)
	if now := f.Unit(u.ID); now.Lost || now.AsideOn(f.named[away].ID) == nil || now.AsideOn(f.named[away].ID).Spare {
		t.Errorf("the unit is %+v", now)
	}
}

func TestARestoreServesNoHalfFilledCopyThoughNoServerIsGone(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	d := f.disks()
	for _, name := range f.holders() {
		d.write(name, u.ID, cluster.Head{})
	}
	f.restore(f.Snapshot(), d)
	if now := f.Unit(u.ID); !now.Lost {
		t.Errorf("the unit is %+v", now)
	}
}

func TestTheDrainsOfTwoHistoriesLeaveTwoRacks(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	first := f.Named("s1")
	backup, d := f.Snapshot(), disks{}
	for i, name := range []string{first.Name, f.neighbour(first.ID).Name} {
		if err := f.Restore(backup); err != nil {
			t.Fatal(err)
		}
		f.restartManagers(uint64(i) * MinSkip)
		f.must(Command{Drain: &Switch{Name: name, On: true}})
		for _, server := range [][]string{{"s1", "s2"}, {"s3", "s4"}}[i] {
			d[server] = f.disks()[server]
		}
	}
	f.restore(backup, d)
	if draining := slices.DeleteFunc(f.servers(), func(n *Node) bool { return !n.Draining }); len(draining) != 1 {
		t.Errorf("%d servers of a rack of two are draining", len(draining))
	}
}
