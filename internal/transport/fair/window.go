package fair

import (
	"time"
)

const (
	// Block is the smallest piece. Pieces are cut only at its multiples.
	Block = 4 << 10
	// smallPiece is a heavy client's longest, while a light one is delayed on a path that is not quick. A light one's is twice that.
	smallPiece = 32 << 10
	// A window of largePiece cuts nothing. Shorter pieces cost servers up to twice as much for each byte.
	largePiece, uncut = 512 << 10, 1 << 30
	// mediumPiece is the shortest overwrite that a store writes only once.
	mediumPiece = largePiece / 2
	// diskFloor is the least that a disk's delay makes a window.
	diskFloor = 64 << 10
	// unusedAfter is how long a window keeps its size without being filled.
	unusedAfter = time.Second
)

// window bounds the bytes that one class has under way on one path.
type window struct {
	size     float64
	underWay int64
	filledAt time.Duration
	spell    spell
	// restsUntil follows a piece that was longer than the window. See busy.go.
	restsUntil time.Duration
}

// spell is the bytes that have been answered since a window was last empty. A short piece can overtake long ones.
type spell struct {
	began time.Duration
	bytes int64
}

// sample is what one piece met.
type sample struct {
	// bytes is its size, and ahead what its window had under way once it had left.
	bytes, ahead float64
	// spell is the time since its window was last empty, in which spellBytes were answered.
	spell      time.Duration
	spellBytes float64
	// took is its whole time, of which its data waited in ports, and then for disks.
	took, ports, disks time.Duration
	trial              bool
	// queued is its wait in ports both ways. Its data took firstHop between sender and primary, and onward to the followers.
	queued, firstHop, onward time.Duration
}

// adjust is Little's law, a piece at a time. Once a whole window has been answered, its size is what would
// have met the target, and at most twice what it was. A window that is not used does not grow.
//
// A disk's time is mostly no queue, and small pieces only add to it. So disks get a longer target, and a higher floor.
// Ports shrink a window below smallPiece only for a long delay, since a busy processor looks like a short queue.
func (w *window) adjust(s sample, target, forDisks time.Duration) {
	size := min(w.towards(s, target-s.ports, s.took-s.disks, smallPiece), w.towards(s, forDisks-s.disks, s.took, diskFloor))
	if size <= smallPiece {
		size = min(w.towards(s, max(target, lightTarget/2)-s.ports, s.took-s.disks, Block), smallPiece)
	}
	w.size = size
}

// towards returns the size after a piece that had some time to spare, or less than none, in a part of its trip.
// It grows by that part alone, or a slow sync would slow its growth too.
func (w *window) towards(s sample, spare, part time.Duration, floor float64) float64 {
	bytes := min(s.bytes, w.size)
	switch {
	case spare < 0:
		return max(w.size+bytes*float64(spare)/float64(s.took), min(w.size, floor))
	case 2*s.ahead < w.size:
		return w.size
	}
	return w.size + bytes*min(float64(spare)/float64(max(part, 1)), 1)
}
