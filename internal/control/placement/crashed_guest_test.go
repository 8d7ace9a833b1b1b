package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
)

func TestARestoreLeavesAVolumeToAGuestThatOnceCrashedAndNotToItsOldRun(t *testing.T) {
	for _, backedUp := range []string{"before the crash", "after the crash", "before each restore"} {
		t.Run(backedUp, func(t *testing.T) {
			f := withVolume(t, false, 1)
			backup := f.Snapshot()
			f.freeze(1)
			if backedUp == "after the crash" {
				backup = f.Snapshot()
			}
			f.expect("the next run's write", f.arrive("/vm", asRun(2)).write(), 0)
			restore := func() {
				if backedUp == "before each restore" {
					backup = f.Snapshot()
				}
				f.restore(backup, f.writtenBy(f.disks(), 1))
			}
			for range 2 {
				restore()
				back := f.arrive("/vm", asRun(2))
				f.expect("the running guest's return", back.write(), 0)
				back.end(false)
			}
			f.mustTurn("/vm", asRun(2)) // from here on no owner keeps the old run out
			for start := range cluster.Nonce(2) {
				for range 2 {
					restore()
					f.expect("the old run", f.arrive("/vm", asRun(1)).answer.Refusal, wire.Interrupted)
					f.expect("a stranger", f.arrive("/other", asRun(9)).answer.Refusal, wire.Unlisted)
				}
				f.mustTurn("/vm", asRun(start+3))
				f.expect("the old run, after a new one", f.arrive("/vm", asRun(1)).answer.Refusal, wire.Interrupted)
			}
		})
	}
}

func TestARestoreKeepsOutEveryRunOnceAToolOfTheirTagHasWritten(t *testing.T) {
	f := withVolume(t, false, 1)
	backup := f.Snapshot()
	f.freeze(1)
	f.mustTurn("/vm", asRun(2))
	f.mustTurn("/vm", asTool)
	f.restore(backup, f.writtenBy(f.disks(), 1))
	f.expect("the old run", f.arrive("/vm", asRun(1)).answer.Refusal, wire.Unlisted)
	f.expect("the saved guest", f.arrive("/vm", asRun(3)).answer.Refusal, wire.Unlisted)
}

func TestARestoreKeepsTheReadmissionOfARunThatItsBackupHasAsOutdated(t *testing.T) {
	f := withVolume(t, false, 1)
	f.freeze(1)
	f.mustTurn("/other", asTool)
	backup := f.Snapshot()
	f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/vm"}})
	f.expect("its write", f.arrive("/vm", asRun(1)).write(), 0)
	f.restore(backup, f.writtenBy(f.disks(), 1))
	f.expect("its return", f.arrive("/vm", asRun(1)).write(), 0)
}

func TestARestoreLeavesAVolumeToAGuestAndNotToTheToolThatItOutdated(t *testing.T) {
	for _, backedUp := range []string{"at the start", "before each restore"} {
		t.Run(backedUp, func(t *testing.T) {
			f := withVolume(t, false, 1)
			backup := f.Snapshot()
			f.arrive("/vm", asTool).end(false)
			f.mustTurn("/vm", asRun(1))
			for start := range cluster.Nonce(2) {
				for range 2 {
					if backedUp == "before each restore" {
						backup = f.Snapshot()
					}
					f.restore(backup, f.writtenBy(f.disks(), 1))
					f.expect("the tool", f.arrive("/vm", asTool).answer.Refusal, wire.Unlisted)
					f.expect("a guest with no start", f.arrive("/vm", asRun(0)).answer.Refusal, wire.Interrupted)
					f.expect("a stranger", f.arrive("/other", asRun(9)).answer.Refusal, wire.Unlisted)
				}
				f.mustTurn("/vm", asRun(start+2))
				f.expect("the tool, after the guest's write", f.arrive("/vm", asTool).answer.Refusal, wire.Unlisted)
			}
			f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/vm"}})
			f.mustTurn("/vm", asTool)
			f.expect("the guest, after the tool's write", f.arrive("/vm", asRun(4)).answer.Refusal, wire.Interrupted)
		})
	}
}

func TestARestoreKeepsOutAGuestWithAnOutdatedToolOnceAnotherHasWritten(t *testing.T) {
	for _, saved := range []bool{true, false} {
		f := withVolume(t, false, 1)
		f.arrive("/vm", asTool).end(false)
		f.mustTurn("/vm", asRun(1))
		backup, d := f.Snapshot(), f.disks()
		f.mustTurn("/other", asTool)
		if saved {
			d = f.disks()
		}
		f.restore(backup, f.writtenBy(d, f.p.Generation))
		f.expect("the guest", f.arrive("/vm", asRun(2)).answer.Refusal, wire.Unlisted)
		f.expect("the tool", f.arrive("/vm", asTool).answer.Refusal, wire.Unlisted)
	}
}
