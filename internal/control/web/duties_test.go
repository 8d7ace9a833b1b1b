package web

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
)

func TestThePageNamesDeputiesAndSaysWhenThereIsNone(t *testing.T) {
	_, b := open(t, "overview", func(f *fake) {
		f.status.OneCopy = append(f.status.OneCopy, admin.OneCopy{Volume: "reel1", On: "s1", Stale: "s2", Deputy: "s3"})
		f.units[0].Deputy = "s3"
	})
	b.Shows("one-copy", "masters #7 s2 s6 none: new writes are on one disk", "reel1 #0 s1 s2 s3")
	b.Visit("volumes?search=volume%3Dreel1")
	b.Shows("volume-detail", "Deputy of", "s3 r3 up 0 0 0 1")
}

func TestACloneSaysWhatIsWrongWithWhatItInherits(t *testing.T) {
	f, b := open(t, "volumes?search=volume%3Dreel1", func(f *fake) {
		unreadable := admin.ArchiveHealth{Shards: 11, Away: 4, UnreadableSets: 1, Servers: []string{"s4"}}
		f.volumes[1].Parent, f.volumes[1].ParentArchive = "reel0@archive", &admin.Archive{State: admin.ArchiveReady, ArchiveHealth: unreadable}
		f.volumes[1].Units = admin.UnitCounts{Total: 1, Unavailable: 1}
	})
	b.Shows("volume-list", "reel1 unavailable")
	b.Shows("volume-detail", "That archive cannot be read in full: of its 11 shards it has 4 away (s4).")
	f.with(func() {
		f.volumes[1].Parent, f.volumes[1].ParentArchive, f.units[0].InheritedCurrent = "reel0@gold", nil, 1
	})
	b.Shows("volume-detail", "What it inherits has one copy, for 1 unit.")
}

func TestCapacityHasTheBytesInSnapshotsAndTheTrash(t *testing.T) {
	_, b := open(t, "capacity", func(f *fake) {
		f.capacity.Snapshots, f.capacity.Trashed = 7, 2
		f.capacity.Reclaimable = &admin.Reclaimable{Snapshots: 3 << 30, Trash: 5 << 20, Partial: true}
	})
	b.Shows("room", "7 · at least 3.0 GiB", "2 · at least 5.0 MiB")
}

func TestAVolumesRowShowsAnOverdueBackup(t *testing.T) {
	_, b := open(t, "volumes", func(f *fake) { f.status.Backups.OverdueVolumes = []string{"reel2"} })
	b.Shows("volume-list", "reel2 healthy backup overdue", "reel3 healthy edit3")
}

func TestWhatWasWrongIsInTheOrderOfTime(t *testing.T) {
	_, b := open(t, "incidents", func(f *fake) {
		f.incidents[44].Causes = []admin.Cause{{Sentence: "Second.", Start: time.Now()}, {Sentence: "First.", Start: time.Now().Add(-time.Minute)}}
	})
	b.Shows("incident-list", "First.", "Second.")
	if text := b.Text("incident-list"); strings.Index(text, "First.") > strings.Index(text, "Second.") {
		t.Errorf("the later cause comes first: %.300s", text)
	}
}
