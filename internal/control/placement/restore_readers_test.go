package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
	"causeway/internal/control/snapshots"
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
		f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "host"}})
		f.expect("a tag of a host that is readmitted", f.readNightly("host/new"), 0)
		f.expect("its return after that", f.readNightly("/copy"), wire.Retaken)
		f.must(Command{Release: &owners.Release{Name: "v", NoBar: true}})
		f.expect("a read after a release", f.readNightly("/new"), 0)
	}
}

func TestAReaderOfASnapshotThatARestoreNeverKnewIsGivenNoOther(t *testing.T) {
	for _, steps := range []string{
		"delete take restore", "delete restore take", "delete take restore restore", "restore delete restore take", "delete flood restore take",
		"destroy restore create take", "destroy create take restore", "rename restore create take", "rename create restore take",
	} {
		t.Run(steps, func(t *testing.T) {
			f := withVolume(t, false, 1)
			backup := f.Snapshot()
			id := f.takeOfV("nightly")
			f.expect("the first read", f.readNightly("/copy"), 0)
			for step := range strings.FieldsSeq(steps) {
				switch step {
				case "delete":
					f.changeSnapshotsOfV(snapshots.Command{Delete: id})
				case "flood":
					for i := range maxRetired {
						id = f.takeOfV(fmt.Sprint("day", i))
						f.expect("a daily read", f.readSnapshot("/copy", fmt.Sprint("day", i)), 0)
						f.changeSnapshotsOfV(snapshots.Command{Delete: id})
					}
				case "destroy":
					f.expectVacated(fmt.Sprint("v@nightly#", id), destroy("v"))
				case "rename":
					f.expectVacated(fmt.Sprint("v@nightly#", id), Command{RenameVolume: &RenameVolume{Name: "v", To: "w", ID: 1}})
				case "create":
					f.must(create("v", 1))
				case "take":
					f.takeOfV("nightly")
				case "restore":
					f.restore(backup, f.disks())
				}
			}
			f.expect("its return", f.readNightly("/copy"), wire.Retaken)
			f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/copy"}})
			f.expect("a read once it is readmitted", f.readNightly("/copy"), 0)
		})
	}
}

func TestARestoreRefusesNoReaderOfANameThatWasReadOnlyAsItIs(t *testing.T) {
	f := withVolume(t, false, 1)
	backup := f.Snapshot()
	f.changeSnapshotsOfV(snapshots.Command{Delete: f.takeOfV("nightly")})
	f.takeOfV("nightly")
	other := f.takeOfV("other")
	f.expect("a read", f.readNightly("/copy"), 0)
	f.expect("a read of another", f.readSnapshot("/copy", "other"), 0)
	f.changeSnapshotsOfV(snapshots.Command{Delete: other})
	f.restore(backup, f.disks())
	f.expect("its return", f.readNightly("/copy"), 0)
}

// Servers that have run throughout keep every name that was ever vacated.
func TestARestoreRefusesASnapshotThatIsBackUnderItsNameOnlyIfAnotherWasReadByIt(t *testing.T) {
	for steps, want := range map[string]wire.Refusal{
		"trash undelete":                          0,
		"away back":                               0,
		"trash undelete restore trash undelete":   0,
		"away create take read destroy back":      wire.Retaken,
		"trash create take read destroy undelete": wire.Retaken,
	} {
		t.Run(steps, func(t *testing.T) {
			f := withVolume(t, false, 1)
			backup := f.Snapshot()
			f.takeOfV("nightly")
			f.expect("the first read", f.readNightly("/first"), 0)
			var vacated []string
			for step := range strings.FieldsSeq(steps + " restore") {
				before := f.Epoch()
				switch step {
				case "trash":
					f.must(Command{TrashVolume: &TrashVolume{Name: "v", Force: true}})
				case "undelete":
					f.must(Command{Undelete: &Undelete{Name: "v"}})
				case "away":
					f.must(Command{RenameVolume: &RenameVolume{Name: "v", To: "w", ID: 1}})
				case "back":
					f.must(Command{RenameVolume: &RenameVolume{Name: "w", To: "v", ID: 1}})
				case "create":
					f.must(create("v", 1))
				case "take":
					f.takeOfV("nightly")
				case "read":
					f.expect("a read of the namesake", f.readNightly("/copy"), 0)
				case "destroy":
					f.must(destroy("v"))
				case "restore":
					d := f.disks()
					for _, in := range d {
						in.Catalog.Vacated = slices.Concat(in.Catalog.Vacated, vacated)
					}
					f.restore(backup, d)
				}
				d, _ := f.Delta(f.Named("s1").ID, before)
				vacated = append(vacated, d.Vacated...)
			}
			f.expect("a read after the restore", f.readNightly("/copy"), want)
		})
	}
}

// expectVacated checks what a server that is up to date is told of a command.
func (f *fixture) expectVacated(name string, c Command) {
	f.t.Helper()
	before := f.Epoch()
	f.must(c)
	if d, _ := f.Delta(f.Named("s1").ID, before); !slices.Contains(d.Vacated, name) {
		f.t.Errorf("a server hears that %v are vacated", d.Vacated)
	}
}

// takeOfV takes a snapshot of whichever volume is called v.
func (f *fixture) takeOfV(name string) cluster.SnapshotID {
	v, q := f.VolumeNamed("v").ID, snapshots.Request{Name: name}
	f.must(Command{Snapshots: &snapshots.Command{Volume: v, Begin: &q}})
	id := f.SnapshotsOf(v).IDs(cluster.SnapshotPending)[0]
	f.must(Command{Snapshots: &snapshots.Command{Volume: v, Ready: &snapshots.Ready{Request: q, ID: id}}})
	return id
}

func (f *fixture) readNightly(identity string) wire.Refusal {
	return f.readSnapshot(identity, "nightly")
}

func (f *fixture) readSnapshot(identity, name string) wire.Refusal {
	v := f.VolumeNamed("v").ID
	p, _ := f.SnapshotsOf(v).Named(name)
	return f.arrive(identity, func(q *wire.Register) {
		q.Volume = v
		q.Lists, q.Reads = wire.ListSnapshotReader, wire.NamedSnapshot{Name: p.Name, ID: p.ID}
	}).answer.Refusal
}
