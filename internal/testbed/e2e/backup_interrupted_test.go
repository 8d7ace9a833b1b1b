package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"causeway/internal/backup"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/lab"
)

func (v vault) files(pattern string) []string {
	v.Helper()
	found, err := filepath.Glob(filepath.Join(v.address, pattern))
	v.must(err)
	return found
}

func (v vault) halfRestored() []admin.Volume {
	v.Helper()
	all, err := v.Admin.Volumes(v.Context())
	v.must(err)
	return slices.DeleteFunc(all, func(half admin.Volume) bool { return !strings.Contains(half.Name, ".restoring-") })
}

// interruptRestore has a restore stop at a missing pack.
func (v vault) interruptRestore() {
	v.Helper()
	pack := v.files("masters/data/0/*.pack")[0]
	v.must(os.Rename(pack, pack+"~"))
	v.refuses("restore masters --as back", "run the command again")
	v.must(os.Rename(pack+"~", pack))
}

func TestInterruptedBackupCommandsGoOn(t *testing.T) {
	r := newRigWith(t, lab.Options{Managers: 1, Servers: 3, Gateways: 1})
	v := vault{rig: r, address: t.TempDir()}
	r.do("volume create masters --size 2MiB")
	r.scribble("masters", 0, 2<<20)
	first := backupAnswer[backup.Backup](v, "create masters")

	// A restore stops, and another backup is made before it is run again.
	v.interruptRestore()
	half := v.halfRestored()[0]
	r.scribble("masters", 1<<20, 4096)
	second := backupAnswer[backup.Backup](v, "create masters")
	got := backupAnswer[admin.Volume](v, "restore masters --as back")
	if got.ID != half.ID || !bytes.Equal(r.wholeExport("back"), r.wholeExport("masters")) {
		t.Errorf("volume %d was half restored, and volume %d is the result, or differs", half.ID, got.ID)
	}

	// The last backup's deletion stops once its records are gone.
	backupAnswer[any](v, "delete --yes "+first.Ref())
	for _, record := range v.files("masters/backups/*") {
		r.must(os.Remove(record))
	}
	again := "delete masters@" + second.Snapshot.Name
	for _, line := range []string{again, "prune masters --keep 1"} { // without its mark, the records may only be away
		v.refuses(line+" --yes", "has no backup of")
	}
	r.must(os.WriteFile(filepath.Join(v.address, "masters/deleted", second.ID), nil, 0o600))
	v.refuses(again, "--yes")
	backupAnswer[any](v, again+" --yes")
	if left := v.files("masters/data/*/*"); len(left) > 0 {
		t.Fatalf("%s left %v", again, left)
	}
	v.refuses(again+" --yes", "has no backup of")
}

func TestARestoreGoesOnAfterItsVolumeGrewOrItsBackupWasPruned(t *testing.T) {
	r := newRigWith(t, lab.Options{Managers: 1, Servers: 3, Gateways: 1})
	v := vault{rig: r, address: t.TempDir()}
	r.do("volume create masters --size 2MiB")
	r.scribble("masters", 0, 2<<20)
	backupAnswer[any](v, "create masters")
	startsOver := func(between func()) bool {
		v.interruptRestore()
		half := v.halfRestored()[0]
		between()
		got := backupAnswer[admin.Volume](v, "restore masters --as back")
		if !bytes.Equal(r.wholeExport("back"), r.wholeExport("masters")) {
			t.Fatal("the restored volume differs")
		}
		r.do("volume delete back --now --force --yes")
		return got.ID != half.ID
	}
	afterGrowth := startsOver(func() {
		r.do("volume resize masters --size 6MiB")
		r.scribble("masters", 5<<20, 4096)
		backupAnswer[any](v, "create masters")
	})
	if afterGrowth {
		t.Fatal("it started over, since the volume had grown")
	}
	afterPrune := startsOver(func() {
		backupAnswer[any](v, "create masters")
		backupAnswer[any](v, "prune masters --keep 1 --yes")
	})
	if afterPrune {
		t.Fatal("it started over, since its first backup was pruned")
	}
}

// The paused gateway holds the restore up just after it has made its volume.
func TestAHalfRestoredVolumeIsClosedFromItsBirth(t *testing.T) {
	r := newRigWith(t, lab.Options{Managers: 1, Servers: 3, Gateways: 2})
	v := vault{rig: r, address: t.TempDir()}
	r.do("volume create masters --size 1MiB")
	backupAnswer[any](v, "create masters")
	for _, mistake := range []string{"10.0.0.1", "@nobodies", "::ffff:10.0.0.0/104"} {
		v.refuses("restore masters --as back --writers "+mistake, strings.TrimPrefix(mistake, "@"))
		if made := v.halfRestored(); len(made) > 0 {
			t.Fatalf("%s was refused only after %s was made", mistake, made[0].Name)
		}
	}
	r.do("lab pause g2")
	ended := make(chan error, 1)
	go func() {
		_, err := v.try(t.Context(), "restore masters --as back")
		ended <- err
	}()
	var made []admin.Volume
	r.until("the new volume", func() bool {
		made = v.halfRestored()
		return len(made)+len(ended) > 0
	})
	r.do("lab resume g2")
	r.must(<-ended)
	for _, half := range made {
		if len(half.Readers) > 0 || !slices.Equal(half.Writers, []string{"client"}) {
			t.Fatalf("its readers were %v, and its writers %v", half.Readers, half.Writers)
		}
	}
}

// Otherwise a volume could get an earlier name back, under which a restore that still runs would publish it.
func TestARestoreLeavesTheVolumeOfALaterBackupThatWasDeleted(t *testing.T) {
	r := newRigWith(t, lab.Options{Managers: 1, Servers: 3, Gateways: 1})
	v := vault{rig: r, address: t.TempDir()}
	r.do("volume create masters --size 2MiB")
	r.scribble("masters", 0, 2<<20)
	backupAnswer[any](v, "create masters")
	later := backupAnswer[backup.Backup](v, "create masters")
	v.interruptRestore()
	half := v.halfRestored()[0]
	backupAnswer[any](v, "delete "+later.Ref()+" --yes")
	if got := backupAnswer[admin.Volume](v, "restore masters --as back"); got.ID == half.ID {
		t.Fatal("the volume passed to an earlier backup")
	}
}
