package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"causeway/internal/control/admin"
)

func TestUnfitFileSystemGetsNoNewStoreAndAnOldOneIsNamed(t *testing.T) {
	r := newRig(t)
	r.do("volume create v --size 96MiB --unit-size 16MiB")
	if r.copiesOn("s1") == 0 {
		t.Fatal("s1 has no copy to move")
	}
	n, kept := r.node("s1"), filepath.Join(t.TempDir(), "kept")
	r.must(r.Lab.Kill("s1"))
	r.must(os.CopyFS(kept, os.DirFS(n.Dir)))
	if err := unix.Mount("disk", n.Dir, "tmpfs", 0, ""); err != nil {
		t.Skipf("cannot mount a file system (%v): run as root", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(n.Dir, unix.MNT_DETACH) })

	r.refused("server --check --settings "+n.Settings, "a file system in memory")
	r.refused("lab start s1", "a file system in memory")
	if left, err := os.ReadDir(n.Dir); err != nil || len(left) > 0 {
		t.Fatalf("the refused folder holds %v (%v)", left, err)
	}

	r.must(os.CopyFS(n.Dir, os.DirFS(kept)))
	r.must(r.Lab.Start("s1"))
	r.await("a note on s1's file system", func(s admin.Status) bool {
		return slices.ContainsFunc(s.Notes, func(note string) bool { return strings.Contains(note, "s1 is on a file system in memory") })
	})
	r.until("s1's copies to move off", func() bool { return r.copiesOn("s1") == 0 })
}
