package placement

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func trash(name string) Command { return Command{TrashVolume: &TrashVolume{Name: name}} }

// tick lets time pass, with the entries that a leader would add in it.
func (f *fixture) tick(d time.Duration) {
	for end := f.stamp.Elapsed + d; f.stamp.Elapsed < end; {
		if f.stamp.Elapsed = min(end, f.stamp.Elapsed+time.Minute); f.WantsStamp(f.stamp) {
			f.must(Command{})
		}
	}
}

func (f *fixture) reload() {
	f.t.Helper()
	if err := f.Restore(f.Snapshot()); err != nil {
		f.t.Fatal(err)
	}
}

func TestATrashedVolumeIsGoneForGatewaysAndKeptByServers(t *testing.T) {
	f := newFixture(t, 2, 4, 1)
	id, gateway := f.must(create("a", 4)).Volume.ID, f.Named("g1").ID
	before := f.Epoch()
	f.must(trash("a"))
	u := f.UnitsOf(id)[0]
	server := u.Primary
	f.must(Command{Drain: &Switch{f.Name(u.Secondary), true}})
	f.must(f.move(u, u.Secondary, MoveDrain))
	for _, since := range []cluster.Epoch{0, before} {
		if d, _ := f.Delta(gateway, since); len(d.Volumes)+len(d.Units) > 0 || !slices.Contains(d.DeletedVolumes, id) {
			t.Errorf("since %d, a gateway is told %+v", since, d)
		}
		if d, _ := f.Delta(server, since); len(d.Units) == 0 || len(d.DeletedVolumes) > 0 || d.Fences[id].Horizon == 0 {
			t.Errorf("since %d, a server is told %+v", since, d)
		}
	}
	if u.Target == 0 || len(f.Volumes()) > 0 || f.Counts().Volumes > 0 {
		t.Errorf("moving to %d, with volumes %v", u.Target, f.Volumes())
	}
	before = f.Epoch()
	f.must(Command{Undelete: &Undelete{Name: "a"}})
	if d, _ := f.Delta(gateway, before); len(d.Volumes) != 1 || len(d.Units) != 4 {
		t.Errorf("after the undelete, a gateway is told %+v", d)
	}
}

func TestTheTrashHoldsSeveralOfOneName(t *testing.T) {
	f := newFixture(t, 2, 2, 0)
	first := f.must(create("a", 1)).Volume.ID
	f.must(trash("a"))
	second := f.must(create("a", 2)).Volume.ID
	f.refuse(Command{Undelete: &Undelete{Name: "a"}}, "--as")
	f.refuse(Command{Undelete: &Undelete{Name: "a", As: "../a"}}, "cannot name a volume")
	f.refuse(Command{Undelete: &Undelete{Name: "b"}}, "no volume")
	f.must(Command{Undelete: &Undelete{Name: "a", As: "b"}})
	f.must(trash("a"))
	f.must(trash("b"))
	f.must(Command{Undelete: &Undelete{Name: "b", As: "a"}})
	f.must(trash("a"))
	f.reload()

	// The newest is the last to be deleted, not the last to be made.
	listed := f.Trash()
	if got := f.must(Command{Undelete: &Undelete{Name: "a"}}).Volume.ID; got != first {
		t.Errorf("brought back volume %d", got)
	}
	f.must(trash("a"))
	f.refuse(Command{EmptyTrash: []cluster.Epoch{listed[0].Epoch, listed[1].Epoch}}, "has changed")
	f.must(Command{Undelete: &Undelete{Name: "a", ID: second}})
	f.must(Command{EmptyTrash: []cluster.Epoch{f.Trash()[0].Epoch}})
	if v := f.VolumeNamed("a"); v == nil || v.ID != second || f.Volume(first) != nil || f.Counts().Units != 2 {
		t.Errorf("left %v and %+v", v, f.Counts())
	}
}

func TestAnOwnedVolumeIsDeletedOnlyByForce(t *testing.T) {
	f := newFixture(t, 2, 2, 1)
	id, g := f.must(create("a", 1)).Volume.ID, f.Named("g1")
	w := cluster.Writer{Identity: "edit1", Token: 1, Gateway: g.ID, Joined: g.Joined}
	w.Generation = f.must(Command{Register: &wire.Register{Volume: id, Writer: w}}).Registered.Generation
	f.must(Command{Own: &wire.Own{Volume: id, Writer: w}})
	f.must(Command{Leave: &wire.Leave{Volume: id, Generation: w.Generation}}) // a lost connection
	f.refuse(trash("a"), "in use by edit1")
	f.refuse(Command{TrashVolume: &TrashVolume{Name: "a", Now: true}}, "in use by edit1")

	w.Token++
	w.Generation = f.must(Command{Register: &wire.Register{Volume: id, Writer: w}}).Registered.Generation
	f.must(Command{TrashVolume: &TrashVolume{Name: "a", Force: true}})
	f.refuse(Command{Register: &wire.Register{Volume: id, Writer: w}}, "does not exist")
	f.must(Command{Undelete: &Undelete{Name: "a"}})
	if o := f.Ownership(id); o.OwnerName() != "edit1" || !o.Fence.Refuses(w.Generation) {
		t.Errorf("came back as %+v", o)
	}
	f.must(Command{TrashVolume: &TrashVolume{Name: "a", Force: true, Now: true}})
	if f.Volume(id) != nil {
		t.Error("it is still kept")
	}
}

func TestTheTrashKeepsAVolumeForItsTimeWhateverTheClocks(t *testing.T) {
	const day = 24 * time.Hour
	f := newFixture(t, 2, 2, 0)
	id := f.must(create("a", 1)).Volume.ID
	f.tick(30 * day)
	f.must(trash("a"))
	f.must(Command{Set: map[string]string{"trash-for": "1s"}})
	for range 7 {
		f.tick(day - time.Minute)
		f.stamp = Stamp{Term: f.stamp.Term + 1, Wall: f.stamp.Wall + int64(365*day)}
		f.must(Command{})
		f.reload()
	}
	if f.tick(7*time.Minute - time.Second); f.Volume(id) == nil {
		t.Fatal("destroyed before 7 days had passed")
	}
	if f.tick(7 * trashStampEvery); f.Volume(id) != nil || len(f.Trash()) > 0 || f.Counts().Units > 0 {
		t.Fatalf("still kept: %+v", f.Trash())
	}
	if f.stamp.Elapsed += day; f.WantsStamp(f.stamp) {
		t.Error("an empty trash asks for entries")
	}
}

func TestTheTrashDestroysNothingThatABackupPutThere(t *testing.T) {
	f := newFixture(t, 2, 2, 0)
	f.must(Command{Set: map[string]string{"trash-for": "1h"}})
	f.must(create("a", 1))
	f.must(trash("a"))
	f.reload()
	f.BeginRestore()
	f.must(f.rebuildFrom(f.restart(1), f.restart(2)))
	f.tick(2 * time.Hour)
	if listed := f.Trash(); len(listed) != 1 || !listed[0].Kept {
		t.Fatalf("the trash has %+v", listed)
	}
	f.must(Command{Undelete: &Undelete{Name: "a"}})
	f.must(trash("a"))
	if f.tick(time.Hour); len(f.Trash()) > 0 {
		t.Error("a deletion since the restore does not expire")
	}
}
