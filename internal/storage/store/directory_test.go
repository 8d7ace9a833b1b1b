package store

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"causeway/internal/base/disk"
)

func filesIn(t *testing.T, dir string) map[string][]byte {
	entries, err := os.ReadDir(dir)
	must(t, err)
	files := map[string][]byte{}
	for _, e := range entries {
		files[e.Name()], err = os.ReadFile(filepath.Join(dir, e.Name()))
		must(t, err)
	}
	return files
}

func TestStoreKeepsToTheFolderThatItOpened(t *testing.T) {
	top := t.TempDir()
	path, moved, other := filepath.Join(top, "data"), filepath.Join(top, "moved"), filepath.Join(top, "other")
	s := open(t, disk.OS(other), Options{})
	do(t, s, write(1, 0, 2, 100))
	must(t, s.Close())
	before := filesIn(t, other)

	directory := disk.OS(path)
	s = open(t, directory, Options{})
	must(t, os.Rename(path, moved))
	must(t, os.Rename(other, path))
	op := write(2, 0, 2, 200)
	do(t, s, op)
	must(t, s.Close())
	// A server locks the directory again, to note that it has stopped.
	lock, err := directory.Lock()
	must(t, err)
	must(t, disk.WriteFile(directory, "note", []byte("stopped")))
	must(t, lock.Close())

	if !maps.EqualFunc(before, filesIn(t, path), bytes.Equal) {
		t.Error("the folder that took the store's place was changed")
	}
	if string(filesIn(t, moved)["note"]) != "stopped" {
		t.Error("the note is not with the store")
	}
	holds(t, open(t, disk.OS(moved), Options{}), op)
}
