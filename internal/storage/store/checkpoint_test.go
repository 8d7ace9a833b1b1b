package store

import (
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/storage/disk"
)

const slowCheckpoint = 900 * time.Millisecond

// slowSums is a disk on which only checkpoints take time.
type slowSums struct{ *disk.Mem }

func (d slowSums) Open(name string) (disk.File, error) {
	f, err := d.Mem.Open(name)
	if name == sumsName && err == nil {
		f = slowSync{f}
	}
	return f, err
}

type slowSync struct{ disk.File }

func (f slowSync) Sync() error {
	time.Sleep(slowCheckpoint)
	return f.File.Sync()
}

func TestASlowCheckpointSlowsWritesWithoutStoppingThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := open(t, slowSums{disk.NewMem(1)}, Options{}), time.Now()
		var longest time.Duration
		for i := range uint64(6 * minTurn / (16 * blockSize)) {
			start := time.Now()
			do(t, s, write(1, 0, 16, (i+1)<<16))
			longest = max(longest, time.Since(start))
		}
		if all := time.Since(began); longest > maxBrake || all < slowCheckpoint {
			t.Errorf("the writes took %v, and the longest %v", all, longest)
		}
	})
}
