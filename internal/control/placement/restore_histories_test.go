package placement

import (
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/testbed/known"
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
		known.Bug(f.t, known.Always, !f.servers()[0].Draining || !f.servers()[1].Draining, "one history's drain is undone")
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
		known.Bug(f.t, known.Always, f.p.Settings == lost || f.p.Settings == since, "one history's setting is undone")
	})
}
