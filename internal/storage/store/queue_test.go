package store

import (
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
)

func TestAWritePassesAnotherUnitsBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := disk.NewMem(1)
		s := open(t, m, Options{})
		do(t, s, write(1, 0, ChunkBlocks, 1<<16))
		m.SetLatency(time.Millisecond)
		finished := 0 // only the committer counts
		for i := range uint64(40) {
			op := write(1, 0, ChunkBlocks/2, (i+2)<<16)
			op.Done = func(error) { finished++ }
			must(t, s.Submit(op))
		}
		waitedFor := make(chan int, 2)
		for _, op := range []Op{write(1, 0, 1, 50<<16), write(2, 0, ChunkBlocks/4-1, 51<<16)} {
			op.Done = func(error) { waitedFor <- finished }
			must(t, s.Submit(op))
		}
		if other, same := <-waitedFor, <-waitedFor; other > 5 || same != 40 {
			t.Errorf("another unit's write waited for %d large ones, and the same unit's for %d of 40", other, same)
		}
	})
}
