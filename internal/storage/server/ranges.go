package server

import "context"

// rangeLock orders a unit's overlapping work, first come first served.
//
// A write holds its blocks until it is on every required copy, and a read
// waits for that. So no read returns a write that a failover could take back.
type rangeLock struct {
	holds   []*hold
	granted queue[*hold]
}

type holdKind uint8

const (
	reading holdKind = iota
	// merging is a write that must first read the blocks that it partly covers.
	merging
	// writing replaces whole blocks, and has no place in the unit's order yet.
	writing
	// ordered is a write that has its place. The next writing hold need not
	// wait for it, since every copy applies the two in order.
	ordered
)

type hold struct {
	from, to int64 // whole blocks
	kind     holdKind
	owner    interface{ granted() }
	at       int // its index in holds
	blockers int
	blocks   []*hold
}

func (h *hold) waitsFor(earlier *hold) bool {
	return h.from < earlier.to && earlier.from < h.to &&
		(h.kind != reading || earlier.kind != reading) && (h.kind != writing || earlier.kind != ordered)
}

// free reports whether h would be granted at once.
func (l *rangeLock) free(h *hold) bool {
	for _, earlier := range l.holds {
		if h.waitsFor(earlier) {
			return false
		}
	}
	return true
}

// acquire queues h. Its owner is told from runGranted.
func (l *rangeLock) acquire(h *hold) {
	for _, earlier := range l.holds {
		if h.waitsFor(earlier) {
			h.blockers++
			earlier.blocks = append(earlier.blocks, h)
		}
	}
	h.at = len(l.holds)
	l.holds = append(l.holds, h)
	if h.blockers == 0 {
		l.granted.push(h)
	}
}

// release ends a hold that was granted.
func (l *rangeLock) release(h *hold) {
	last := len(l.holds) - 1
	l.holds[h.at] = l.holds[last]
	l.holds[h.at].at = h.at
	l.holds[last] = nil
	l.holds = l.holds[:last]
	for _, later := range h.blocks {
		if later.blockers--; later.blockers == 0 {
			l.granted.push(later)
		}
	}
	h.blocks = nil
}

func (l *rangeLock) runGranted() {
	for l.granted.len() > 0 {
		l.granted.pop().owner.granted()
	}
}

// reader is a background task that waits to read a range.
type reader struct {
	u         *unit
	hold      hold
	ready     chan struct{}
	abandoned bool
}

func (r *reader) granted() {
	close(r.ready)
	if r.abandoned {
		r.u.ranges.release(&r.hold)
	}
}

// reading runs f, unlocked, while no write to the range is in flight.
func (u *unit) reading(ctx context.Context, from, to int64, f func() error) error {
	r := &reader{u: u, ready: make(chan struct{})}
	r.hold = hold{from: from, to: to, kind: reading, owner: r}
	u.mu.Lock()
	u.ranges.acquire(&r.hold)
	u.unlock()
	defer func() {
		u.mu.Lock()
		defer u.unlock()
		select {
		case <-r.ready:
			u.ranges.release(&r.hold)
		default:
			r.abandoned = true
		}
	}()
	select {
	case <-r.ready:
		return f()
	case <-ctx.Done():
		return ctx.Err()
	}
}
