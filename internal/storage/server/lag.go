package server

import (
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
)

// How long requests wait says little about a disk. In a cluster that is driven flat out, the whole queue
// gathers at whichever server has a little more to do. So a disk is judged by what it finishes while it is busy.

// doubtShare of StallAfter, or 400 ms at its default, is how long a disk or link is busy, and half of that behind, before it is compared with its partners'.
const doubtShare = 2.5

func doubtAfter(stallAfter time.Duration) time.Duration {
	return time.Duration(float64(stallAfter) / doubtShare)
}

// longestLag is the most of a lag's past that counts in full.
const longestLag = 10 * time.Second

// lag follows how far a disk has fallen behind its allowance. It is pure.
type lag struct {
	behind time.Duration
	// work is what the disk has done since it was last not behind.
	work wire.Work
	// earned is the longer pause that is due to a disk which has just taken a flood of bytes, and may be flushing them.
	earned time.Duration
}

// tick takes what the disk has finished in the time that has passed, and whether writes
// are waiting for it now. However long that time was, the disk is blamed for only one tick.
func (l *lag) tick(done wire.Work, passed time.Duration, busy bool, stallAfter time.Duration) {
	if l.behind == 0 || !busy {
		l.earned = min(max(l.earned+wire.Allowance(wire.Work{Bytes: done.Bytes}, stallAfter)-passed, 0), 2*stallAfter)
	}
	w := &l.work
	w.Steps, w.Ops, w.Bytes = w.Steps+done.Steps, w.Ops+done.Ops, w.Bytes+done.Bytes
	l.behind -= wire.Allowance(done, stallAfter)
	if busy {
		l.behind, w.Took = l.behind+replica.TickEvery, w.Took+replica.TickEvery
		passed -= replica.TickEvery
	}
	l.behind -= max(passed, 0) / wire.SlowTimes // rare slow syncs must not add up
	switch {
	case l.behind <= 0:
		l.behind, l.work = 0, wire.Work{}
	case w.Took > max(longestLag, 10*stallAfter):
		l.behind, l.work = l.behind/2, wire.Work{Steps: w.Steps / 2, Ops: w.Ops / 2, Bytes: w.Bytes / 2, Took: w.Took / 2}
	}
}

// doubtful reports whether the disk should be compared with its partners'.
func (l *lag) doubtful(stallAfter time.Duration) bool {
	return l.work.Took >= doubtAfter(stallAfter) && l.behind >= doubtAfter(stallAfter)/2+l.earned
}
