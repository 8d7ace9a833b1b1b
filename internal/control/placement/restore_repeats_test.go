package placement

import (
	"slices"
	"testing"

	"causeway/internal/cluster"
)

// unsavedBy runs a command, and returns the disks as a crash leaves them if the servers of a volume had saved nothing since.
func (f *fixture) unsavedBy(volume string, c Command) disks {
	before := f.disks()
	f.must(c)
	after := f.disks()
	for _, u := range f.UnitsOf(f.VolumeNamed(volume).ID) {
		for _, name := range []string{f.Name(u.Primary), f.Name(u.Secondary)} {
			after[name] = before[name]
		}
	}
	return after
}

func TestTheRepeatOfAChangeThatARestoreLostIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		volume string
		Command
	}{
		"access":   {"v", Command{SetAccess: &SetAccess{Name: "v", Writers: []string{"w1"}}}},
		"resize":   {"v", Command{ResizeVolume: &ResizeVolume{Name: "v", Size: 8192}}},
		"creation": {"new", create("new", 1)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2, 4, 0)
			f.must(Command{CreateVolume: &CreateVolume{Name: "v", Size: 4096, UnitSize: 1 << 20}})
			backup := f.Snapshot()
			c.Request = 7
			d := f.unsavedBy(c.volume, c.Command)
			f.restore(backup, d)
			f.expectUnknown(c.Command)
		})
	}
}

func TestARepeatDoesNotMakeAgainAChangeThatALaterOneReplaced(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	f.must(create("v", 1))
	backup, first := f.Snapshot(), Command{Request: 7, SetAccess: &SetAccess{Name: "v", Writers: []string{"w1"}}}
	f.must(first)
	f.must(Command{SetAccess: &SetAccess{Name: "v", Writers: []string{"w2"}}})
	for range 2 {
		f.restore(backup, f.disks())
		f.must(first)
		if v := f.VolumeNamed("v"); !slices.Equal(v.Writers, []string{"w2"}) {
			t.Errorf("the writers are %v", v.Writers)
		}
	}
}

func TestTheRepeatOfALostDeletionSparesANamesake(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	f.must(create("v", 1))
	backup, before, holders, deletion := f.Snapshot(), f.disks(), f.holders(), trash("v")
	deletion.Request = 7
	f.must(deletion)
	f.must(create("v", 1))
	d := f.disks()
	for _, name := range holders {
		d[name] = before[name]
	}
	f.restore(backup, d)
	if f.inTrash(1) {
		t.Fatal("the deletion was not lost")
	}
	if err, v := f.do(deletion).Err, f.VolumeNamed("v"); err == nil || v == nil || v.ID != 2 {
		t.Errorf("the repeat gives %v, and the namesake is %+v", err, v)
	}
}

func TestTheRepeatOfALostDeletionSparesANamesakeFromAfterTheRestore(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	f.must(create("v", 1))
	backup, deletion := f.Snapshot(), trash("v")
	deletion.Request = 7
	holders, before := f.holders(), f.disks()
	f.must(deletion)
	d := f.disks()
	for _, name := range holders {
		d[name] = before[name]
	}
	f.restore(backup, d)
	f.must(trash("v"))
	f.must(create("v", 1))
	f.expectUnknown(deletion)
}

func TestARepeatMakesNoSecondVolumeWhileTheFirstMayHaveData(t *testing.T) {
	for name, gone := range map[string]bool{"on servers that are gone": true, "that no catalog describes": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2, 4, 0)
			backup, creation := f.Snapshot(), create("v", 1)
			creation.Request = 7
			d, away := f.unsavedBy("v", creation), f.holders()
			if !gone {
				d.write(away[0], f.UnitsOf(1)[0].ID, cluster.Head{Epoch: f.Epoch(), Seq: 1})
				away = nil
			}
			f.restore(backup, d, away...)
			if err, v := f.do(creation).Err, f.VolumeNamed("v"); err == nil || v != nil {
				t.Errorf("the repeat gives %v, and the volume is %+v", err, v)
			}
		})
	}
}

func TestARepeatedAcceptanceThatARestoreLostDoesNotSucceed(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	f.must(create("v", 1))
	holders := f.holders()
	f.must(Command{DiskLost: holders[0]})
	f.must(Command{DiskLost: holders[1]})
	u := f.UnitsOf(1)[0]
	backup, before := f.Snapshot(), f.disks()
	accepted := f.neighbour(u.Primary).Name
	acceptance := Command{Request: 7, Accept: &Accept{Server: accepted, Units: []Ref{u.Ref()}}}
	d := f.unsavedBy("v", acceptance)
	for _, name := range holders {
		d[name] = before[name]
	}
	f.restore(backup, d)
	if !f.UnitsOf(1)[0].Lost {
		t.Fatal("the acceptance was not lost")
	}
	f.expectUnknown(acceptance)
}
