package buf

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePage = 2 << 20
	// minHuge is the smallest buffer that asks for huge pages. A node with no large requests so stays small.
	minHuge = 256 << 10
)

// allocate returns n new bytes. Large ones are on huge pages where Linux can
// find some: they miss the TLB less, and reach a disk as one piece instead of hundreds.
func allocate(n int) []byte {
	mem := make([]byte, n)
	if n >= minHuge {
		start := uintptr(unsafe.Pointer(unsafe.SliceData(mem)))
		from, to := start&^(hugePage-1), (start+uintptr(n)+hugePage-1)&^(hugePage-1)
		// Only advice: it changes no content, so it may cover the heap's neighbouring objects, or fail.
		_, _, _ = unix.RawSyscall(unix.SYS_MADVISE, from, to-from, unix.MADV_HUGEPAGE)
	}
	return mem
}
