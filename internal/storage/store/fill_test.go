package store

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/disk"
)

// arriving is a file whose blocks are on their way into the cache. It counts the threads that wait for them.
type arriving struct {
	disk.File
	at      time.Time
	threads *atomic.Int32
}

func (f arriving) TryReadAt(p []byte, off int64) bool {
	return !time.Now().Before(f.at) && throughCache.readAt(f.File, nil, p, off)
}

func (f arriving) ReadAt(p []byte, off int64) (int, error) {
	f.threads.Add(1)
	time.Sleep(time.Until(f.at))
	return f.File.ReadAt(p, off)
}

func TestAFillTakesAThreadUnlessOtherReadsEndSoon(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		others         []int64 // the blocks that are read beside it: block n takes n ms
		arrives, takes time.Duration
		threads        int32
	}{
		"alone":                {nil, ms, ms, 1},
		"on a busy disk":       {[]int64{1, 2, 3}, 2 * ms, 2 * ms, 0},
		"after the last other": {[]int64{1}, 2 * ms, 2 * ms, 1},
		"beside a slow sector": {[]int64{200}, ms, lookWithin, 1},
		"slow itself":          {[]int64{1, 2, 3, 6}, 4 * ms, 4 * ms, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, m := coldStore(t, 1)
				m.InterceptReads(func(name string, off, _ int64) error {
					if strings.HasPrefix(name, "data-") {
						time.Sleep(time.Duration(off/blockSize) * ms)
					}
					return nil
				})
				began, threads := time.Now(), new(atomic.Int32)
				for i, f := range s.blocks.data {
					s.blocks.data[i] = arriving{f, began.Add(c.arrives), threads}
				}
				for _, block := range c.others {
					miss, _ := s.Miss(1, block*blockSize, blockSize)
					miss.Fetch(func(buf.Buf, bool) {})
				}
				fill, _ := s.Fill(1, 0, blockSize)
				done := make(chan []byte)
				fill.Fetch(func(data buf.Buf, _ bool) { done <- data.B })
				if !bytes.Equal(<-done, write(1, 0, 1, 1<<16).Data.B) {
					t.Error("it gave other bytes")
				}
				if took := time.Since(began); took != c.takes || threads.Load() != c.threads {
					t.Errorf("it took %v and %d threads, want %v and %d", took, threads.Load(), c.takes, c.threads)
				}
			})
		})
	}
}
