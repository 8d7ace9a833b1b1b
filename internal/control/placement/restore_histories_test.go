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
	f.order(Command{SetAccess: &SetAccess{Name: "v", Writers: writers}})
}

func TestTwoHistoriesGiveTheirVolumesDifferentIDs(t *testing.T) {
	var masters, trial cluster.VolumeID
	revert(t, func(f *fixture) { masters = f.must(create("masters", 4)).Volume.ID },
		func(f *fixture) { trial = f.must(create("trial", 4)).Volume.ID },
		func(f *fixture, _ []byte, _ disks) {
			if masters == trial {
				f.t.Errorf("both volumes have the ID %d", trial)
			}
		})
}

func TestAForkIsDatedByTheFirstGapThatOneHistoryLacks(t *testing.T) {
	revert(t, func(f *fixture) {
		f.order(Command{SetAccess: &SetAccess{Name: "v", Writers: []string{"w2", "w3"}}})
		f.restartManagers(MinSkip + 1000)
	}, func(f *fixture) {
		f.order(Command{SetAccess: &SetAccess{Name: "v", Writers: []string{"w1", "w2", "w3", "w4"}}})
		f.restartManagers(0)
	}, func(f *fixture, log []byte, d disks) {
		f.refuse(f.beginRestore(log, d), "a restore follows only one")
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
		revert(t, lostEnd, func(*fixture) {}, func(f *fixture, log []byte, d disks) {
			for name, in := range d {
				if !slices.Contains(f.holders(), name) {
					in.Catalog = new(*early[f.holders()[0]].Catalog)
				}
			}
			check(f, log, d)
		})
	})
	t.Run("the backup was taken between them", func(t *testing.T) {
		revert(t, lostEnd, func(*fixture) {}, func(f *fixture, _ []byte, d disks) { check(f, backup, d) })
	})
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
	if now := f.Unit(u.ID); now.Lost || now.QuarantinedOn(f.named[away].ID) == nil || now.QuarantinedOn(f.named[away].ID).Spare {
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
