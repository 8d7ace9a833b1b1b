package placement

import (
	"testing"

	"causeway/internal/cluster"
)

func destroy(name string) Command { return Command{TrashVolume: &TrashVolume{Name: name, Now: true}} }

// Both servers of a volume that is newer than one backup are given up, and return for a restore of a later one.
func TestAVolumeThatARestoreSkippedIsNotDestroyed(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	monday := f.Snapshot()
	u := *f.UnitsOf(f.must(create("v", 1)).Volume.ID)[0]
	tuesday, first := f.Snapshot(), f.disks()
	pair := f.Names([]cluster.NodeID{u.Primary, u.Secondary})
	for _, name := range pair {
		first.write(name, u.ID, cluster.Head{Epoch: u.Epoch, Seq: 1})
	}
	f.restore(monday, first, pair...)
	if f.Destroyed(u.ID.Volume()) {
		t.Error("servers are told that it was destroyed")
	}
	second := f.disks()
	for _, name := range pair {
		second[name] = first[name]
	}
	f.restore(tuesday, second)
	if f.VolumeNamed("v") == nil || f.Unit(u.ID).Lost {
		t.Errorf("its unit is %+v", f.Unit(u.ID))
	}
}

func TestADestroyedVolumeDoesNotReturnWithADiskThatWasGivenUp(t *testing.T) {
	for name, sameBackup := range map[string]bool{"a new backup": false, "the same backup": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2, 4, 0)
			backup := f.Snapshot()
			id := f.must(create("v", 8)).Volume.ID
			away := f.disks()["s1"]
			f.must(destroy("v"))
			f.restore(backup, f.disks(), "s1")
			d := f.disks()
			d["s1"] = away
			if !sameBackup {
				backup = f.Snapshot()
			}
			f.restore(backup, d)
			if len(f.Volumes()) > 0 || !f.Destroyed(id) {
				t.Errorf("the volumes are %+v", f.Volumes())
			}
		})
	}
}

func TestRestoringABackupTwiceGivesNoIDOutTwice(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	backup := f.Snapshot()
	f.restore(backup, f.disks())
	first := f.must(create("v", 1)).Volume.ID
	f.must(destroy("v"))
	f.restore(backup, f.disks())
	if second := f.must(create("w", 1)).Volume.ID; second <= first || f.Destroyed(second) {
		t.Errorf("the IDs are %d and then %d", first, second)
	}
}

func TestAnEarlierReleasesSkippedIDsAreNotTakenForDestroyed(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	f.restore(f.Snapshot(), f.disks())
	f.must(create("kept", 1))
	gone := f.must(create("gone", 1)).Volume.ID
	f.must(destroy("gone"))
	f.p.Format, f.p.Destroyed = 0, nil
	f.must(Command{})
	if f.Destroyed(1) || !f.Destroyed(gone) {
		t.Errorf("the destroyed volumes are %v", f.p.Destroyed)
	}
}
