package store

import "os"

// A write that covers only holes destroys nothing, so it may go to its slot
// before its record is durable. After a crash between the two, its blocks are
// still holes, and what a hole contains is never read.

// minStaged is the least that is worth a synchronous write of its own.
const minStaged = 256 << 10

// worthStaging reports whether a write of part of a chunk should be written once.
// It must share no page with other blocks, which may be changing in the page cache meanwhile.
func (r *record) worthStaging() bool {
	return r.Kind == Write && r.Length >= minStaged && !r.whole() && (r.Offset|r.Length)%int64(os.Getpagesize()) == 0
}

// holesFor reports whether task t may be written straight into its slot. Its blocks are holes in its chunk c
// now, so it may if no earlier task will touch them, and the slot is already known. If the chunk will still
// be absent at t's turn, placed is false and t needs a place of its own.
//
// The caller must have held the queue's lock since it looked c up. Then every task that c
// does not reflect is still in the queue, and is looked at here.
func (q *queue) holesFor(t *task, c chunk) (p place, placed, ok bool) {
	p, placed = c.place, c.hasSlot()
	if c.split != nil {
		return place{}, false, false
	}
	for earlier := range q.touching(t.key()) {
		switch {
		case earlier.replacesSlots() || !earlier.Changed.And(t.Blocks).Empty():
			return place{}, false, false
		case earlier.creates() && !placed:
			p, placed = earlier.place, true
		}
	}
	return p, placed, true
}

// stagedRuns lists, for a replay, the writes that were staged in part of each slot.
// The journal may hold older writes and trims of those blocks, and could not undo them.
type stagedRuns map[slot][]stagedRun

type stagedRun struct {
	record int // its number in the replay
	blocks Mask
}

func (s stagedRuns) note(n int, r *record, e effect) {
	if r.staged() && !r.whole() {
		s[e.slot] = append(s[e.slot], stagedRun{n, r.Blocks})
	}
}

// spare keeps the n-th record of a replay, and its effect, away from the blocks that a later record staged.
func (s stagedRuns) spare(n int, r *record, e *effect) {
	var later Mask
	for _, run := range s[e.slot] {
		if run.record > n {
			later = later.Or(run.blocks)
		}
	}
	e.holes = e.holes.Without(later)
	if !r.staged() {
		r.omit(later)
	}
}
