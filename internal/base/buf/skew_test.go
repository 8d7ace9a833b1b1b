package buf

import (
	"testing"
	"unsafe"
)

func TestSkewedBuffersBeginInMidPageAndLieApart(t *testing.T) {
	forget := func() { Trim(); Trim() }
	forget()
	Skew()
	defer forget()
	defer skew.Store(0)
	for size := minSkewed; size <= 2*maxHuge; size *= 2 {
		lent := make([]Buf, min(2*regionSize/size, 64))
		for i := range lent {
			lent[i] = Get(size)
			lent[i].B[0], lent[i].B[size-1] = byte(i), byte(i)
		}
		for i, b := range lent {
			if inPage := uintptr(unsafe.Pointer(&b.B[0])) % 4096; inPage != 2048 || b.B[0] != byte(i) || b.B[size-1] != byte(i) {
				t.Fatalf("buffer %d of %d bytes begins %d into a page, and has the marks %d and %d", i, size, inPage, b.B[0], b.B[size-1])
			}
		}
	}
}
