package buf

import "sync/atomic"

// minSkewed is the smallest buffer that is worth its skew's memory.
const minSkewed = 64 << 10

// skew is how far into a page a new large buffer begins.
var skew atomic.Int64

// Skew has large buffers begin in the middle of a page, in a process that sends them to clients and makes no direct I/O.
//
// Linux often copies a reply to the start of a page, so its data follows a header of 16 or 28 bytes. AMD's Zen 3 copies
// 16 times more slowly if the target is 1 to 31 bytes further into its page than the source. See journal/design/a-slow-copy.md.
func Skew() { skew.Store(2 << 10) }

// newMemory is for a buffer that is not in a region.
func newMemory(size int) []byte {
	if size < minSkewed {
		return make([]byte, size)
	}
	unused := int(skew.Load())
	return make([]byte, unused+size)[unused:]
}
