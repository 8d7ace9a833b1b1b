package buf

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
	"unsafe"
)

func TestLargeBuffersAreAlignedAndApart(t *testing.T) {
	for _, size := range []int{minHuge, 1 << 20, hugePage} {
		lent := map[*byte]Buf{}
		for range 3 * regionSize / size {
			b := Get(size - 1)
			if _, twice := lent[&b.B[0]]; twice || uintptr(unsafe.Pointer(&b.B[0]))%uintptr(size) != 0 || cap(b.B) != size {
				t.Fatalf("a buffer for %d bytes has room for %d at %p", size, cap(b.B), b.B)
			}
			lent[&b.B[0]] = b
		}
		for _, b := range lent {
			b.Release()
		}
	}
}

func TestABurstsMemoryIsFreedUnderASteadyLoad(t *testing.T) {
	var burst []Buf
	for range 256 {
		burst = append(burst, Get(1<<20))
	}
	for i, b := range burst {
		if i%5 != 0 { // some are never released
			b.Release()
		}
	}
	var stats runtime.MemStats
	for range 1000 {
		Get(1 << 20).Release()
		runtime.GC()
		if runtime.ReadMemStats(&stats); stats.HeapAlloc < 3*regionSize {
			return
		}
		time.Sleep(time.Millisecond)
	}
	t.Errorf("%d MiB are kept", stats.HeapAlloc>>20)
}

func TestBurstsOfDifferentSizesShareTheirMemory(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	const burst = 8 * regionSize
	kept := Get(minHuge)
	defer kept.Release()
	kept.B[0] = 1
	pages := map[uintptr]bool{}
	for size := minHuge; size <= maxHuge; size *= 2 {
		var lent []Buf
		for range burst / size {
			lent = append(lent, Get(size))
		}
		for _, b := range lent {
			for at := 0; at < size; at += minHuge {
				b.B[at], pages[uintptr(unsafe.Pointer(&b.B[at]))/hugePage] = 0, true
			}
			b.Release()
		}
	}
	if used := len(pages) * hugePage; used > 2*burst || kept.B[0] != 1 {
		t.Errorf("bursts of %d MiB used %d, and a buffer that was lent throughout has %d", burst>>20, used>>20, kept.B[0])
	}
}
