package placement

import (
	"bytes"
	"fmt"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
)

// mountMany has more tags take a turn than the client table keeps by name.
func (f *fixture) mountMany(shape func(*wire.Register)) {
	for i := range 3 * owners.KeptByName {
		f.mustTurn(fmt.Sprint("/", i), shape)
	}
}

func TestOldTagsAreKeptAsHashesAndStayOutdated(t *testing.T) {
	for name, shape := range map[string]func(*wire.Register){"tools": asTool, "guests": asRun(0), "runs": asRun(7)} {
		t.Run(name, func(t *testing.T) {
			f := withVolume(t, false, 1)
			f.mountMany(shape)
			if got := len(f.p.ClientTables["v"]); got != owners.KeptByName+1 {
				t.Errorf("the roster has %d visits", got)
			}
			snapshot := f.Snapshot()
			f.State = New()
			if err := f.Restore(snapshot); err != nil || !bytes.Equal(snapshot, f.Snapshot()) {
				t.Fatalf("the snapshot differs: %v", err)
			}
			f.must(destroy("v"))
			f.must(create("v", 1))
			f.expect("an owner that crashes", f.arrive("/crashed", asTool).write(), 0)
			f.must(Command{Release: &owners.Release{Name: "v", NoBar: true}})
			f.expect("the oldest tag", f.turn("/0", shape), wire.Interrupted)
			f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/0"}})
			if name == "runs" {
				shape = asRun(8)
			}
			f.mustTurn("/0", shape)
			f.expect("the next oldest", f.turn("/1", shape), wire.Interrupted)
			f.must(Command{Release: &owners.Release{Name: "v", NoBar: true}})
			f.mustTurn("/1", shape)
		})
	}
}

func TestAGuestBootsAnyNumberOfTimesAndNoEarlierRunReturns(t *testing.T) {
	f := withVolume(t, false, 1)
	for start := range cluster.Nonce(3 * owners.KeptByName) {
		f.mustTurn("/vm", asRun(start+1))
	}
	for start := range cluster.Nonce(3*owners.KeptByName - 1) {
		f.expect("an earlier run", f.turn("/vm", asRun(start+1)), wire.Interrupted)
	}
	if outdated := f.ListedClients(1).Outdated; len(outdated) > 0 {
		t.Errorf("the outdated are %q", outdated)
	}
}

func TestAtTheBoundOfHashesOnlyNewTagsAreRefused(t *testing.T) {
	f := withVolume(t, false, 1)
	f.mountMany(asTool)
	f.mustTurn("/last", asTool)
	hashed := f.p.Hashed["v"]
	for i := uint64(0); len(hashed.Tags) < owners.MaxHashed; i++ {
		hashed.Tags = append(hashed.Tags, 1<<64-owners.MaxHashed+i)
	}
	f.p.Hashed["v"] = hashed
	f.expect("a new tag", f.turn("/new", asTool), wire.Crowded)
	f.expect("the oldest", f.turn("/0", asTool), wire.Interrupted)
	f.mustTurn("/last", asTool)
	f.must(Command{Release: &owners.Release{Name: "v", NoBar: true}})
	f.mustTurn("/new", asTool)
}

func TestARestoreLetsInNoTagThatWasHashedAfterItsBackup(t *testing.T) {
	for _, shared := range []bool{false, true} {
		f := withVolume(t, false, 1)
		backup := f.Snapshot()
		for start := range cluster.Nonce(2 * owners.KeptByName) {
			f.mustTurn("/vm", asRun(start+1))
		}
		f.must(Command{SetShared: &SetShared{Name: "v", Shared: shared}})
		for range 2 {
			f.restore(backup, f.writtenBy(f.disks(), 1))
			f.expect("the first run", f.arrive("/vm", asRun(1)).answer.Refusal, wire.Unlisted)
		}
	}
}

func TestALaterMountEndsTheEarlierOnesOfItsTag(t *testing.T) {
	f := withVolume(t, false, 1)
	crashed := f.arrive("/desk", asMount(1))
	f.expect("its write", crashed.write(), 0)
	crashed.end(false)
	f.mustTurn("/desk", asMount(2))
	f.arrive("/desk", asMount(3)).end(false)
	f.mustTurn("/other", asMount(4))
	f.expect("a mount that reconnects", f.turn("/desk", asMount(3)), wire.Interrupted)
	f.mustTurn("/desk", asMount(5))
	if r := f.p.ClientTables["v"]; len(r) != 2 || r[0].Boot != 4 || r[1].Boot != 5 {
		t.Errorf("want only the last mount of each tag, and have %+v", r)
	}
}

func TestARestoreLetsInNoHashedClientThatHasTheLastWritersTag(t *testing.T) {
	for name, c := range map[string]struct {
		old     func(*wire.Register)
		outdate func(*fixture)
	}{
		"a saved guest, after a tool": {asRun(1), func(f *fixture) {
			f.mountMany(asTool)
			hashed := f.p.Hashed["v"]
			hashed.Bare = nil // as level 6 left it, which let such a tool in
			f.p.Hashed["v"] = hashed
			f.mustTurn("/vm", asTool)
		}},
		"a tool, after a guest": {asTool, func(f *fixture) {
			for start := range cluster.Nonce(3 * owners.KeptByName) {
				f.mustTurn("/vm", asRun(start+1))
			}
		}},
	} {
		f := withVolume(t, false, 1)
		backup := f.Snapshot()
		f.mustTurn("/vm", c.old)
		c.outdate(f)
		f.restore(backup, f.writtenBy(f.disks(), 1))
		f.expect(name, f.arrive("/vm", c.old).answer.Refusal, wire.Unlisted)
	}
}

func TestARestoreLeavesAVolumeToItsGuestHoweverManyBootsItsBackupLacks(t *testing.T) {
	f := withVolume(t, false, 1)
	backup := f.Snapshot()
	f.mountMany(asRun(1))
	if got := len(f.p.Hashed["v"].Tags); got >= 2*owners.KeptByName {
		t.Errorf("those boots take %d hashes", got)
	}
	f.mustTurn("/last", asRun(1))
	f.restore(backup, f.writtenBy(f.disks(), 1))
	f.expect("the first boot", f.arrive("/0", asRun(2)).answer.Refusal, wire.Unlisted)
	f.mustTurn("/last", asRun(2))
}
