package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
)

func (r *rig) trash() (trash []admin.TrashedVolume) {
	r.Helper()
	r.decode([]byte(r.do("volume list --trash --json")), &trash)
	return trash
}

// writeAndLeave disconnects in order, so that the volume is left with no owner.
func (r *rig) writeAndLeave(volume string, block []byte) {
	r.Helper()
	c := r.connect(0, volume)
	r.must(c.Write(block, 0))
	c.Disconnect(r.Context())
}

func TestAnOpenVolumeIsNotDeleted(t *testing.T) {
	r := newRig(t)
	r.do("volume create owned --size 1MiB")
	owner := r.connect(0, "owned")
	r.must(owner.Write(stamp("owned", 1), 0))
	r.refused("volume delete owned --yes", "in use by "+connected)
	r.refused("volume delete owned --yes --now", "in use by "+connected)
	r.do("volume delete owned --yes --force")
	r.do("volume undelete owned")
	if owner.Write(stamp("owned", 2), 0) == nil {
		t.Error("a writer from before the deletion still writes")
	}
	owner.Close()
	r.expectBlock("owned", stamp("owned", 1))

	r.do("volume create viewed --size 1MiB --readers 127.0.0.0/8")
	viewer := r.connect(2, "viewed")
	r.refused("volume delete viewed --yes", "in use by "+connected)
	viewer.Close()
	r.do("volume delete viewed --yes")

	r.do("volume create attached --size 1MiB")
	_, err := r.target.Attach(t.Context(), "", "attached")
	r.must(err)
	r.refused("volume delete attached --yes", "in use by client")

	r.do("volume create idle --size 1MiB")
	r.do("lab kill g2")
	r.awaitVerdict(cluster.VerdictDown)
	r.refused("volume delete idle --yes", "g2 did not say")
	r.do("lab start g2")
	r.calm()
	r.do("volume delete idle --yes")
}

func TestADeletedVolumeKeepsTwoCopiesAndComesBack(t *testing.T) {
	r := newRig(t)
	r.do("volume create a --size 1MiB")
	r.writeAndLeave("a", stamp("first", 1))
	holders := r.units("a")[0].Copies
	r.do("volume delete a --yes")
	if _, err := nbdclient.Dial(t.Context(), "tcp", r.Gateway(1).NBD, "a"); err == nil {
		t.Fatal("a deleted volume is still served")
	}
	r.do("volume create a --size 1MiB")
	r.do("volume release a --no-bar --yes") // its tag is used again
	r.writeAndLeave("a", stamp("second", 2))
	if trash := r.trash(); len(trash) != 1 || trash[0].Held != 2*4096 {
		t.Fatalf("the trash has %+v", trash)
	}
	backup := filepath.Join(t.TempDir(), "backup")
	r.causeway("managers", "backup", backup)

	for _, server := range holders {
		r.do("lab wipe " + server)
		r.restart(server)
		r.calm()
	}
	r.do("lab wipe managers")
	r.causeway("managers", "restore", backup, "--settings", r.node("m2").Settings)
	r.do("lab stop servers,gateways")
	r.do("lab start all")
	r.await("every server's disk", func(s admin.Status) bool {
		return len(s.Waits) == 1 && strings.Contains(s.Waits[0].Reason, "6 servers")
	})
	r.do("managers finish-restore")
	r.must(r.Lab.WaitJoined(r.Context(), "servers,gateways"))

	r.refused("volume undelete a", "--as")
	r.do("volume undelete a --as b")
	r.expectBlock("a", stamp("second", 2))
	r.expectBlock("b", stamp("first", 1))
}

func TestTheTrashGivesItsRoomBack(t *testing.T) {
	r := newRig(t)
	for _, name := range []string{"emptied", "expired"} {
		r.do("volume create --size 1MiB " + name)
		r.writeAndLeave(name, stamp(name, 1))
	}
	r.await("the data's report", func(s admin.Status) bool { return s.Used >= 4*4096 })
	r.do("volume delete emptied --yes")
	r.do("settings set trash-for=1s")
	r.do("volume delete expired --yes")
	r.until("the end of its time", func() bool { return len(r.trash()) == 1 })
	r.refused("volume empty-trash expired --yes", "no volume")
	r.refused("volume empty-trash", "1 volume (emptied), for good")
	r.do("volume empty-trash --yes")
	r.refused("volume undelete emptied", "no volume")
	r.await("empty servers", func(s admin.Status) bool { return s.Used == 0 && s.Units.Total == 0 })
}
