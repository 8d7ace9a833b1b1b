package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"causeway/internal/backup"
	"causeway/internal/backup/volumes"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/lab"
)

func TestTheTimersReplaceARottenPackAndSaySo(t *testing.T) {
	r := newRigWith(t, lab.Options{Managers: 1, Racks: 2, Servers: 2, Gateways: 1})
	v := vault{rig: r, address: t.TempDir()}
	environment := map[string]string{"PLACE": v.address, "KEEP": "2"}
	night := func() {
		t.Helper()
		if !r.runUnit("causeway-backup", "masters", environment) {
			t.Fatal("the nightly unit failed")
		}
	}
	damaged := func(want int) {
		t.Helper()
		s := r.await("the count of damaged backups", func(s admin.Status) bool { return s.Backups.Damaged == want })
		metrics := string(r.run("curl", "-s", "http://"+r.node(s.Leader).Health+"/metrics"))
		said := strings.Contains(string(r.causeway("backup", "status")), "1 damaged")
		if alarm := strings.Contains(metrics, `causeway_cluster_backup_damaged{volume="masters"} 1`); alarm != (want > 0) || said != alarm {
			t.Fatalf("with %d damaged, the alarm is %v, and `backup status` says so: %v", want, alarm, said)
		}
	}
	r.do("volume create masters --size 24MiB")
	r.scribble("masters", 0, 24<<20)
	night()
	packs, err := filepath.Glob(v.address + "/masters/data/0/*-8388608-*.pack")
	r.must(err)
	r.must(os.WriteFile(packs[0], make([]byte, 8<<20), 0o600))

	if r.runUnit("causeway-backup-verify", "masters", environment) {
		t.Fatal("the verification found nothing")
	}
	damaged(1)
	v.refuses("restore masters --as holey", "--skip-damaged")
	got := backupAnswer[volumes.Restored](v, "restore masters --as holey --skip-damaged")
	want := r.wholeExport("masters")
	clear(want[8<<20 : 16<<20])
	if len(got.Holes) != 1 || got.Holes[0].Range != (backup.Range{Offset: 8 << 20, Length: 8 << 20}) || !bytes.Equal(r.wholeExport("holey"), want) {
		t.Errorf("the restore has other data, or other holes: %+v", got.Holes)
	}

	night()
	damaged(1)
	v.refuses("verify masters", "a later backup is whole")
	night()
	damaged(0)
	backupAnswer[any](v, "restore masters --as back")
	if !bytes.Equal(r.wholeExport("back"), r.wholeExport("masters")) {
		t.Error("the restored volume differs")
	}

	for _, b := range backupAnswer[[]backup.Backup](v, "list") {
		backupAnswer[any](v, "delete "+b.Ref()+" --yes")
	}
	if states, err := r.Admin.VolumeBackups(t.Context(), "masters"); err != nil || !states[0].Taken.IsZero() {
		t.Errorf("with no backup left, the cluster has %+v, %v", states, err)
	}
}

func TestAVerificationThatReachedNoDataIsRepeated(t *testing.T) {
	r := newRigWith(t, lab.Options{Managers: 1, Racks: 2, Servers: 2, Gateways: 1})
	v := vault{rig: r, address: t.TempDir()}
	r.do("volume create masters --size 4MiB")
	r.scribble("masters", 0, 1<<20)
	backupAnswer[any](v, "create masters")
	const line = "verify masters --every 36500d"
	data := v.address + "/masters/data"
	r.must(os.Rename(data, data+"~"))
	v.refuses(line, "is missing")
	r.must(os.Rename(data+"~", data))
	for _, want := range []int{1, 0} {
		if checked := backupAnswer[[]backup.Backup](v, line); len(checked) != want {
			t.Errorf("it checked %+v, and not %d backups", checked, want)
		}
	}
}

func TestABadWithinRaisesTheAlarmAndCostsNoBackup(t *testing.T) {
	r := newRigWith(t, lab.Options{Managers: 1, Racks: 2, Servers: 2, Gateways: 1})
	v := vault{rig: r, address: t.TempDir()}
	r.do("volume create masters --size 4MiB")
	if r.runUnit("causeway-backup", "masters", map[string]string{"PLACE": v.address, "WITHIN": "36"}) {
		t.Error("the unit succeeded")
	}
	s, err := r.Admin.Status(t.Context())
	r.must(err)
	if made := backupAnswer[[]backup.Backup](v, "list"); len(made) != 1 || !slices.Equal(s.Backups.FailingVolumes, []string{"masters"}) {
		t.Errorf("the backups are %+v, and the cluster has %+v", made, s.Backups)
	}
}
