package store

import (
	"archive/zip"
	"io/fs"
	"path"
	"sync"
	"testing"

	"causeway/internal/storage/disk"
)

// Commit 54d7575 made these folders from storedOps. In "mid-turn" it was killed with batches to replay in both journal files.
func TestFormat2OutlastsAPowerLossAtEachStepOfItsUpgrade(t *testing.T) {
	var want *modelUnit
	for _, ops := range storedOps() {
		for _, op := range ops {
			want = want.after(op)
		}
	}
	archive, err := zip.OpenReader("testdata/format-2.zip")
	must(t, err)
	defer func() { must(t, archive.Close()) }()
	for _, ending := range []string{"closed", "power-loss", "mid-turn"} {
		m := disk.NewMem(1)
		names, err := fs.Glob(archive, ending+"/*")
		must(t, err)
		for _, name := range names {
			data, err := fs.ReadFile(archive, name)
			must(t, err)
			must(t, disk.WriteFile(m, path.Base(name), data))
		}
		var mu sync.Mutex
		var crashes []*disk.Mem
		m.Observe(func() {
			mu.Lock()
			defer mu.Unlock()
			crashes = append(crashes, m.Crash())
		})
		s := open(t, m, Options{})
		do(t, s, write(3, 0, 20, 7))
		must(t, s.Close())
		for i, crashed := range append(crashes, m.Crash()) {
			s := open(t, crashed, Options{})
			if got, err := observe(s, 1); err != nil || !got.equal(want) {
				t.Fatalf("%s, step %d: the unit is not what was stored (%v)", ending, i, err)
			}
			must(t, s.Close())
		}
	}
}
