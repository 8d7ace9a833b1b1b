package placement

import (
	"testing"

	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/known"
)

func TestAnUpgradeKeepsAClientOutdatedOnAVolumeThatWasSharedSince(t *testing.T) {
	f := withVolume(t, false, 1)
	f.connect("/a").end(false)
	f.expect("another's turn", f.session("/b"), 0)
	f.expect("its return", f.session("/a"), wire.Interrupted)
	f.p.Format = 0
	f.old(Command{SetShared: &SetShared{Name: "v", Shared: true}})
	f.must(f.start("g1", ""))
	known.Bug(t, known.Always, f.share("/a").answer.Refusal == 0, "the outdated client may write after the upgrade")
}
