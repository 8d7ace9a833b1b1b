package store

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"causeway/internal/base/disk"
)

// lateSharer fails its first look, and shares only extents that no look reaches unless it makes a lap.
type lateSharer struct {
	disk.File
	looks atomic.Int64
}

func (f *lateSharer) Shares(from int64) (bool, int64, error) {
	if f.looks.Add(1) == 1 {
		return false, 0, syscall.EIO
	}
	return from >= 1<<20, from + 1, nil
}

func TestAFirstLapThatFailsIsMadeAgain(t *testing.T) {
	s := open(t, disk.NewMem(1), Options{})
	s.blocks.data[0] = &lateSharer{File: s.blocks.data[0]}
	s.workers.Go(func() { s.watchSharing(time.Millisecond) })
	for began := time.Now(); !s.space.copyOnWrite.Load(); time.Sleep(time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatal("the shared extents were not found")
		}
	}
}
