package buf

import "causeway/internal/base/rawio"

// minHuge is the smallest buffer that asks for huge pages. A node with no large requests so stays small.
const minHuge = 256 << 10

// allocate returns n new bytes. Large ones are on huge pages where Linux can
// find some: they miss the TLB less, and reach a disk as one piece instead of hundreds.
func allocate(n int) []byte {
	mem := make([]byte, n)
	if n >= minHuge {
		rawio.AdviseHuge(mem)
	}
	return mem
}
