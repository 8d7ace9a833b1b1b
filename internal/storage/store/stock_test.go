package store

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
)

// recorded writes the n-th chunk of a stream.
func recorded(n int) Op { return write(1, int64(n)*chunkSize, ChunkBlocks, uint64(n+1)<<16) }

// takenPages counts the data files' pages, whether they were written or only allocated.
func takenPages(t *testing.T, m *disk.Mem) int {
	m = m.Clone()
	names, err := m.List()
	must(t, err)
	for _, name := range names {
		if !strings.HasPrefix(name, "data-") {
			must(t, m.Remove(name))
		}
	}
	return int(m.Used() / blockSize)
}

func TestAStreamFindsItsSpaceAllocatedAndLeavesNoneBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks = stockAfter + stockSlots + 8
		m := disk.NewMem(1)
		s := open(t, m, Options{})
		for n := range chunks {
			before := takenPages(t, m)
			do(t, s, recorded(n))
			synctest.Wait()
			if grew := (takenPages(t, m) - before) / ChunkBlocks; n < stockAfter-1 && grew != 1 || n >= stockAfter && grew%stockSlots != 0 {
				t.Fatalf("chunk %d came with %d slots' space", n, grew)
			}
			if got := s.index.lookup(1, int64(n)).slot; got != slot(n) {
				t.Fatalf("chunk %d is in slot %d", n, got)
			}
		}
		if time.Sleep(3 * spareTime); takenPages(t, m) != chunks*ChunkBlocks {
			t.Errorf("%d chunks take %d pages", chunks, takenPages(t, m))
		}
	})
}

func TestASlowStreamAndATightDiskGetNoSpaceAhead(t *testing.T) {
	for name, c := range map[string]struct {
		pause    time.Duration
		capacity int64
	}{"slow": {2 * stockPause, 1 << 40}, "tight": {0, (stockAfter + 2*stockSlots) * chunkSize}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := disk.NewMem(1)
				m.SetCapacity(c.capacity)
				s := open(t, m, Options{})
				for n := range stockAfter + 4 {
					do(t, s, recorded(n))
					if time.Sleep(c.pause); takenPages(t, m) != (n+1)*ChunkBlocks {
						t.Fatalf("%d chunks take %d pages", n+1, takenPages(t, m))
					}
				}
			})
		})
	}
}

// Small first writes come between, and must get no slot that has been given its space.
func TestCrashesWhileSpaceIsAllocatedAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks = stockAfter + stockSlots/2 + 8
		m := disk.NewMem(1)
		s := open(t, m, Options{})
		small := func(n int) Op { return write(2, int64(n)*chunkSize, 1, uint64(n+1)) }
		var mu sync.Mutex
		var done, steps atomic.Int32
		crashes := map[*disk.Mem]int{}
		m.Observe(func() {
			if n := int(done.Load()); n >= stockAfter-1 && steps.Add(1)%23 == 0 {
				mu.Lock()
				defer mu.Unlock()
				crashes[m.Crash()] = n
			}
		})
		for n := range chunks {
			do(t, s, recorded(n), small(n))
			done.Add(1)
		}
		m.Observe(nil)
		for crashed, acknowledged := range crashes {
			after := open(t, crashed, Options{})
			for n := range acknowledged {
				holds(t, after, recorded(n))
				holds(t, after, small(n))
			}
			if time.Sleep(3 * spareTime); int64(takenPages(t, crashed))*blockSize != after.Usage().Used {
				t.Errorf("%d bytes take %d pages", after.Usage().Used, takenPages(t, crashed))
			}
			must(t, after.Close())
		}
		if len(crashes) < 8 {
			t.Errorf("there were only %d crashes", len(crashes))
		}
	})
}
