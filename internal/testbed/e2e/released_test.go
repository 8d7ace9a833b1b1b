package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/labchaos"
)

// These tests start today's program on labs that releases stored, and
// that were killed with writes in their journals and units on one copy.
// testdata/make-release-data made them. The directory want/ holds what each volume
// should read as, and what the release's commands printed.

// releases are in their order.
var releases = []string{"dfbefa1", "b0dc396", "54d7575", "b302a5a5", "c42e6f0d", "ca46262b", "dae66154"}

// release names a stored lab, the volumes in its trash, and those whose owner was connected at the end.
type release struct {
	commit       string
	trash, owned []string
}

// unpack puts the stored lab in a directory, or the named parts of it.
func (old release) unpack(t *testing.T, dir string, parts ...string) {
	args := append([]string{"-xzf", "testdata/" + old.commit + ".tar.gz", "--no-same-owner", "-C", dir}, parts...)
	if out, err := exec.Command("tar", args...).CombinedOutput(); err != nil {
		t.Fatalf("unpack the lab: %v\n%s", err, out)
	}
}

func (old release) open(t *testing.T) *rig {
	dir := t.TempDir()
	old.unpack(t, dir)
	r := &rig{T: t, Cluster: &bench.Cluster{}}
	var err error
	r.Lab, err = lab.Up(t.Context(), lab.Options{Binary: binary, Dir: dir})
	r.must(err)
	t.Cleanup(func() { r.must(r.Lab.Down()) })
	r.Admin, err = admin.Open(dir)
	r.must(err)
	r.Gateways, err = r.Lab.Select("gateways")
	r.must(err)
	r.target, err = labchaos.New(r.Cluster)
	r.must(err)
	return r
}

func (r *rig) wanted(name string) []byte {
	r.Helper()
	data, err := os.ReadFile(filepath.Join(r.Lab.Dir(), "want", name))
	r.must(err)
	return data
}

// wantedList returns the JSON list that the release printed, and the one that the command prints now.
func (r *rig) wantedList(name, command string) (was, now []map[string]any) {
	r.Helper()
	r.decode(r.wanted(name), &was)
	r.decode([]byte(r.do(command+" --json")), &now)
	if len(was) == 0 {
		r.Fatalf("want/%s is empty", name)
	}
	return was, now
}

// expectRecords finds each old record by its key, and compares all its fields but some. New fields are allowed.
func (r *rig) expectRecords(was, now []map[string]any, key string, except ...string) {
	r.Helper()
	for _, old := range was {
		i := slices.IndexFunc(now, func(record map[string]any) bool { return record[key] == old[key] })
		if i < 0 {
			r.Errorf("gone: %v", old)
			continue
		}
		for field, value := range old {
			if !slices.Contains(except, field) && !reflect.DeepEqual(now[i][field], value) {
				r.Errorf("%s %v: %s was %v and is %v", key, old[key], field, value, now[i][field])
			}
		}
	}
}

// expectReleasedState checks what the managers keep, with the decisions up to an epoch. The test has changed some fields of the volumes.
func (r *rig) expectReleasedState(old release, upTo cluster.Epoch, changed ...string) {
	r.Helper()
	was, now := r.wantedList("volumes.json", "volume list")
	r.expectRecords(was, now, "name", append(changed, "units", "owner", "away", "last_client")...) // clients have come and gone since the list was made
	if len(now) != len(was) {
		r.Errorf("there were %d volumes, and now: %v", len(was), now)
	}
	if trash := r.trash(); len(trash) != len(old.trash) {
		r.Errorf("the trash holds %v, want %v", trash, old.trash)
	}
	was, now = r.wantedList("settings.json", "settings get")
	r.expectRecords(was, now, "name", "meaning", "default")
	was, now = r.wantedList("decisions.json", "decisions")
	r.expectRecords(slices.DeleteFunc(was, func(d map[string]any) bool { return d["epoch"].(float64) > float64(upTo) }), now, "epoch")

	var serials []string
	r.decode(r.wanted("revoked.json"), &serials)
	if revoked, err := r.Admin.Revoked(r.Context()); err != nil || len(serials) != 2 || !slices.Equal(revoked, serials) {
		r.Errorf("revoked: %v (%v), want %v", revoked, err, serials)
	}
}

func (r *rig) expectImage(gateway int, volume string, want []byte) {
	r.Helper()
	c := r.connect(gateway, volume)
	defer c.Close()
	if c.Info().Size != int64(len(want)) {
		r.Fatalf("%s has %d bytes, want %d", volume, c.Info().Size, len(want))
	}
	got := make([]byte, len(want))
	r.must(c.Read(got, 0))
	for at := 0; at < len(want); at += cluster.BlockSize {
		if g, w := got[at:][:cluster.BlockSize], want[at:][:cluster.BlockSize]; !bytes.Equal(g, w) {
			r.Fatalf("%s at %d: read %.32q, want %.32q", volume, at, g, w)
		}
	}
}

// useReleasedVolumes reads every byte, writes to every chunk, and reads it all again after a restart.
func (r *rig) useReleasedVolumes() {
	r.Helper()
	images := map[string][]byte{}
	for _, volume := range []string{"reel", "pool", "scratch", "masters"} {
		image := r.wanted(volume + ".img")
		images[volume] = image
		r.expectImage(0, volume, image)
		v, err := r.Admin.Volume(r.Context(), volume)
		r.must(err)
		if v.Owner != nil { // as docs/releases/b302a5a5.md says of an owner with no tag
			r.expectReadOnly(r.connect(0, volume), "a client of another identity")
			r.expectReadOnly(r.connectFrom(v.Owner.Identity, 0, volume), "another client at the owner's address")
			r.do("volume release " + volume + " --no-bar --yes")
			if v.Restricted { // after a restore, only the release of an idle volume forgets the clients that it could not name
				r.do("volume release " + volume + " --no-bar --yes")
			}
		}
		c := r.connect(0, volume)
		if readOnly := volume == "masters"; c.Info().ReadOnly != readOnly {
			r.Fatalf("%s: read-only is %v", volume, !readOnly)
		}
		for at := 4096; at < len(image) && !c.Info().ReadOnly; at += cluster.ChunkSize {
			block := stamp("since the upgrade", at)
			r.must(c.Write(block, int64(at)))
			copy(image[at:], block)
		}
		c.Close()
	}
	r.calm()
	r.must(r.target.CompareCopies(r.Context()))
	r.do("lab kill all")
	r.do("lab start managers")
	r.restart("servers,gateways")
	r.calm()
	for volume, image := range images {
		r.expectImage(1, volume, image)
	}
}

// expectReleasedOwners holds until the test itself writes.
func (r *rig) expectReleasedOwners(old release) {
	r.Helper()
	_, volumes := r.wantedList("volumes.json", "volume list")
	for _, v := range volumes {
		owner, _ := v["owner"].(map[string]any)
		if owned := slices.Contains(old.owned, v["name"].(string)); owned != (owner != nil) || owned && owner["identity"] != "127.0.0.1" {
			r.Errorf("the owner of %s is %v", v["name"], owner)
		}
	}
}

// expectReleasedSnapshots reads a snapshot, its volume and its clone, if the release had those.
func (r *rig) expectReleasedSnapshots(old release) {
	r.Helper()
	if slices.Index(releases, old.commit) < slices.Index(releases, "c42e6f0d") {
		return
	}
	for _, export := range []string{"negative", "negative@kept", "print"} {
		r.expectImage(0, export, r.wanted(export+".img"))
	}
}

func (r *rig) expectReleasedTrash(old release) {
	r.Helper()
	for _, volume := range old.trash {
		r.do("volume undelete " + volume)
		r.expectImage(0, volume, r.wanted(volume+".img"))
	}
}

func TestWhatTheReleasesStoredOpensWhole(t *testing.T) {
	build(t)
	for i, commit := range releases {
		old := release{commit: commit}
		if i > 0 { // the first release had neither a trash nor owners
			old.trash, old.owned = []string{"outtakes"}, []string{"scratch"}
		}
		t.Run(old.commit, old.opensWhole)
	}
}

// The parts share the stored lab's port for links, so they take turns.
func (old release) opensWhole(t *testing.T) {
	t.Run("its disks", func(t *testing.T) {
		r := old.open(t)
		var units []admin.Unit
		if r.decode(r.wanted("placement.json"), &units); !slices.ContainsFunc(units, func(u admin.Unit) bool { return u.Degraded }) {
			t.Fatal("no stored unit is on one copy")
		}
		r.expectReleasedOwners(old)
		r.expectReleasedState(old, 1<<62)
		r.useReleasedVolumes()
		r.expectReleasedState(old, 1<<62, "released", "outdated")
		r.expectReleasedTrash(old)
		r.expectReleasedSnapshots(old)
	})
	t.Run("raised to three copies", old.isRaisedUnderLoad)
	t.Run("its backup", func(t *testing.T) {
		r := old.open(t)
		r.do("lab wipe all") // the servers' disks too, which today's program has opened by now
		old.unpack(t, r.Lab.Dir(), "./nodes/s1", "./nodes/s2", "./nodes/s3")
		r.causeway("managers", "restore", "managers.backup", "--settings", r.node("m1").Settings)
		r.do("lab start all")
		r.await("every server's disk", func(s admin.Status) bool {
			return len(s.Waits) == 1 && strings.Contains(s.Waits[0].Reason, "3 servers")
		})
		r.do("managers finish-restore")
		r.must(r.Lab.WaitJoined(r.Context(), "servers,gateways"))
		var backup admin.Done
		r.decode(r.wanted("backup.json"), &backup)
		r.expectReleasedState(old, backup.Epoch, "restricted", "vouched") // a restore leaves a volume to its last writer
		var volumes []admin.Volume
		r.decode([]byte(r.do("volume list --json")), &volumes)
		for _, v := range volumes {
			if v.Restricted && v.Owner == nil { // the releases kept no record of a free volume's last writer
				r.do("volume readmit --yes " + v.Name + " " + connected)
			}
		}
		r.useReleasedVolumes()
		r.expectReleasedTrash(old)
		r.expectReleasedSnapshots(old)
	})
}
