package archives

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestARestoreFindsAnArchiveThatItsBackupLacks(t *testing.T) {
	for name, catalogs := range map[string]bool{"by the catalogs": true, "by the labels": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, wide, reel, func(f *film) {
				restore := f.BackUp()
				f.archive()
				f.open("g1")
				f.Must(f.deleteSnapshot())
				before := f.holders()
				restore(catalogs)
				f.FinishRestore()
				f.awaitSpare(3)
				if !slices.Equal(f.holders(), before) || f.listed().State != admin.ArchiveReady {
					f.Errorf("the shards went from %v to %v, and it is %s", before, f.holders(), f.listed().State)
				}
				f.expectArchive()
				f.expectSound()
			})
		})
	}
}

func TestARestoreFollowsTheMovesSinceItsBackupAndRebuildsWhatIsGone(t *testing.T) {
	tellArchived(t, wide, func(f *film) {
		f.clone("c")
		backup, drained := f.BackUpManagers(), f.holders()[0]
		_, err := f.Admin().Drain(f.Context(), drained, true)
		f.Must(err)
		f.Await("the removal", func() bool { _, err := f.Admin().Remove(f.Context(), drained); return err == nil })
		f.Names = slices.DeleteFunc(f.Names, func(name string) bool { return name == drained })
		f.kill(drained)
		time.Sleep(5 * time.Second)
		f.CrashAndRestore(backup, f.holders()[1:3]...)
		f.expectArchive()
		f.awaitSpare(3)
		f.expectSound()
		_, err = f.Admin().DeleteArchive(f.Context(), admin.ArchiveRef{Volume: "v"}, true)
		f.ExpectRefusal(err, "clone")
	})
}

// Only the shards' servers can describe the volume.
func TestARestoreWithoutAVolumesServersServesItsArchive(t *testing.T) {
	sim.TellOn(t, wide, admin.NewVolume{}, func(s *sim.Story) {
		s.DeleteVolume("v", true)
		backup := s.BackUpManagers()
		s.Create(admin.NewVolume{Name: "v", Size: 4 * mib, UnitSize: 4 * mib})
		s.WriteTo("v", map[int64]byte{mib: 'a'})
		f := &film{Story: s}
		f.archive()
		time.Sleep(2 * time.Second)
		s.CrashAndRestore(backup, s.Unit().Copies...)
		s.ExpectAt(f.open("g1"), map[int64]byte{0: 0, mib: 'a'})
	})
}

func TestARestoreGoesOnWithAnUnfinishedArchiveAndLeavesADestroyedOneSo(t *testing.T) {
	tellArchived(t, wide, func(f *film) {
		backup := f.BackUpManagers()
		_, err := f.Admin().DeleteArchive(f.Context(), admin.ArchiveRef{Volume: "v"}, true)
		f.Must(err)
		f.AwaitWithin(10*time.Second, "its space", func() bool { return f.shardBytes() == 0 })
		f.Set("copy-rate-server", "256KiB")
		f.begin()
		f.Await("some shards", func() bool { return f.shardBytes() > 4*mib })
		f.CrashAndRestore(backup)
		f.awaitReady()
		f.awaitNoSurplus()
		if all, err := f.Admin().Archives(f.Context(), ""); err != nil || len(all) != 1 {
			f.Errorf("the archives are %+v, %v", all, err)
		}
		f.expectArchive()
	})
}

func TestARestoreNamesTheArchiveThatItsGoneServersMakeUnreadable(t *testing.T) {
	tellArchived(t, wide, func(f *film) {
		restore, holders := f.BackUp(), f.holders()
		for _, lost := range []int{cluster.Parity + 1, cluster.Parity} {
			restore(true, holders[:lost]...)
			e, err := f.Admin().FinishRestore(f.Context(), holders[:lost])
			f.Must(err)
			if named := strings.Contains(fmt.Sprint(e), "all of 1 archive: v@"); named != (lost > cluster.Parity) {
				f.Errorf("without %d shards the restore says %v", lost, e)
			}
			time.Sleep(10 * time.Second)
			for _, name := range holders[:lost] {
				_ = f.Start(name) // it is refused until the next restore
			}
		}
		f.expectArchive()
	})
}
