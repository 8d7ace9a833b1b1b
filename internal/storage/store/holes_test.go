package store

import (
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
)

const stagedBlocks = minStaged / blockSize

// journalled returns how many bytes of the journal a replay of this disk would read.
func journalled(t *testing.T, m *disk.Mem) (bytes int) {
	c := &committer{Store: &Store{fs: m.Clone()}, journal: &journal{}}
	var err error
	c.manifest, err = readManifest(c.fs)
	must(t, err)
	must(t, c.openFiles())
	must(t, c.journal.scan(c.manifest.replay, running, func(batch []byte) error {
		bytes += len(batch)
		return nil
	}))
	return bytes
}

func TestLargeWritesOntoHolesSkipTheJournal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := disk.NewMem(1)
		s := open(t, m, Options{})
		m.SetLatency(time.Millisecond) // so that all are queued before the first has made its chunk
		var ops []Op
		for i := range int64(6) {
			ops = append(ops, write(1, i*minStaged, stagedBlocks, uint64(i+1)<<16))
		}
		do(t, s, ops...)
		if n := journalled(t, m); n >= minStaged {
			t.Errorf("the journal took %d bytes", n)
		}
		ops[4] = write(1, ops[4].Offset, stagedBlocks, 9<<16) // its chunk has holes, so it is not redirected
		do(t, s, ops[4])
		if n := journalled(t, m); n < minStaged {
			t.Errorf("the journal has only %d bytes after an overwrite", n)
		}
		after := open(t, m.Crash(), Options{})
		for _, op := range ops {
			holds(t, after, op)
		}
	})
}

func TestReplaySparesBlocksThatWereStagedLater(t *testing.T) {
	m := disk.NewMem(1)
	s := open(t, m, Options{})
	// The first write straddles the staged one's end, and its last block must be redone.
	do(t, s, write(1, minStaged-blockSize, 2, 1<<16), Op{Kind: Zero, Unit: 1, Length: minStaged, Version: 2})
	staged := write(1, 0, stagedBlocks, 3<<16)
	do(t, s, staged)
	if n := journalled(t, m); n >= minStaged {
		t.Fatalf("the journal took %d bytes", n)
	}
	for range 10 {
		after := open(t, m.Crash(), Options{})
		holds(t, after, staged)
		holds(t, after, write(1, minStaged, 1, 1<<16+1))
	}
}
