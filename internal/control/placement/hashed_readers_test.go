package placement

import (
	"fmt"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
	"causeway/internal/control/snapshots"
)

// readUnderNewRules lists a tagged reader of one of v's snapshots.
func (f *fixture) readUnderNewRules(identity, name string) wire.Refusal {
	v := f.VolumeNamed("v").ID
	p, _ := f.SnapshotsOf(v).Named(name)
	f.nonce++
	q := &wire.Register{Volume: v, Writer: cluster.Writer{Identity: identity, Token: f.nonce}, Plain: true,
		Lists: wire.ListSnapshotReader, Reads: wire.NamedSnapshot{Name: p.Name, ID: p.ID}}
	return f.must(Command{Register: q, ClientRules: owners.NewestRules}).Registered.Refusal
}

// fillReaders fills the list with readers of another volume.
func (f *fixture) fillReaders() {
	for i := len(f.p.SnapshotReaders); i < 16_384; i++ {
		f.p.SnapshotReaders = append(f.p.SnapshotReaders, owners.SnapshotReader{Identity: fmt.Sprint("/", i), Export: "other@s", Volume: 99, Snapshot: 1})
	}
}

func TestAReaderThatLeavesAFullListIsGivenNoOtherSnapshot(t *testing.T) {
	f := withVolume(t, false, 1)
	id := f.takeLocked("nightly", 0)
	f.expect("the first read", f.readUnderNewRules("/copy", "nightly"), 0)
	f.fillReaders()
	f.expect("a later reader", f.readUnderNewRules("/later", "nightly"), 0)
	f.changeSnapshotsOfV(snapshots.Command{Delete: id})
	f.takeLocked("nightly", 0)
	f.expect("the first reader's return", f.readUnderNewRules("/copy", "nightly"), wire.Retaken)
	f.expect("a new tag", f.readUnderNewRules("/new", "nightly"), 0)
	f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/copy"}})
	f.expect("its return after a readmission", f.readUnderNewRules("/copy", "nightly"), 0)
}

func TestANameWithTooManyReadersStandsForNoOtherSnapshot(t *testing.T) {
	f := withVolume(t, false, 1)
	id := f.takeLocked("nightly", 0)
	f.expect("the first read", f.readUnderNewRules("/first", "nightly"), 0)
	f.expect("the second", f.readUnderNewRules("/second", "nightly"), 0)
	f.fillReaders()
	f.expect("one that hashes the first", f.readUnderNewRules("/third", "nightly"), 0)
	for n := uint64(1); len(f.p.HashedReaders[0].Readers) < owners.MaxHashed; n++ {
		hashes := &f.p.HashedReaders[0].Readers
		*hashes = append(*hashes, (*hashes)[0]+n)
	}
	f.expect("one that hashes the second", f.readUnderNewRules("/fourth", "nightly"), 0)
	f.expect("the first again", f.readUnderNewRules("/first", "nightly"), 0)
	f.changeSnapshotsOfV(snapshots.Command{Delete: id})
	f.takeLocked("nightly", 0)
	f.expect("the second's return", f.readUnderNewRules("/second", "nightly"), wire.Retaken)
	f.must(Command{Release: &owners.Release{Name: "v", NoBar: true}})
	f.expect("a read after a release", f.readUnderNewRules("/new", "nightly"), 0)
}

func TestAProcessThatReadBeforeAnUpgradeIsGivenNoOtherSnapshot(t *testing.T) {
	f := withVolume(t, false, 1)
	read := func(identity string, local, onHost cluster.Nonce, rules owners.Rules) wire.Refusal {
		p, _ := f.SnapshotsOf(1).Named("nightly")
		q := &wire.Register{Volume: 1, Writer: cluster.Writer{Identity: identity, Token: local, Untagged: true}, Plain: true,
			Boot: local, Process: onHost, Lists: wire.ListSnapshotReader, Reads: wire.NamedSnapshot{Name: p.Name, ID: p.ID}}
		return f.must(Command{Register: q, ClientRules: rules}).Registered.Refusal
	}
	id := f.takeLocked("nightly", 0)
	f.expect("its first socket", read("a", 'p', 0, 0), 0)
	f.changeSnapshotsOfV(snapshots.Command{Delete: id})
	f.takeLocked("nightly", 0)
	f.expect("its second socket", read("b", 'p', 'P', owners.NewestRules), wire.Retaken)
	f.expect("another process", read("b", 'q', 'Q', owners.NewestRules), 0)
}
