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
func TestAReadInABayLeavesTheTimeOfAccessAlone(t *testing.T) {
	dir, longAgo := t.TempDir(), time.Unix(1e9, 0)
	path, data := filepath.Join(dir, "data"), make([]byte, 4096)
	if err := errors.Join(os.WriteFile(path, data, 0o600), os.Chtimes(path, longAgo, time.Now())); err != nil {
		t.Fatal(err)
	}
	bay, unbind := Bay(dir)
	f, err := bay.Open("data")
	if err != nil {
		t.Fatal(err)
	}
	_, err = f.ReadAt(data, 0)
	var stat syscall.Stat_t
	if err := errors.Join(err, f.Close(), unbind.Close(), syscall.Stat(path, &stat)); err != nil {
		t.Fatal(err)
	}
	if stat.Atim.Sec != longAgo.Unix() {
		t.Errorf("the read moved the time of access to %v", time.Unix(stat.Atim.Unix()))
	}
}
