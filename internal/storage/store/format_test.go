package store

import (
	"archive/zip"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"causeway/internal/base/disk"
	"causeway/internal/cluster/writers"
)

// storedOps is what commit 541eb71 did in each of two lives, to make the directories in testdata.
// The first life ended with Close. The second ended with a kill in one directory, and a power loss in the other.
func storedOps() [2][]Op {
	life := func(tag uint64) []Op {
		table := &writers.Table{}
		table.Record(writers.Stamp{Generation: 3, Seq: tag})
		table.Written = 0 // those formats' tables had none
		return []Op{
			write(1, 0, ChunkBlocks, tag),
			write(1, int64(tag>>20)*blockSize, 3, tag+1<<16),
			write(1, RegionChunks*chunkSize+int64(tag>>20)*minStaged, stagedBlocks, tag+2<<16),
			{Kind: SetChunk, Unit: 1, Offset: 2 * chunkSize, Version: Version(tag), Data: tagged(ChunkBlocks, tag+3<<16), Blocks: Span(4, 9), Bad: Span(6, 1)},
			{Kind: Zero, Unit: 1, Offset: 9 * blockSize, Length: blockSize, Version: Version(tag + 1)},
			write(1, chunkSize+int64(tag>>20)*blockSize, 2, tag+4<<16),
			{Kind: SetState, Unit: 1, Writers: table},
		}
	}
	return [2][]Op{life(1 << 20), life(2 << 20)}
}

func TestFormat1OpensWhole(t *testing.T) {
	var want *modelUnit
	for _, ops := range storedOps() {
		for _, op := range ops {
			want = want.after(op)
		}
	}
	archive, err := zip.OpenReader("testdata/format-1.zip")
	must(t, err)
	defer func() { must(t, archive.Close()) }()
	for _, ending := range []string{"killed", "power-loss"} {
		files, err := fs.Sub(archive, ending)
		must(t, err)
		dir := filepath.Join(t.TempDir(), ending)
		must(t, os.CopyFS(dir, files))
		for range 2 {
			s := open(t, disk.OS(dir), Options{})
			if got, err := observe(s, 1); err != nil || !got.equal(want) {
				t.Errorf("%s: the unit is not what was stored (%v)", ending, err)
			}
			must(t, s.Close())
		}
	}
}
