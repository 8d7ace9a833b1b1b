package placement

import "testing"

func (f *fixture) rename(from, to string) {
	f.t.Helper()
	f.must(Command{RenameVolume: &RenameVolume{Name: from, To: to, ID: f.VolumeNamed(from).ID}})
}

func TestARestoreThatMissedARenameLeavesTheNameWithItsLastVolume(t *testing.T) {
	f := newFixture(t, 2, 2, 0)
	first, second := f.must(create("a", 1)).Volume.ID, f.must(create("b", 1)).Volume.ID
	backup, before := f.Snapshot(), f.disks()
	f.rename("b", "c")
	f.rename("a", "b")
	f.refuse(Command{RenameVolume: &RenameVolume{Name: "b", To: "d", ID: second}}, "has passed to another")
	after := f.disks()
	for name, in := range after {
		for _, old := range before[name].Catalog.Volumes {
			if old.ID == second {
				in.Catalog.Volumes[len(in.Catalog.Volumes)-1] = old
			}
		}
	}
	f.restore(backup, after)
	if got := f.VolumeNamed("b").ID; got != first {
		t.Errorf("b is volume %d, and its last clients had volume %d", got, first)
	}
}
