package e2e

import (
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"causeway/internal/cluster"
)

// lastRelease is the source of the last release's program, so that no test needs the repository's history. It is made by:
//
//	git archive RELEASE -- go.mod go.sum cmd internal ':!*_test.go' ':!*/testdata/*' ':!*.md' | gzip -9n
const lastRelease = "testdata/dae66154-source.tar.gz"

func buildLastRelease(t *testing.T) string {
	dir := t.TempDir()
	for _, step := range [][]string{
		{"tar", "-xzf", lastRelease, "--no-same-owner", "-C", dir},
		{"go", "-C", dir, "build", "-trimpath", "-ldflags", "-X main.version=last", "./cmd/causeway"},
	} {
		if out, err := exec.Command(step[0], step[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("build the last release: %v\n%s", err, out)
		}
	}
	return filepath.Join(dir, "causeway")
}

// The last release makes the cluster, and its attach stays mounted throughout. Each release, and each mix of
// the two, stores snapshots, clones and backups, which all that follow must read.
func TestALoadedClusterRollsFromTheLastRelease(t *testing.T) {
	needPrograms(t, "qemu-io")
	build(t)
	last := buildLastRelease(t)
	u := startRolling(t, last)
	h := heirlooms{rolling: u, place: t.TempDir(), exports: map[string][]byte{}, backups: map[string][]byte{}}

	h.add(last)
	u.roll(binary, func() { h.add(binary) })
	h.add(binary)
	u.roll(last, func() { h.add(last) })
	h.check(last)

	u.must(u.Lab.Kill("s1")) // so that the new release replays the old one's journal
	u.install(binary)
	u.restart("s1")
	u.calm()
	u.roll(binary, func() { h.check(binary) })
	if status := u.upgrade(); status.Level != cluster.OldestLevel || !status.CanFinish {
		t.Fatalf("the upgrade is at %+v", status)
	}

	u.do("upgrade finish --yes")
	h.add(binary)
	u.roll(binary, func() {})
	h.check(binary)
	if level := u.upgrade().Level; level != cluster.NewestLevel {
		t.Errorf("the level is %d", level)
	}
	u.flowing()
	u.faultless()
	u.awaitGuests()
	u.Stop()
	u.must(u.Verify(u.Context(), u.clients))
}

// heirlooms are what each export, and each volume's backup, must read as.
type heirlooms struct {
	*rolling
	place            string
	exports, backups map[string][]byte
}

func (h heirlooms) command(program, format string, args ...any) {
	h.Helper()
	h.run(program, append(strings.Fields(fmt.Sprintf(format, args...)), "--dir", h.Lab.Dir())...)
}

// add makes a family of volumes, with one release's commands.
func (h heirlooms) add(program string) {
	v := fmt.Sprint("family", len(h.backups))
	h.command(program, "volume create %s --size 4MiB --unit-size 2MiB", v)
	for i, name := range []string{"merged", "kept", "undone"} {
		h.scribble(v, int64(i)<<20+int64(i), 3<<19)
		h.command(program, "snapshot create %s %s", v, name)
	}
	kept := h.wholeExport(v + "@kept")
	h.command(program, "volume rollback %s@kept --yes", v)
	h.command(program, "snapshot delete %s merged --yes", v)
	h.command(program, "volume clone %s@kept %[1]s-clone", v)
	h.command(program, "backup create %s@kept --to %s", v, h.place)
	h.scribble(v+"-clone", 2<<20-9, 5000)
	h.exports[v], h.exports[v+"@kept"], h.backups[v] = kept, kept, kept
	h.exports[v+"-clone"] = h.wholeExport(v + "-clone")
}

// check reads them all, and restores the backups with one release's command.
func (h heirlooms) check(program string) {
	h.Helper()
	for export, want := range h.exports {
		if !bytes.Equal(h.wholeExport(export), want) {
			h.Errorf("%s has changed", export)
		}
	}
	for v, want := range h.backups {
		h.command(program, "backup restore %s --as restored --from %s", v, h.place)
		if !bytes.Equal(h.wholeExport("restored"), want) {
			h.Errorf("the backup of %s has changed", v)
		}
		h.command(program, "volume delete restored --now --yes")
	}
}
