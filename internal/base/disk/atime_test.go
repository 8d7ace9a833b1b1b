package disk

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// A new time of access goes through the file system's journal, for which a read from the cache must not wait.
func TestAReadLeavesTheTimeOfAccessAlone(t *testing.T) {
	t.Run("one disk", func(t *testing.T) {
		dir := t.TempDir()
		expectNoTimeOfAccess(t, OS(dir), dir)
	})
	t.Run("a bay", func(t *testing.T) {
		dir := t.TempDir()
		bay, unbind := Bay(dir)
		expectNoTimeOfAccess(t, bay, dir)
		if err := unbind.Close(); err != nil {
			t.Fatal(err)
		}
	})
}

func expectNoTimeOfAccess(t *testing.T, files FS, dir string) {
	path, data, longAgo := filepath.Join(dir, "data"), make([]byte, 4096), time.Unix(1e9, 0)
	if err := errors.Join(os.WriteFile(path, data, 0o600), os.Chtimes(path, longAgo, time.Now())); err != nil {
		t.Fatal(err)
	}
	f, err := files.Open("data")
	if err != nil {
		t.Fatal(err)
	}
	_, err = f.ReadAt(data, 0)
	var stat syscall.Stat_t
	if err := errors.Join(err, f.Close(), syscall.Stat(path, &stat)); err != nil {
		t.Fatal(err)
	}
	if stat.Atim.Sec != longAgo.Unix() {
		t.Errorf("the read moved the time of access to %v", time.Unix(stat.Atim.Unix()))
	}
}
