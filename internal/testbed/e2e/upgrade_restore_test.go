package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/lab"
)

func TestARestoreFromBeforeAnUpgradeKeepsTheLevel(t *testing.T) {
	build(t)
	later := buildLater(t)
	u := &rolling{traffic: &traffic{rig: &rig{T: t}}, installed: filepath.Join(t.TempDir(), "causeway")}
	u.install(binary)
	u.rig = startRig(t, lab.Options{Binary: u.installed, Managers: 1, Servers: 3, Gateways: 1})
	u.do("volume create a --size 1MiB")
	backup := filepath.Join(t.TempDir(), "backup")
	u.causeway("managers", "backup", backup)
	u.do("lab stop all")
	u.install(later)
	u.do("lab start managers")
	u.restart("servers,gateways")
	u.until("the upgrade's last step", func() bool { return u.upgrade().CanFinish })
	u.writeAndLeave("a", stamp("after", 1))
	u.do("upgrade finish --yes")

	restoreWith := func(managers string) {
		u.do("lab kill all")
		u.do("lab wipe managers")
		u.causeway("managers", "restore", backup, "--settings", u.node("m1").Settings)
		u.install(managers)
		u.do("lab start managers")
		u.install(later)
		u.do("lab start servers,gateways")
		u.await("every server's disk", func(s admin.Status) bool {
			return len(s.Waits) == 1 && strings.Contains(s.Waits[0].Reason, "3 servers")
		})
	}
	restoreWith(binary)
	u.refused("managers finish-restore", "install the release")
	restoreWith(later)
	u.do("managers finish-restore")
	u.must(u.Lab.WaitJoined(u.Context(), "servers,gateways"))
	u.do("lab kill managers")
	u.do("lab start managers")
	if got := u.upgrade().Level; got != laterLevel {
		t.Fatalf("the level is %d", got)
	}
	u.expectBlock("a", stamp("after", 1))
}
