package placement

import (
	"fmt"
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
)

func TestAReleaseAfterARestoreKeepsAnOutdatedGuest(t *testing.T) {
	for name, next := range map[string]string{"its next run": "/vm", "another guest": "/other"} {
		for restores := range 3 {
			f := withVolume(t, false, 1)
			backup := f.Snapshot()
			f.freeze(1)
			crashed := f.arrive(next, asRun(2))
			f.expect("the write of "+name, crashed.write(), 0)
			crashed.end(false)
			for range restores {
				f.restore(backup, f.writtenBy(f.disks(), 1))
			}
			f.must(Command{Release: &owners.Release{Name: "v", NoBar: true}})
			f.mustTurn(next, asRun(3))
			f.expect("the run that was outdated by "+name, f.arrive("/vm", asRun(1)).answer.Refusal, wire.Interrupted)
		}
	}
}

// restoredGuest returns a volume whose guest has written after a restore, and has been saved or shut down.
func restoredGuest(t *testing.T) (f *fixture, backup []byte) {
	f = withVolume(t, false, 1)
	backup = f.Snapshot()
	f.mustTurn("/vm", asRun(1))
	f.arrive("/vm", asTool) // the restore does not learn of it
	f.restore(backup, f.writtenBy(f.disks(), 1))
	f.mustTurn("/vm", asRun(2))
	return f, backup
}

func TestLaterRestoresLeaveAVolumeToItsGuestAndNotToAToolOfItsTag(t *testing.T) {
	for _, newBackup := range []bool{true, false} {
		f, backup := restoredGuest(t)
		for range 2 {
			if newBackup {
				backup = f.Snapshot()
			}
			f.restore(backup, f.writtenBy(f.disks(), 1))
			f.expect("the tool", f.arrive("/vm", asTool).answer.Refusal, wire.Unlisted)
			f.expect("another guest", f.arrive("/other", asRun(9)).answer.Refusal, wire.Unlisted)
		}
		f.mustTurn("/vm", asRun(3))
		f.expect("the tool, after the guest's write", f.arrive("/vm", asTool).answer.Refusal, wire.Unlisted)
	}
}

func TestALaterRestoreKeepsOutAGuestAfterWhichAnotherWrote(t *testing.T) {
	for _, saved := range []bool{true, false} {
		f, backup := restoredGuest(t)
		d := f.disks()
		f.mustTurn("ws", asProcess)
		if saved {
			d = f.disks()
		}
		f.restore(backup, f.writtenBy(d, f.p.Generation))
		f.expect("the guest", f.arrive("/vm", asRun(3)).answer.Refusal, wire.Unlisted)
	}
}

func TestARestoreVouchesForNoIdentityWhoseToolItRefuses(t *testing.T) {
	f, _ := restoredGuest(t)
	f.expect("the tool", f.arrive("/vm", asTool).answer.Refusal, wire.Unlisted)
	if all, restricted := f.Vouched(1); len(all) > 0 || !restricted || f.VouchedGuest(1) != "/vm" {
		t.Errorf("it vouches for %q and the guest of %q, and restricted is %t", all, f.VouchedGuest(1), restricted)
	}
	f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/vm"}})
	if all, _ := f.Vouched(1); !slices.Equal(all, []string{"/vm"}) || f.VouchedGuest(1) != "" {
		t.Errorf("after a readmission it vouches for %q and the guest of %q", all, f.VouchedGuest(1))
	}
	f.mustTurn("/vm", asTool)
}

// No catalog names a guest whose tag was hashed, so only the restore's own record keeps it out.
func TestAReleaseFromAnOwnerKeepsAGuestThatARestoreCouldNotName(t *testing.T) {
	for restores := 1; restores <= 2; restores++ {
		f := withVolume(t, false, 1)
		backup := f.Snapshot()
		f.mustTurn("/vm", asRun(1))
		for i := range owners.KeptByName + 2 {
			f.mustTurn(fmt.Sprint("/job", i), asTool)
		}
		owner := f.arrive("/hung", asTool)
		f.expect("the owner's write", owner.write(), 0)
		owner.end(false)
		for range restores {
			f.restore(backup, f.writtenBy(f.disks(), 1))
		}
		release := Command{Release: &owners.Release{Name: "v", Owner: "/hung", NoBar: true}}
		f.must(release)
		f.expect("the saved guest", f.arrive("/vm", asRun(2)).answer.Refusal, wire.Unlisted)
		f.must(Command{Release: &owners.Release{Name: "v", NoBar: true}})
		f.expect("the guest, after a release of the idle volume", f.arrive("/vm", asRun(3)).answer.Refusal, 0)
	}
}

// releaseHiddenGuest returns the refusal that a saved guest meets after a restore and a release from an owner.
func releaseHiddenGuest(t *testing.T, untagged bool) wire.Refusal {
	f := withVolume(t, false, 1)
	f.p.Format = byte(cluster.OldestLevel)
	backup := f.Snapshot()
	f.mustTurn("/vm", asRun(1))
	for i := range owners.KeptByName + 2 {
		f.mustTurn(fmt.Sprint("/job", i), asTool)
	}
	identity := "/hung"
	if untagged {
		identity = "10.0.0.1"
	}
	owner := f.arrive(identity, func(q *wire.Register) { asTool(q); q.Writer.Untagged = untagged })
	f.expect("the owner's write", owner.write(), 0)
	owner.end(false)
	f.restore(backup, f.writtenBy(f.disks(), 1))
	f.must(Command{Release: &owners.Release{Name: "v", Owner: identity, NoBar: true}})
	f.must(Command{Release: &owners.Release{Name: "v"}}) // so that no owner keeps the guest out
	return f.arrive("/vm", asRun(2)).answer.Refusal
}

func TestAtTheOldestLevelAReleaseFromAnOwnerKeepsAGuestThatARestoreCouldNotName(t *testing.T) {
	for _, untagged := range []bool{false, true} {
		if got := releaseHiddenGuest(t, untagged); got != wire.Unlisted {
			t.Errorf("after a release from an owner (untagged: %v), the saved guest meets refusal %d", untagged, got)
		}
	}
}
