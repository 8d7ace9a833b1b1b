package fair

import (
	"cmp"
	"time"
)

// slowestFlush is a hard disk's. A write that takes longer at best is taken to have met a queue.
const slowestFlush = 30 * time.Millisecond

// flush is the least time that a path's disks take over a write, or zero at first. No heavy client can shorten that by yielding.
//
// A path that begins in a flood takes the queue for it. But the queue then grows until its client is delayed, and so empties.
// See journal/bugs/overload/a-small-writer-starved-a-large-one.md.
type flush struct{ least time.Duration }

// beyond takes a write's time in the disks, and returns what exceeds two flushes: the one under way, and its own.
func (f *flush) beyond(disks time.Duration, flooded bool) time.Duration {
	const writes = 16
	f.least = cmp.Or(f.least, disks)
	if !flooded { // the disks may have become slower
		f.least += (disks - f.least) / writes
	}
	f.least = min(f.least, disks, slowestFlush)
	return max(disks-2*f.least, 0)
}
