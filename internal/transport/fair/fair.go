package fair

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"causeway/internal/base/fifo"
	"causeway/internal/transport/timing"
)

// forgetAfter is how long a path is remembered without an answer.
const forgetAfter = 10 * time.Minute

// Client is the reads, or the writes, of one client. Its writes to one unit leave in the order in which they were added.
type Client[T any] struct {
	Writes bool
	usage
	lines map[uint64]*line[T]
}

// Work is a range of one unit that one call could carry.
type Work[T any] struct {
	Of             T
	Offset, Length int64
	// Whole is set if it moves no data. It is then never cut, and counts as one block, or as Weight bytes if that is more.
	Whole  bool
	Weight int64
	// Since is when it began to wait. A piece's leaves out the time for which it only waited its turn.
	Since time.Duration
}

func (w *Work[T]) bytes() int64 { return max(w.moved(), w.Weight) }

// moved leaves the Weight out, which says nothing of how fast ports and disks are.
func (w *Work[T]) moved() int64 {
	if w.Whole {
		return Block
	}
	return w.Length
}

// Piece is work that may leave now.
type Piece[T any] struct {
	Work[T]
	Demand Demand

	line  *line[T]
	class class
	era   int
	trial bool          // of its path's speed
	spell time.Duration // when its own began
	// counted is the room that it holds, and ahead is as in sample. allAhead is the same for all paths.
	counted, ahead, allAhead int64
}

// Answer is what a server says with a piece that it has served.
type Answer struct {
	Route Route
	Trip  Trip
	// Onward is how long a write queued on its way to the followers.
	Onward time.Duration
	Advice Demand
}

type unitKey struct {
	unit   uint64
	writes bool
}

// Scheduler holds the work of one process's clients. After any other call, the caller takes pieces from Next until there are none.
type Scheduler[T any] struct {
	paths  map[pathKey]*path[T]
	units  map[unitKey]*path[T] // as of each one's last answer
	gauges map[uint32]*Gauge    // by server
	// These are of all paths together. A new one starts from them.
	took     time.Duration
	distance time.Duration // the least of the gauges' bases
	speed    speed
	port     ownPort
	jitter   jitter
	lines    int // of all clients
	// ready paths may have a piece to send, and blocked ones had work left when they last had none.
	ready, blocked []*path[T]
	spare          []*line[T]
	sweptAt        time.Duration
}

// New returns a scheduler that knows of no path.
func New[T any]() *Scheduler[T] {
	return &Scheduler[T]{
		paths: map[pathKey]*path[T]{}, units: map[unitKey]*path[T]{}, gauges: map[uint32]*Gauge{},
	}
}

func (s *Scheduler[T]) path(key pathKey) *path[T] {
	p := s.paths[key]
	if p == nil {
		p = &path[T]{pathKey: key, port: &s.port, all: &s.speed, jitter: &s.jitter, allLines: &s.lines, took: s.took}
		s.paths[key] = p
	}
	return p
}

// Add puts work in line.
func (s *Scheduler[T]) Add(c *Client[T], unit uint64, w Work[T]) {
	l := c.lines[unit]
	if l == nil {
		l = s.newLine(c, unit)
		l.watchedFrom = w.Since
	}
	if l.queue.Len() == 0 {
		l.path.waiting = append(l.path.waiting, l)
		s.ready = append(s.ready, l.path)
	}
	l.queue.Push(w)
	l.path.touched = l
	if l.stalls > 0 && !c.Writes { // those ahead may be waiting for bad blocks
		all := l.queue.All()
		copy(all[1:], all)
		all[0], l.due = w, true
		s.wake(l.path)
	}
}

func (s *Scheduler[T]) newLine(c *Client[T], unit uint64) *line[T] {
	if len(s.spare) == 0 {
		s.spare = append(s.spare, new(line[T]))
	}
	if c.lines == nil {
		c.lines = map[uint64]*line[T]{}
	}
	l := s.spare[len(s.spare)-1]
	s.spare = s.spare[:len(s.spare)-1]
	l.client, l.unit, c.lines[unit] = c, unit, l
	p := s.units[unitKey{unit, c.Writes}]
	if p == nil {
		p = s.path(pathKey{writes: c.Writes})
	}
	p.add(l)
	s.lines++
	return l
}

// retire forgets a line, if it has nothing left.
func (s *Scheduler[T]) retire(l *line[T]) {
	if l.pieces > 0 || l.queue.Len() > 0 {
		return
	}
	l.path.remove(l)
	s.lines--
	delete(l.client.lines, l.unit)
	*l = line[T]{queue: l.queue}
	s.spare = append(s.spare, l)
}

// Next returns a piece that may leave. The caller must in the end give it to Finish.
func (s *Scheduler[T]) Next(now time.Duration) (_ Piece[T], ok bool) {
	for len(s.ready) > 0 {
		p := s.ready[len(s.ready)-1]
		if l := s.choose(now, p); l != nil {
			return s.take(now, l), true
		}
		s.ready = s.ready[:len(s.ready)-1]
		if len(p.waiting) > 0 && !p.listed {
			p.listed, s.blocked = true, append(s.blocked, p)
		}
	}
	return Piece[T]{}, false
}

// take cuts a line's next piece.
func (s *Scheduler[T]) take(now time.Duration, l *line[T]) Piece[T] {
	most := s.longest(now, l)
	trial := l.tries(now, most)
	if trial {
		most = largePiece
	}
	take := l.take
	if l.path.busy() && l.stalls == 0 {
		take = l.takeBusy
	}
	piece := take(now, most)
	piece.trial = trial
	l.path.rotate(l)
	return piece
}

const (
	// mostCompared bounds the lines with room that choose compares.
	mostCompared = 32
	// Of more than a crowd, it looks only at the first few. Those take turns.
	crowd, seenInCrowd = 64, 8
)

// choose returns the line with the best claim among those that have room. Of very many, it compares those that have waited longest.
//
// A full window must not cost each answer a look at every line. So the rest of a crowd are looked at only once for each Tick, or as their own work comes or ends.
func (s *Scheduler[T]) choose(now time.Duration, p *path[T]) (chosen *line[T]) {
	for c := range classes {
		p.refresh(now, c)
	}
	seen := p.waiting
	if len(seen) > crowd {
		seen = seen[:seenInCrowd]
	}
	best, compared := 0.0, 0
	for _, l := range seen {
		if !s.hasRoom(now, l) {
			continue
		}
		claim := l.client.claim(now - l.queue.Peek().Since)
		if claim > best {
			chosen, best = l, claim
		}
		compared++
		if compared == mostCompared {
			break
		}
	}
	if chosen != nil || len(seen) == len(p.waiting) {
		return chosen
	}
	if l := p.touched; l != nil && l.queue.Len() > 0 && s.hasRoom(now, l) {
		return l
	}
	for p.unswept = min(p.unswept, len(p.waiting)); p.unswept > len(seen); p.unswept-- {
		if l := p.waiting[p.unswept-1]; s.hasRoom(now, l) {
			p.touched = l
			return l
		}
	}
	return nil
}

func (s *Scheduler[T]) hasRoom(now time.Duration, l *line[T]) bool {
	if !l.mayGo(now) {
		return false
	}
	if l.isBurst() && !s.port.open(now) {
		s.port.refused = true
		return false
	}
	return true
}

// Release gives a piece's room back before it is finished, since it is in no queue. It may be called again.
func (s *Scheduler[T]) Release(p *Piece[T]) {
	l := p.line
	if l == nil {
		return
	}
	if p.era == l.era {
		l.counted[p.class] -= p.counted
		s.port.underWay -= p.counted
		l.path.windows[p.class].underWay -= p.counted
	}
	p.counted, l.stalls, l.path.touched = 0, 0, l
	s.wake(l.path)
	if s.port.refused {
		s.port.refused, s.ready = false, append(s.ready, s.blocked...)
	}
}

func (s *Scheduler[T]) wake(p *path[T]) {
	if len(p.waiting) > 0 {
		s.ready = append(s.ready, p)
	}
}

// Learn takes a server's answer to a piece that is not yet finished.
func (s *Scheduler[T]) Learn(piece *Piece[T], a Answer) {
	l, now := piece.line, a.Trip.Returned
	if l == nil {
		return
	}
	gauge := s.gauges[a.Route.Primary]
	if gauge == nil {
		gauge = new(Gauge)
		s.gauges[a.Route.Primary] = gauge
	}
	there, back := gauge.Queues(a.Trip)
	s.distance = min(cmp.Or(s.distance, gauge.base), gauge.base)
	onward := min(a.Onward, a.Trip.held())
	met := sample{bytes: float64(piece.bytes()), ahead: float64(piece.ahead), took: a.Trip.took(), ports: back, disks: a.Trip.held() - onward}
	if spell := &l.path.windows[piece.class].spell; spell.began == piece.spell {
		spell.bytes += piece.moved()
		met.spell, met.spellBytes = now-spell.began, float64(spell.bytes)
	}
	met.trial, met.queued, met.onward, met.firstHop = piece.trial, there+onward+back, onward, gauge.base+back
	if l.client.Writes {
		met.ports, met.firstHop = there+onward, gauge.base+there
	}
	forDisks := met.disks
	if l.client.Writes {
		forDisks = l.path.flush.beyond(met.disks, a.Advice.Use > 0)
	}
	l.client.serve(now, met.bytes, met.queued, forDisks, a.Advice)
	s.took = met.took
	if piece.class.isLight() && piece.bytes() <= smallRequest {
		s.jitter.note(now, there+back, a.Advice.Use > 0)
		l.path.smallWait.Add(met.ports)
	}
	s.port.answered(now, piece.allAhead)

	p := l.path
	p.took += (met.took - p.took) / 4
	carried := met
	carried.bytes = float64(piece.moved())
	p.judgeSpeed(now, carried)
	p.hear(a)
	p.learn(now, piece.class, &l.client.usage, met)
	if p.windows[piece.class].size <= Block {
		gauge.doubt(met.took)
	}
	if p.Route != a.Route {
		s.move(l, a)
	}
	s.sweep(now)
}

// move puts a line on the path by which it has been answered.
func (s *Scheduler[T]) move(l *line[T], a Answer) {
	from, to := l.path, s.path(pathKey{a.Route, l.client.Writes})
	from.remove(l)
	to.add(l)
	to.hear(a)
	s.units[unitKey{l.unit, to.writes}] = to
	s.wake(from)
	s.wake(to)
}

func (s *Scheduler[T]) sweep(now time.Duration) {
	if now-s.sweptAt < forgetAfter {
		return
	}
	s.sweptAt, s.spare = now, nil
	idle := func(p *path[T]) bool { return len(p.lines) == 0 && now-p.answeredAt >= forgetAfter }
	maps.DeleteFunc(s.paths, func(_ pathKey, p *path[T]) bool { return idle(p) })
	clear(s.units) // some are of volumes that have gone
}

// Finish ends a piece. routed says whether its unit answered, even if with an error.
func (s *Scheduler[T]) Finish(now time.Duration, p *Piece[T], routed bool) {
	l := p.line
	s.Release(p)
	p.line = nil
	l.pieces, l.watchedFrom, l.failed = l.pieces-1, now, !routed
	if routed {
		l.movedAt = now
	}
	s.retire(l)
}

// Drop takes a client's work out of line, or what is left of it, where unwanted says so. Its Since is as a piece's would be.
func (s *Scheduler[T]) Drop(c *Client[T], unit uint64, unwanted func(Work[T]) bool) {
	l := c.lines[unit]
	if l == nil || l.queue.Len() == 0 {
		return
	}
	var kept fifo.Queue[Work[T]]
	for _, w := range l.queue.All() {
		rest := w
		rest.Since = max(w.Since, l.movedAt)
		if !unwanted(rest) {
			kept.Push(w)
		}
	}
	l.queue = kept
	if kept.Len() == 0 {
		l.path.stopWaiting(l)
	}
	s.retire(l)
}

// Units returns those for which the client has work in line or under way.
func (c *Client[T]) Units() []uint64 { return slices.Collect(maps.Keys(c.lines)) }

// WaitsItsTurn reports whether some of the client's work is in line for a path that has answered since a time, and is not stuck itself.
func (c *Client[T]) WaitsItsTurn(since time.Duration) bool {
	for _, l := range c.lines {
		untried := l.pieces == 0 && !l.failed
		if l.queue.Len() > 0 && (l.movedAt > since || untried && l.path.answeredAt > since) {
			return true
		}
	}
	return false
}

// Distance returns the shortest round trip to any server that has answered, with no queue and no work. It is zero before the first answer.
func (s *Scheduler[T]) Distance() time.Duration { return s.distance }

// Waits reports whether work may be in line. The caller then calls Tick every few milliseconds.
func (s *Scheduler[T]) Waits() bool { return len(s.blocked) > 0 }

// Tick finds the lines that have stalled.
func (s *Scheduler[T]) Tick(now time.Duration) {
	for _, p := range s.blocked {
		p.listed = false
		if len(p.waiting) == 0 {
			continue
		}
		for _, l := range p.lines {
			l.client.advance(now)
			if l.watch(now) {
				p.doubt(now + timing.Retry)
			}
		}
		p.unswept = len(p.waiting)
		s.wake(p)
	}
	s.blocked = s.blocked[:0]
}
