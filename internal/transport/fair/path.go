package fair

import (
	"causeway/internal/base/median"
	"math/bits"
	"slices"
	"time"
)

// The targets are for the time that a piece's data queues in ports.
const (
	// lightTarget is under timing.Queue, so that links see no queue of our making. It is long enough for a slow port to show.
	lightTarget = 60 * time.Millisecond
	// hurriedTarget is long enough for heavy clients to give up most of a port.
	hurriedTarget = 20 * time.Millisecond
	// Disks have diskTarget, or diskTimes a heavy client's while a light one is delayed.
	diskTarget, diskTimes = 250 * time.Millisecond, 4
	// Beside such a client, a delay of over yieldAfter times the target has heavy clients yield at once.
	yieldAfter = 3
)

// heavyTargets are by what light clients need.
var heavyTargets = [...]time.Duration{Easy: 10 * time.Millisecond, Delayed: 2 * time.Millisecond, Behind: time.Millisecond / 2}

// A write's data crosses more ports than a read's, and so has writeTimes the target.
var writeTimes = [...]float64{Easy: 3, Delayed: 1.5, Behind: 1.5}

type pathKey struct {
	Route
	writes bool
}

// path is the reads, or the writes, that take one route.
type path[T any] struct {
	pathKey
	pathSpeed
	all      *speed
	port     *ownPort
	jitter   *jitter
	allLines *int
	windows  [classes]window
	need     Need // as of the last answer
	flooded  bool // its server has heavy clients
	// took is the usual time of a piece.
	took, answeredAt time.Duration
	// queue is the delay of the last heavy piece, which was answered at queueAt.
	queue, queueAt time.Duration
	// smallWait is the usual delay of its light clients' small requests.
	smallWait median.Running
	// diskBase is the time that its disks take however little they are given.
	diskBase time.Duration
	flush    flush
	// lines are those that use it, and waiting those of them that have work left.
	lines, waiting []*line[T]
	// touched is the line whose work last came or ended, or nil. The first unswept of waiting are yet to be looked at in this Tick.
	touched *line[T]
	unswept int
	// listed is set while it is among the scheduler's blocked paths.
	listed bool
}

func (p *path[T]) hear(a Answer) {
	p.need, p.flooded, p.answeredAt = a.Advice.Need, a.Advice.Use > 0, a.Trip.Returned
}

// needFor returns the need that a class heeds. A hurried client yields only to a light one that is behind.
func (p *path[T]) needFor(c class) Need {
	if c == hurried && p.need == Delayed {
		return Easy
	}
	return p.need
}

// target returns the delay that a client's data may meet in ports.
func (p *path[T]) target(c class, u *usage) time.Duration {
	switch c {
	case small:
		return smallTarget
	case light:
		return p.jitter.longestTarget()
	}
	need, weight := p.needFor(c), u.weight()
	if need == Behind {
		weight = min(weight, 1)
	}
	target := float64(heavyTargets[need]) * weight
	if p.writes {
		target *= writeTimes[need]
	}
	if c == hurried && need == Easy {
		target = max(target, float64(hurriedTarget))
	}
	return min(time.Duration(target)+p.jitter.allowance(), p.jitter.longestTarget())
}

// learn adjusts a window.
func (p *path[T]) learn(now time.Duration, c class, u *usage, s sample) {
	w, least := &p.windows[c], p.least(now, c)
	if w.size <= max(diskFloor, least) && s.disks > s.ports || s.disks < p.diskBase/2 {
		p.diskBase += (s.disks - p.diskBase) / 4
	}
	target, forDisks := p.target(c, u), diskTarget
	if !c.isLight() && p.needFor(c) != Easy {
		forDisks = diskTimes * target
	}
	w.adjust(s, target, forDisks+2*p.diskBase)
	w.size = max(w.size, least)
	if !c.isLight() {
		p.queue, p.queueAt = max(s.ports, p.diskQueue(s)/2), now
	}
}

// diskQueue returns the part of a piece's time in the disks that may be a queue.
func (p *path[T]) diskQueue(s sample) time.Duration {
	if p.need == Behind { // a queue that never empties passes for their base
		return s.disks
	}
	return s.disks - 2*p.diskBase
}

// limit returns the bytes that a class may have under way now, for a client to send more.
//
// Heavy clients yield by the square of the queue that their last piece met. So they go on where they are in nobody's way,
// and are back as soon as a queue has gone.
func (p *path[T]) limit(c class, u *usage) float64 {
	size := p.windows[c].size
	if c.isLight() || p.needFor(c) == Easy {
		return size
	}
	share := min(yieldAfter*float64(p.target(c, u))/float64(max(p.queue, 1)), 1)
	return size * share * share
}

// open reports whether a client may send a piece. A limit of under a block is kept by pausing between blocks, since
// one block from each of many senders is already a queue.
func (p *path[T]) open(now time.Duration, c class, u *usage) bool {
	limit := p.limit(c, u)
	pause := min(float64(p.took)*(Block/limit-1), float64(lightTarget))
	return float64(p.windows[c].underWay) < limit && (limit >= Block || float64(now-p.queueAt) >= pause)
}

// longest returns the most that a line's next piece may have.
func (s *Scheduler[T]) longest(now time.Duration, l *line[T]) int64 {
	p, c := l.path, l.class()
	limit := p.limit(c, &l.client.usage)
	least := p.least(now, c)
	lone := c.isLight() && l.client.backlog <= firstBurst
	switch {
	case l.stalls > 0:
		return l.trickle()
	case least >= largePiece:
		return uncut
	case p.need == Behind, p.needFor(c) == Delayed && p.flooded:
		return blocks(max(min(limit, c.piece()), least))
	case (limit >= largePiece || lone) && now >= s.speed.narrowUntil:
		return uncut
	}
	return blocks(max(limit/4, min(limit/2, smallPiece), least))
}

// blocks rounds down to a power of two.
func blocks(bytes float64) int64 { return max(int64(1)<<bits.Len64(uint64(bytes))/2, Block) }

// piece is the longest that a class sends on a narrow network while some client is delayed. A write's two hops then overlap.
func (c class) piece() float64 {
	if c.isLight() {
		return 2 * smallPiece
	}
	return smallPiece
}

// refresh restarts a window that is new or unused. What it grew to while a port was free would let a flood's first burst through.
func (p *path[T]) refresh(now time.Duration, c class) {
	w := &p.windows[c]
	unused := w.underWay == 0 && (now-w.filledAt > unusedAfter+p.took || p.answeredAt < p.port.silentAt)
	switch first := 2 * c.piece(); {
	case w.size > 0 && !unused:
	case p.least(now, c) > 0:
		w.size = 2 * p.least(now, c)
	case w.size == 0, w.size > first:
		w.size = first
	}
}

func (p *path[T]) add(l *line[T]) {
	l.path, l.index, p.touched = p, len(p.lines), l
	p.lines = append(p.lines, l)
	if l.queue.Len() > 0 {
		p.waiting = append(p.waiting, l)
	}
	for c, bytes := range l.counted {
		p.windows[c].underWay += bytes
	}
}

func (p *path[T]) remove(l *line[T]) {
	if p.touched == l {
		p.touched = nil
	}
	last := len(p.lines) - 1
	p.lines[l.index], p.lines[last].index = p.lines[last], l.index
	p.lines = slices.Delete(p.lines, last, last+1)
	if l.queue.Len() > 0 {
		p.stopWaiting(l)
	}
	for c, bytes := range l.counted {
		p.windows[c].underWay -= bytes
	}
}

// rotate sends a line that has had a turn to the back, if some are too far back to be compared.
func (p *path[T]) rotate(l *line[T]) {
	if len(p.waiting) > mostCompared && l.queue.Len() > 0 {
		p.stopWaiting(l)
		p.waiting = append(p.waiting, l)
	}
}

func (p *path[T]) stopWaiting(l *line[T]) {
	at := slices.Index(p.waiting, l)
	p.waiting = slices.Delete(p.waiting, at, at+1)
}
