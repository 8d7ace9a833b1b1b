package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
)

// writtenBy returns the disks with a write of one generation on the first unit of v.
func (f *fixture) writtenBy(d disks, g cluster.Generation) disks {
	u := f.UnitsOf(f.VolumeNamed("v").ID)[0]
	for _, name := range f.Names([]cluster.NodeID{u.Primary, u.Secondary}) {
		d.write(name, u.ID, cluster.Head{Epoch: u.Epoch, Seq: 1})
		d[name].Holdings[0].Generation = g
	}
	return d
}

func TestAClientThatBecameOutdatedAfterTheBackupStaysSo(t *testing.T) {
	f := withVolume(t, false, 1)
	backup := f.Snapshot()
	f.connect("/a").end(false)
	b := f.connect("/b")
	f.expect("b's write", b.write(), 0)
	b.end(true)
	f.restore(backup, f.writtenBy(f.disks(), b.Writer.Generation))

	f.expect("a's return", f.session("/a"), wire.Unlisted)
	f.expect("the last writer", f.session("/b"), 0)
	f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/a"}})
	for _, identity := range []string{"/a", "/b", "/a"} {
		f.expect("a turn after the readmission", f.session(identity), 0)
		f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: f.ListedClients(1).Outdated[0]}})
	}
	f.expect("a third client", f.session("/c"), wire.Unlisted)
	f.must(Command{Release: &owners.Release{Name: "v", NoBar: true}})
	f.expect("a third client after the release", f.session("/c"), 0)
}

func TestTheLastWriterBeforeARestoreIsOutdatedByTheNext(t *testing.T) {
	f := withVolume(t, false, 1)
	backup := f.Snapshot()
	f.expect("a's write", f.session("/a"), 0)
	f.restore(backup, f.writtenBy(f.disks(), 1))
	f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/b"}})
	f.expect("b's write", f.session("/b"), 0)
	f.expect("a's return", f.session("/a"), wire.Unlisted)
}

// b wrote so shortly before the crash that the catalogs still name a.
func TestAWriterThatNoCatalogKnowsOutdatesTheOneBefore(t *testing.T) {
	f := withVolume(t, false, 1)
	backup := f.Snapshot()
	f.expect("a's write", f.session("/a"), 0)
	d := f.disks()
	b := f.connect("/b")
	f.expect("b's write", b.write(), 0)
	f.restore(backup, f.writtenBy(d, b.Writer.Generation))
	f.expect("a's return", f.session("/a"), wire.Unlisted)
}

// The first v is made and destroyed after the backup, so neither that nor any description has its name.
func TestARestoreRemembersTheClientsOfANameThatItNeverSaw(t *testing.T) {
	f := newFixture(t, 2, 4, 1)
	backup := f.Snapshot()
	f.must(create("v", 1))
	f.connect("/a").end(false)
	f.must(destroy("v"))
	f.restore(backup, f.disks())
	f.must(create("v", 1))
	f.expect("a's return before anybody has written", f.session("/a"), wire.Unlisted)
	f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/b"}})
	f.expect("b's write to the new volume", f.session("/b"), 0)
	f.expect("a's return", f.session("/a"), wire.Unlisted)
}
