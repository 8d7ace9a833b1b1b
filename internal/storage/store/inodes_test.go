package store

import (
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/writers"
)

type noInodes struct{ *disk.Mem }

func (noInodes) Create(string) (disk.File, error) { return nil, disk.ErrFull }

func TestOverwritesGoOnWithoutAFreeInode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := disk.NewMem(1)
		must(t, open(t, m, Options{}).Close())
		s := open(t, noInodes{m}, Options{})
		var last Op
		for i := range uint64(40) { // which make the index file grow far beyond its content
			table := writers.Table{Writers: map[cluster.Generation]*writers.Writer{1: {Applied: make([]uint64, 50_000)}}}
			do(t, s, Op{Kind: SetState, Unit: 2, Writers: &table})
			last = write(1, 0, 200, (i+1)<<16)
			done := make(chan error, 1)
			go func() { done <- try(s, last) }()
			select {
			case err := <-done:
				must(t, err)
			case <-time.After(time.Minute):
				t.Fatalf("overwrite %d hangs", i)
			}
			time.Sleep(2 * checkpointAfter)
		}
		must(t, s.Close())
		holds(t, open(t, m.Crash(), Options{}), last)
	})
}
