package store

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
)

// lateWrite is a disk on which one direct write to a data file sets out a second late.
type lateWrite struct {
	*disk.Mem
	armed *atomic.Bool
}

type lateDirect struct {
	disk.Direct
	armed *atomic.Bool
}

func (d lateWrite) OpenBulk(name string) (disk.Direct, error) { return d.OpenDirect(name) }

func (d lateWrite) OpenDirect(name string) (disk.Direct, error) {
	f, err := d.Mem.OpenDirect(name)
	if name == dataName(1) {
		f = lateDirect{f, d.armed}
	}
	return f, err
}

func (f lateDirect) WriteSync(p []byte, off int64) error {
	if f.armed.Swap(false) {
		time.Sleep(time.Second)
	}
	return f.Direct.WriteSync(p, off)
}

func TestLaterOverwritesLeaveRoomForTheOneThatTheyWaitFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 32
		d := lateWrite{disk.NewMem(1), new(atomic.Bool)}
		d.SetCapacity(size * mib)
		s := open(t, d, Options{})
		op := write(1, 0, ChunkBlocks, 2)
		do(t, s, op)
		d.armed.Store(true)
		d.SetLatency(time.Millisecond) // so that all are accepted before any has taken space
		settle()
		var done atomic.Int32
		op.Done = func(err error) { done.Add(int32(bit(err == nil))) }
		for range 2 * size {
			must(t, s.Submit(op))
		}
		if time.Sleep(time.Second / 2); s.Usage().Full {
			t.Error("overwrites have made the store count as full")
		}
		if time.Sleep(time.Minute); done.Load() != 2*size {
			t.Errorf("%d of %d overwrites of one chunk have ended", done.Load(), 2*size)
		}
	})
}
