package e2e

import (
	"path/filepath"
	"testing"

	"causeway/internal/testbed/known"
	"causeway/internal/testbed/lab"
)

// Until it hears of the new level, such a copy lacks that level's guards.
func TestAnUpgradeIsNotFinishedUntilEveryOnlyCopyHasHeard(t *testing.T) {
	build(t)
	later := buildLater(t)
	u := &rolling{traffic: &traffic{rig: &rig{T: t}}, installed: filepath.Join(t.TempDir(), "causeway")}
	u.install(binary)
	u.rig = startRig(t, lab.Options{Binary: u.installed, Managers: 1, Servers: 3, Gateways: 1})
	u.do("volume create a --size 1MiB")
	u.do("lab stop all")
	u.install(later)
	u.do("lab start managers")
	u.restart("servers,gateways")
	u.until("the upgrade's last step", func() bool { return u.upgrade().CanFinish })
	u.writeAndLeave("a", stamp("on both", 1))

	units, err := u.Admin.Placement(u.Context(), "a")
	u.must(err)
	only, stale := units[0].Copies[0], units[0].Copies[1]
	u.do("lab kill " + stale)
	u.writeAndLeave("a", stamp("on one", 1))
	u.do("lab pause " + only)
	u.restart(stale)
	_, err = u.Admin.FinishUpgrade(u.Context())
	known.Bug(t, known.Always, err == nil, "the upgrade is called finished while an only copy is out of reach")
}
