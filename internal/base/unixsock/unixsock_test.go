package unixsock

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestListen(t *testing.T) {
	dir := filepath.Join(t.TempDir(), strings.Repeat("d", 200))
	path := filepath.Join(dir, strings.Repeat("s", 200))
	if _, err := Listen(path); err == nil {
		t.Fatal("listened in a folder that does not exist")
	}
	if err := os.Mkdir(dir, 0o755); err != nil {
		t.Fatal(err)
	}
	first, err := Listen(path)
	if err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the socket is %v, %v", info, err)
	}
	if _, err := Listen(path); err == nil {
		t.Error("displaced a live socket")
	}
	_ = first.(*listener).Listener.Close() // as a crash would: the file stays
	second, err := Listen(path)
	if err != nil {
		t.Fatal("a dead socket was in the way:", err)
	}
	if err := second.Close(); err != nil {
		t.Error(err)
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("left %v behind", left)
	}

	if err := os.WriteFile(path, []byte("keep"), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err = Listen(path)
	if kept, _ := os.ReadFile(path); err == nil || string(kept) != "keep" {
		t.Errorf("a plain file gave %v and now holds %q", err, kept)
	}
}
