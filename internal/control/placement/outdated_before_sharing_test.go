package placement

import (
	"testing"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
)

func TestAnUpgradeKeepsAClientOutdatedOnAVolumeThatWasSharedSince(t *testing.T) {
	f := withVolume(t, false, 1)
	f.connect("/a").end(false)
	f.expect("another's turn", f.turn("/b", asMount(1)), 0)
	f.p.ClientTables["v"] = f.p.ClientTables["v"].Forget(func(e owners.ClientRecord) bool { return e.Departed() }) // as that release did
	f.expect("its return", f.session("/a"), wire.Interrupted)
	f.p.Format = 0
	f.old(Command{SetShared: &SetShared{Name: "v", Shared: true}})
	f.must(f.start("g1", ""))
	f.expect("its return after the upgrade", f.share("/a").answer.Refusal, wire.Interrupted)
	f.expect("the client that left in order", f.share("/b").answer.Refusal, 0)
	f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/a"}})
	f.expect("its return once readmitted", f.share("/a").answer.Refusal, 0)
}
