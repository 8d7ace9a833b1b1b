package gateway

import (
	"sync"
	"time"

	"causeway/internal/base/fifo"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
	"causeway/internal/transport/fair"
)

// admission gives a fair.Scheduler its lock and its clock. Clients' requests wait here, before they are numbered or sent.
// Forwarded pieces do not, since they have had their turn at their sender.
//
// No other lock is taken while its own is held.
type admission struct {
	born time.Time // the zero of its clock

	mu        sync.Mutex
	scheduler *fair.Scheduler[work]
	ticking   bool
}

// work is a piece as long as one call can be. It leaves whole, or as several shorter ones.
type work struct {
	job   *job
	place int // of its answer in the job's parts or maps
	whole *piece
	// turnless is set for the rest of a read that has left without a turn.
	turnless bool
}

// turn is a piece's leave to go.
type turn = fair.Piece[work]

// sender is a connection's reads, or a writer's writes. The admission's lock guards it.
//
// Writes to a unit must be numbered in the order in which they were started: see writer.start.
// So one goroutine at a time passes a sender's pieces on.
type sender struct {
	fair.Client[work]
	admitted fifo.Queue[turn]
	passing  bool
	limited  limitedLines // have a lock of their own
}

func (a *admission) clock(t time.Time) time.Duration { return t.Sub(a.born) }
func (a *admission) now() time.Duration              { return time.Since(a.born) }

// time is time.Now for measuring waits. It reads one clock, where that reads two.
func (a *admission) time() time.Time { return a.born.Add(a.now()) }

func (a *admission) distance() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.scheduler.Distance()
}

// noteBusyGateway takes a gateway's word that it is short of processors.
func (a *admission) noteBusyGateway() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.scheduler.NoteBusy(a.now())
}

func (j *job) sender() *sender { return j.e.senderOf(j.req.Op) }

func (e *export) senderOf(op frontend.Op) *sender {
	if op.Writes() && e.writer != nil {
		return &e.writer.numbers.sender
	}
	return &e.sender
}

// bytes is the data that a job moves.
func (j *job) bytes() int64 { return bytesMoved(j.req.Op, j.req.Length) }

func bytesMoved(op frontend.Op, length int64) int64 {
	if op == frontend.OpRead || op == frontend.OpWrite {
		return length
	}
	return 0
}

// weight is what a job adds to its client's backlog.
func (j *job) weight() int64 {
	if j.req.Op == frontend.OpStatus {
		return (&wire.IO{Op: wire.Map, Length: j.req.Length}).MapSize()
	}
	return j.bytes()
}

// submit puts work in line. Its caller may hold a writer's lock, which the end of another job would need. So only this job's pieces leave from here.
func (a *admission) submit(w work, began time.Time) {
	j, io, s := w.job, &w.whole.io, w.job.sender()
	a.mu.Lock()
	now := a.now()
	if !j.counted {
		j.counted, s.Writes = true, j.writes()
		s.Begin(now, j.weight())
		s.Follow(j.req.Offset, j.bytes())
	}
	j.unfinished += io.Length
	a.scheduler.Add(&s.Client, uint64(io.Unit), fair.Work[work]{
		Of: w, Offset: io.Offset, Length: io.Length, Whole: j.bytes() == 0, Weight: io.MapSize(), Since: a.clock(began),
	})
	a.admit(now, func(other *job) bool { return other == j })
}

func anyJob(*job) bool { return true }
func noJob(*job) bool  { return false }

// admit sends all that may go, and unlocks. The pieces of jobs that are not its own are left to new goroutines.
func (a *admission) admit(now time.Duration, own func(*job) bool) {
	var space [4]*sender
	senders := space[:0]
	for t, ok := a.scheduler.Next(now); ok; t, ok = a.scheduler.Next(now) {
		s := t.Of.job.sender()
		if end := t.Of.whole.io.Offset + t.Of.whole.io.Length; t.Offset+t.Length < end {
			t.Of.job.left.Add(1) // the last piece takes over the count of the whole
		}
		if t.Demand.Need != fair.Easy && t.Of.job.e.floods() { // its few writes wait for its own reads, or the reverse
			t.Demand.Need = fair.Easy
		}
		s.admitted.Push(t)
		if !s.passing {
			s.passing, senders = true, append(senders, s)
		}
	}
	if a.scheduler.Waits() && !a.ticking {
		a.ticking = true
		time.AfterFunc(2*reviewEvery, a.tick)
	}
	for _, s := range senders {
		a.passOn(s, own)
	}
	a.mu.Unlock()
}

// passOn needs the lock, and lets go of it for each piece.
func (a *admission) passOn(s *sender, own func(*job) bool) {
	for s.admitted.Len() > 0 {
		if !own(s.admitted.Peek().Of.job) {
			go func() {
				a.mu.Lock()
				defer a.mu.Unlock()
				a.passOn(s, anyJob)
			}()
			return
		}
		t := s.admitted.Pop()
		a.mu.Unlock()
		a.send(&t)
		a.mu.Lock()
	}
	s.passing = false
}

func (a *admission) tick() {
	a.mu.Lock()
	now := a.now()
	a.ticking = false
	a.scheduler.Tick(now)
	a.admit(now, anyJob)
}

// send makes a turn's piece, whose deadline leaves out the time for which it has only waited for that turn.
func (a *admission) send(t *turn) {
	j, p := t.Of.job, t.Of.whole
	if t.Length < p.io.Length {
		p = p.part(t.Offset, t.Length)
	}
	p.turn, p.began = *t, a.born.Add(t.Since)
	p.deadline = p.began.Add(j.timeout)
	p.done = p.reusable.endTurn
	switch {
	case p.io.Op.Writes():
		j.e.writer.numbers.submit(p)
	case p.insight.writer != nil:
		p.insight.writer.submitRead(p)
	default:
		j.e.dispatcher.submit(p)
	}
}

// part returns some of a read or a write that is never sent itself.
func (p *piece) part(offset, length int64) *piece {
	part := sparePiece()
	own := part.reusable
	*part = *p
	part.reusable, part.io.Offset, part.io.Length = own, offset, length
	if from := int(offset - p.io.Offset); p.io.Op.Writes() {
		part.body = p.body.Slice(from, from+int(length))
	}
	return part
}

// finish takes a piece's outcome.
func (a *admission) finish(p *piece, code wire.Code) {
	j := p.turn.Of.job
	a.mu.Lock()
	now := a.now()
	a.learn(now, p)
	if !p.turn.Of.turnless {
		a.scheduler.Finish(now, &p.turn, code != wire.TimedOut && code != wire.Superseded)
	}
	a.settle(now, j, p.turn.Length)
	if code == wire.OK {
		a.admit(now, anyJob)
		return
	}
	// The rest of its request is of no use. And if it found no route, the unit's other requests have waited for the same one.
	ended := a.drop(now, j.sender(), uint64(p.io.Unit), func(w fair.Work[work]) bool {
		return w.Of.job == j || code == wire.TimedOut && now-w.Since > w.Of.job.timeout
	})
	a.admit(now, noJob) // a refusal can come from within submit
	fail(ended, code)
}

// learn passes on what the server said with its answer, once.
func (a *admission) learn(now time.Duration, p *piece) {
	if p.timed.Route.Primary != 0 {
		a.scheduler.Learn(&p.turn, fair.AnswerOf(&p.timed, p.sentAt, now))
		p.timed = wire.Timed{}
	}
}

// settle counts some of a job's work as done.
func (a *admission) settle(now time.Duration, j *job, length int64) {
	j.unfinished -= length
	if j.unfinished == 0 {
		j.counted = false
		j.sender().End(now, j.weight(), now-a.clock(j.began))
	}
}

// arrived takes a read whose data has come, and that waits only to be confirmed. A queue at another server must not keep its room.
func (a *admission) arrived(p *piece, answer fair.Answer) {
	a.mu.Lock()
	a.scheduler.Learn(&p.turn, answer)
	a.scheduler.Release(&p.turn)
	a.admit(answer.Trip.Returned, anyJob)
}

// release takes a piece that awaits an absent copy, so that those for sound blocks do not. Its caller may hold any lock.
func (a *admission) release(p *piece) {
	a.mu.Lock()
	a.scheduler.Release(&p.turn)
	a.admit(a.now(), noJob)
}

// releaseWithRest also sends on, in one piece, what is left in line of the read that a piece was cut from.
// That most likely awaits the same, and would take many small turns to find it out.
func (a *admission) releaseWithRest(p *piece) {
	a.mu.Lock()
	if w := p.turn.Of; w.job != nil && w.whole != p && !w.turnless && p.io.Op == wire.Read {
		s := &w.job.e.sender
		a.scheduler.Drop(&s.Client, uint64(p.io.Unit), func(rest fair.Work[work]) bool {
			rest.Of.turnless = rest.Of.whole == w.whole
			if rest.Of.turnless {
				go a.send(&turn{Work: rest, Demand: p.turn.Demand})
			}
			return rest.Of.turnless
		})
	}
	a.mu.Unlock()
	a.release(p)
}

// drop returns a job for each work that it has taken out of line.
func (a *admission) drop(now time.Duration, s *sender, unit uint64, unwanted func(fair.Work[work]) bool) (ended []*job) {
	a.scheduler.Drop(&s.Client, unit, func(w fair.Work[work]) bool {
		if !unwanted(w) {
			return false
		}
		a.settle(now, w.Of.job, w.Length)
		ended = append(ended, w.Of.job)
		return true
	})
	return ended
}

func fail(jobs []*job, code wire.Code) {
	for _, j := range jobs {
		j.fail(code)
		j.release()
	}
}

func (e *export) senders() []*sender {
	if e.writer == nil {
		return []*sender{&e.sender}
	}
	return []*sender{&e.sender, &e.writer.numbers.sender}
}

// floods needs the admission's lock.
func (e *export) floods() bool {
	return e.sender.Floods() || e.writer != nil && e.writer.numbers.sender.Floods()
}

// giveUp fails the work that a connection has in line.
func (a *admission) giveUp(e *export) {
	e.stopWaiting()
	for _, s := range e.senders() {
		s.limited.giveUp(e)
	}
	var ended []*job
	a.mu.Lock()
	for _, s := range e.senders() {
		for _, unit := range s.Units() {
			ended = append(ended, a.drop(a.now(), s, unit, func(w fair.Work[work]) bool { return w.Of.job.e == e })...)
		}
	}
	a.mu.Unlock()
	fail(ended, wire.Superseded)
}

// waitsItsTurn reports whether a connection may have work in a line that has moved since a time.
func (a *admission) waitsItsTurn(e *export, since time.Time) (yes bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range e.senders() {
		yes = yes || e.heldJobs.Load() > 0 || s.WaitsItsTurn(a.clock(since))
	}
	return yes
}

// stamp readies a piece for an attempt. A forwarded one keeps its sender's demand.
func (a *admission) stamp(p *piece, now time.Time) {
	if p.turn.Of.job != nil {
		p.io.Scheduled, p.io.Demand, p.sentAt = true, p.turn.Demand, a.clock(now)
		p.timed = wire.Timed{} // an earlier attempt's times would make this one seem to have taken none
		p.io.Waited = p.sentAt - a.clock(p.turn.Of.job.began)
	}
}

// isHeavy reports whether a piece's client takes all that it can get.
func (a *admission) isHeavy(p *piece) bool {
	if p.forwarded() {
		return p.io.Demand.Use > 0
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	j := p.turn.Of.job
	return j != nil && j.sender().Heavy()
}
