package placement

import (
	"testing"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/snapshots"
	"causeway/internal/testbed/known"
)

func TestAReaderThatARestoreForgotIsGivenNoOtherSnapshot(t *testing.T) {
	for _, steps := range [][]string{{"restore", "retake"}, {"retake", "restore"}, {"restore", "retake", "backup", "restore"}} {
		f := withVolume(t, false, 1)
		id := f.takeLocked("nightly", 0)
		backup := f.Snapshot()
		f.expect("the first read", f.readNightly("/copy"), 0)
		for _, step := range steps {
			switch step {
			case "backup":
				backup = f.Snapshot()
			case "restore":
				f.restore(backup, f.disks())
			case "retake":
				f.expect("a read of the same snapshot", f.readNightly("/other"), 0)
				f.changeSnapshotsOfV(snapshots.Command{Delete: id})
				id = f.takeLocked("nightly", 0)
			}
		}
		f.expect("its return", f.readNightly("/copy"), wire.Retaken)
		f.must(Command{Readmit: &Readmit{Name: "v", Identity: "host"}})
		f.expect("a tag of a host that is readmitted", f.readNightly("host/new"), 0)
		f.expect("its return after that", f.readNightly("/copy"), wire.Retaken)
		f.must(Command{Release: &Release{Name: "v", NoBar: true}})
		f.expect("a read after a release", f.readNightly("/new"), 0)
	}
}

func TestAReaderOfASnapshotThatARestoreNeverKnewIsGivenNoOther(t *testing.T) {
	f := withVolume(t, false, 1)
	backup := f.Snapshot()
	id := f.takeLocked("nightly", 0)
	f.expect("the first read", f.readNightly("/copy"), 0)
	f.changeSnapshotsOfV(snapshots.Command{Delete: id})
	f.takeLocked("nightly", 0)
	f.restore(backup, f.disks())
	known.Bug(t, known.Always, f.readNightly("/copy") == 0, "the reader is given the later snapshot")
}

func (f *fixture) readNightly(identity string) wire.Refusal {
	p, _ := f.SnapshotsOf(1).Named("nightly")
	return f.arrive(identity, func(q *wire.Register) {
		q.Lists, q.Reads = wire.ListSnapshotReader, wire.NamedSnapshot{Name: p.Name, ID: p.ID}
	}).answer.Refusal
}
