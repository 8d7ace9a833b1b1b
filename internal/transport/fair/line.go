package fair

import (
	"time"

	"causeway/internal/base/fifo"
	"causeway/internal/transport/timing"
)

// A unit that stands still must not hold up the others on its path. So a line that has had no answer for stallTimes the
// usual time is stalled: it gives its room back, and only trickles until it gets one.
const (
	stallTimes = 4
	// The pause between the blocks of a trickle doubles so many times. All are sent again on each new route, so they must stay few.
	mostDoublings = 10
	// Small requests cost little, and the next may be for a sound block. So a stalled line sends them until it has so many pieces.
	smallRequest, mostStalled = 16 << 10, 256
	// Nor has it more than an equal share of so many. A sender that is itself overloaded finds each line stalled in turn, and would let everything go.
	sharedStalled = 8 << 10
)

// line is one client's work for one unit, which leaves in order.
type line[T any] struct {
	client *Client[T]
	unit   uint64
	path   *path[T]
	index  int // in path.lines
	queue  fifo.Queue[Work[T]]
	pieces int // unanswered
	// counted is their bytes in the path's windows. Only pieces of the present era count.
	counted [classes]int64
	era     int
	// stalls counts those since its last answer, and due is set from each until the next piece leaves.
	stalls int
	due    bool
	// watchedFrom is when its present silence began.
	watchedFrom time.Duration
	// movedAt is the last time at which it was only waiting its turn. failed is set if its last piece found no route.
	movedAt time.Duration
	failed  bool
}

// class is that of its next piece.
func (l *line[T]) class() class {
	c := l.client.class()
	if next := l.queue.Peek(); c == light && next.bytes() <= smallRequest && l.path.keepsSmallApart() {
		return small
	}
	return c
}

// mayGo reports whether its window has room. A light client's first piece needs none.
func (l *line[T]) mayGo(now time.Duration) bool {
	if l.stalls > 0 {
		return l.trickle() > 0
	}
	c := l.class()
	return c.isLight() && l.pieces == 0 || !l.rests(now, c) && l.path.open(now, c, &l.client.usage)
}

// isBurst reports whether its next piece is a large one of many.
func (l *line[T]) isBurst() bool {
	next := l.queue.Peek()
	return l.stalls == 0 && next.bytes() > smallRequest && l.client.backlog > firstBurst
}

// trickle is the room of a stalled line.
func (l *line[T]) trickle() int64 {
	switch next := l.queue.Peek(); {
	case next.bytes() <= smallRequest && l.pieces < min(mostStalled, sharedStalled / *l.path.allLines):
		return smallRequest
	case l.due || l.pieces == 0:
		return Block
	}
	return 0
}

// watch stalls the line if it is time to. It reports whether its port may have narrowed: the whole path is silent.
func (l *line[T]) watch(now time.Duration) (silent bool) {
	p := l.path
	patience := max(timing.Stall, stallTimes*p.took)
	unanswered := l.pieces > 0 && now-l.watchedFrom >= patience<<min(l.stalls, mostDoublings)
	// On a path that is dead, each line must get a piece out to find its own route, however many there are.
	unsent := l.pieces == 0 && now-max(p.answeredAt, l.watchedFrom) >= patience*stallTimes*stallTimes
	if !unanswered && !unsent {
		return false
	}
	silent = now-p.answeredAt >= patience && l.stalls == 0
	for c, bytes := range l.counted {
		w := &p.windows[c]
		w.underWay -= bytes
		p.port.underWay -= bytes
		if bytes > 0 && silent { // those bytes may still be in the port
			w.size = max(w.size/2, min(w.size, smallPiece))
		}
	}
	if silent && now-p.port.answeredAt >= patience {
		p.port.silentAt = now
	}
	l.counted, l.era = [classes]int64{}, l.era+1
	l.stalls, l.due, l.watchedFrom = l.stalls+1, true, now
	return silent
}

// take cuts the next piece, of up to so many bytes.
func (l *line[T]) take(now time.Duration, most int64) Piece[T] {
	p, c, work := l.path, l.class(), l.queue.Peek()
	if work.Whole || work.Length <= most {
		l.queue.Pop()
	} else {
		work.Length = most - work.Offset%Block
		rest := &l.queue.All()[0]
		rest.Offset, rest.Length = rest.Offset+work.Length, rest.Length-work.Length
	}
	if l.queue.Len() == 0 {
		p.stopWaiting(l)
	}
	if l.pieces == 0 {
		l.watchedFrom = now
	}
	if l.pieces == 0 && !l.failed {
		l.movedAt = max(l.movedAt, p.answeredAt)
	}
	work.Since = max(work.Since, l.movedAt)
	l.pieces, l.due = l.pieces+1, false
	piece := Piece[T]{Work: work, Demand: l.client.demand(now), line: l, class: c, era: l.era}
	w := &p.windows[piece.class]
	if w.underWay == 0 {
		w.spell = spell{began: now}
	}
	piece.spell = w.spell.began
	if l.stalls == 0 {
		piece.counted = piece.bytes()
		l.counted[piece.class] += piece.counted
		w.underWay += piece.counted
		p.port.underWay += piece.counted
	}
	piece.ahead, piece.allAhead = max(w.underWay, piece.bytes()), p.port.underWay
	if float64(2*w.underWay) >= w.size || p.need == Behind {
		w.filledAt = now
	}
	return piece
}
