package e2e

import (
	"bytes"
	"cmp"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/backup"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/s3server"
)

// newKey has age's own program make a key, and returns its file and its public half.
func (r *rig) newKey() (file, public string) {
	file = filepath.Join(r.TempDir(), "key")
	r.run("age-keygen", "-o", file)
	return file, strings.TrimSpace(string(r.run("age-keygen", "-y", file)))
}

func TestAnEncryptedBackupInAnArchiveClassIsRecalledAndRestored(t *testing.T) {
	r := newRigWith(t, lab.Options{Managers: 1, Servers: 3, Gateways: 1}, "age-keygen")
	rules := s3server.Rules{RecallTakes: 2 * time.Second}
	v := vault{r, "s3://" + s3server.Bucket + "/site", rules.Before(t, s3server.Start(t))}
	key, public := r.newKey()
	otherKey, _ := r.newKey()
	r.do("volume create masters --size 32MiB")
	r.do("volume limit masters --rate 900MiB/s")
	r.do("snapshot schedule masters --daily 7 --lock 1h")
	r.scribble("masters", 0, 20<<20)

	create := "create masters --storage-class DEEP_ARCHIVE --recipient " + public
	v.refuses(create, "add --sse")
	create += " --sse AES256"
	backupAnswer[any](v, create)
	r.scribble("masters", 3<<20, 1<<20)
	if b := backupAnswer[backup.Backup](v, create); b.Base == "" || b.Added > 1<<20+4096 {
		t.Fatalf("the second backup is %+v", b)
	}
	v.refuses("create masters --sse AES256", "or else --plain")
	backupAnswer[any](v, "prune masters --keep 1 --yes --sse AES256")
	backupAnswer[any](v, "verify masters --listing-only")
	v.refuses("verify masters", "causeway backup recall")

	v.refuses("restore masters --as back --recall", "give --identity")
	v.refuses("restore masters --as back --recall --identity "+otherKey, "none of those keys")
	v.refuses("restore masters --as back --identity "+key, "causeway backup recall")
	v.refuses("recall masters --no-wait", "under way for 4 packs")
	got := backupAnswer[admin.Volume](v, "restore masters --as back --recall --identity "+key)
	if !bytes.Equal(r.wholeExport("back"), r.wholeExport("masters")) {
		t.Error("the restored volume differs")
	}
	schedule, err := r.Admin.SnapshotSchedule(t.Context(), "back")
	if r.must(err); len(got.Limits) != 1 || schedule.Daily != 7 || schedule.LockSeconds != 0 {
		t.Errorf("it has the limits %+v, and the schedule %+v", got.Limits, schedule)
	}
	backupAnswer[any](v, "verify masters --identity "+key)
}

func TestAgesOwnProgramOpensAPack(t *testing.T) {
	r := newRigWith(t, lab.Options{Managers: 1, Racks: 2, Servers: 2, Gateways: 1}, "age", "age-keygen")
	v := vault{rig: r, address: t.TempDir()}
	key, public := r.newKey()
	r.do("volume create masters --size 4MiB")
	r.scribble("masters", 0, 4<<20)
	backupAnswer[any](v, "create masters --recipient "+public)
	packs, err := filepath.Glob(v.address + "/masters/data/0/*.pack")
	if r.must(err); len(packs) != 1 || !bytes.Equal(r.run("age", "-d", "-i", key, packs[0]), r.wholeExport("masters")) {
		t.Errorf("%q is not the volume's data in one age file", packs)
	}
}

// runUnit runs the commands of a packaged service as systemd would, and reports whether it succeeded.
func (r *rig) runUnit(name, instance string, environment map[string]string) bool {
	text, err := os.ReadFile("../../../packaging/systemd/" + name + "@.service")
	r.must(err)
	environment = maps.Clone(environment)
	for line := range strings.Lines(string(text)) {
		if defaults, areDefaults := strings.CutPrefix(line, "Environment="); areDefaults {
			for setting := range strings.FieldsSeq(defaults) {
				name, value, _ := strings.Cut(setting, "=")
				environment[name] = cmp.Or(environment[name], value)
			}
		}
		command, isStart := strings.CutPrefix(strings.Replace(line, "ExecStartPre=", "ExecStart=", 1), "ExecStart=")
		if !isStart {
			continue
		}
		args := strings.Fields(os.Expand(strings.ReplaceAll(command, "%i", instance), func(name string) string { return environment[name] }))
		var out bytes.Buffer
		cmd := exec.CommandContext(r.Context(), binary, append(args[1:], "--dir", r.Lab.Dir())...)
		cmd.Stdout, cmd.Stderr = &out, &out
		if err := cmd.Run(); err != nil && !strings.HasPrefix(command, "-") {
			r.Logf("%v: %s", err, &out)
			return false
		}
	}
	return true
}

func TestTheClusterNamesAVolumeWhoseTimerFailsOrStops(t *testing.T) {
	r := newRigWith(t, lab.Options{Racks: 2, Servers: 2, Gateways: 1})
	disk := filepath.Join(t.TempDir(), "disk")
	environment := map[string]string{"PLACE": disk + "/site", "KEEP": "1", "WITHIN": "1h"}
	r.do("volume create reel-7 --size 4MiB")
	r.do("volume create unwatched --size 4MiB")
	expect := func(overdue, failing []string) {
		t.Helper()
		s := r.await("the backups' state", func(s admin.Status) bool {
			return !s.Stale && slices.Equal(s.Backups.OverdueVolumes, overdue) && slices.Equal(s.Backups.FailingVolumes, failing)
		})
		metrics := string(r.run("curl", "-s", "http://"+r.node(s.Leader).Health+"/metrics"))
		for series, names := range map[string][]string{"overdue": overdue, "failing": failing} {
			if strings.Contains(metrics, `causeway_cluster_backup_`+series+`{volume="reel-7"} 1`) != (len(names) > 0) {
				t.Errorf("the metrics do not say that %q are %s", names, series)
			}
		}
		if noted := strings.Contains(string(r.causeway("status")), "reel-7: "); noted != (len(overdue)+len(failing) > 0) {
			t.Errorf("status says %q", s.Notes)
		}
	}
	reel := []string{"reel-7"}

	if r.runUnit("causeway-backup", "reel-7", environment) { // its disk is not mounted
		t.Fatal("the backup did not fail")
	}
	expect(nil, reel)
	r.must(os.Mkdir(disk, 0o700))
	for range 2 {
		r.scribble("reel-7", 0, 1<<20)
		if !r.runUnit("causeway-backup", "reel-7", environment) || !r.runUnit("causeway-backup-verify", "reel-7", environment) {
			t.Fatal("a unit failed")
		}
	}
	expect(nil, nil)
	if kept := backupAnswer[[]backup.Backup](vault{rig: r, address: environment["PLACE"]}, "list"); len(kept) != 1 {
		t.Errorf("the unit has kept %+v", kept)
	}

	// The host stops. Neither a backup to another place, nor a restart of the managers, hides that.
	r.do("backup expect reel-7 --within 1s --to " + environment["PLACE"] + "/")
	backupAnswer[any](vault{rig: r, address: t.TempDir()}, "create reel-7")
	r.restart("managers")
	expect(reel, nil)
	r.do("backup expect reel-7 --none")
	expect(nil, nil)
}
