package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestTheUpgradeOutdatesADestroyedNamesakesClientsThatARestoreForgot(t *testing.T) {
	f := withVolumeAtLevel6(t)
	backup := f.Snapshot()
	f.expect("its write to the old volume", f.session("/a"), 0)
	f.must(Command{TrashVolume: &TrashVolume{Name: "v", Now: true}})
	f.must(create("v", 1))
	f.restore(backup, f.disks())
	f.must(Command{format: 7})
	f.expect("its return", f.session("/a"), wire.Unlisted)
}

func TestASharedVolumeLeavesTheTrashOpenOnlyIfItsNameHasHadNoOtherData(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile []Command
		back      Undelete
		want      wire.Refusal
	}{
		"nothing":      {nil, Undelete{Name: "v"}, 0},
		"a namesake":   {[]Command{create("v", 1), destroy("v")}, Undelete{Name: "v"}, wire.Unlisted},
		"another name": {[]Command{{Undelete: &Undelete{Name: "v", As: "w"}}, trash("w")}, Undelete{Name: "w", As: "v"}, wire.Unlisted},
	} {
		f := withSharedV(t)
		f.restore(f.Snapshot(), f.disks())
		f.must(trash("v"))
		for _, command := range c.meanwhile {
			f.must(command)
		}
		f.must(Command{Undelete: &c.back})
		f.expect("a write after "+name, f.joinShared("/a").answer.Refusal, c.want)
	}
}

func TestARestoreWithoutCatalogsLetsNobodyWriteByANameThatHasChangedHands(t *testing.T) {
	f := withVolume(t, false, 1)
	f.must(create("next", 1))
	f.expect("its write to the old volume", f.session("/a"), 0)
	backup := f.Snapshot()
	f.must(Command{RenameVolume: &RenameVolume{Name: "v", To: "archive", ID: 1}})
	f.must(Command{RenameVolume: &RenameVolume{Name: "next", To: "v", ID: 2}})
	d := f.disks().editAll(func(h *wire.Holding) {
		h.Standing, h.Empty, h.Head = nil, false, cluster.Head{Epoch: f.Epoch(), Seq: 1}
	})
	for _, in := range d {
		in.Catalog = nil
	}
	f.restore(backup, d)
	f.expect("its return", f.session("/a"), wire.Unlisted)
}
