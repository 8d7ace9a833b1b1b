package replica

import "causeway/internal/base/fifo"

// Hold is a claim on a range of whole blocks.
type Hold struct {
	from, to int64
	kind     holdKind
	state    holdState
	// It belongs to a request, or else to background work with a waiter.
	request *Request
	waiter  any

	at       int // its index in holds
	blockers int
	blocks   []*Hold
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

type holdState uint8

const (
	released holdState = iota
	waiting
	// abandoned is waiting, but no longer wanted.
	abandoned
	granted
)

func (h *Hold) waitsFor(earlier *Hold) bool {
	return h.from < earlier.to && earlier.from < h.to &&
		(h.kind != reading || earlier.kind != reading) && (h.kind != writing || earlier.kind != ordered)
}

// ranges orders a unit's overlapping work, first come first served.
//
// A write holds its blocks until it is on every required copy, and a read
// waits for that. So no read returns a write that a failover could take back.
type ranges struct {
	holds []*Hold
	// ready has the holds that wait for nothing more, and have not been granted.
	ready fifo.Queue[*Hold]
}

func (l *ranges) acquire(h *Hold) {
	for _, earlier := range l.holds {
		if h.waitsFor(earlier) {
			h.blockers++
			earlier.blocks = append(earlier.blocks, h)
		}
	}
	h.state, h.at = waiting, len(l.holds)
	l.holds = append(l.holds, h)
	if h.blockers == 0 {
		l.ready.Push(h)
	}
}

// grant returns the next hold whose turn has come, or nil.
func (l *ranges) grant() *Hold {
	for l.ready.Len() > 0 {
		h := l.ready.Pop()
		wanted := h.state == waiting
		if h.state = granted; wanted {
			return h
		}
		l.release(h)
	}
	return nil
}

// regrant has grant return a granted hold once more. It keeps its range meanwhile.
func (l *ranges) regrant(h *Hold) {
	h.state = waiting
	l.ready.Push(h)
}

// release ends a hold. One that is still waiting keeps its place until its turn comes.
func (l *ranges) release(h *Hold) {
	if h.state != granted {
		h.state = abandoned
		return
	}
	last := len(l.holds) - 1
	l.holds[h.at] = l.holds[last]
	l.holds[h.at].at = h.at
	l.holds[last] = nil
	l.holds = l.holds[:last]
	for _, later := range h.blocks {
		if later.blockers--; later.blockers == 0 {
			l.ready.Push(later)
		}
	}
	h.state, h.blocks = released, nil
}

// Hold is for background work that reads a range. The waiter is woken once no
// write to the range is in flight, and none starts from then until Release.
func (r *Replica) Hold(from, to int64, waiter any) *Hold {
	h := &Hold{from: from, to: to, kind: reading, waiter: waiter}
	r.clients.ranges.acquire(h)
	return h
}

// Release ends a Hold, whether or not its waiter was woken.
func (r *Replica) Release(h *Hold) { r.clients.ranges.release(h) }
