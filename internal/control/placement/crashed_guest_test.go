package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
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
	f.must(Command{Readmit: &Readmit{Name: "v", Identity: "/vm"}})
	f.expect("its write", f.arrive("/vm", asRun(1)).write(), 0)
	f.restore(backup, f.writtenBy(f.disks(), 1))
	f.expect("its return", f.arrive("/vm", asRun(1)).write(), 0)
}
