package replica

import (
	"slices"
	"time"

	"causeway/internal/cluster"
)

// A learner gets each write to a chunk that it already has. If clients write faster than it takes them, the
// backlog reaches maxBacklog, chunks become needed again, and the filling may never end. So the writers of a unit on one
// copy wait instead, as they will once the learner is current. The needed chunks then only get fewer. A move leaves
// its writers alone until they have outrun it, and is then as urgent.
//
// A throttled write has no range and no place in the order, so no read waits for it. It is admitted again later.

// throttleAt is the backlog at which writers wait. A longer one would only be a queue on the learner's link.
const throttleAt = 4 << 20

// Writes that just fill a target's link build no long backlog, yet a move that gives way to them hardly advances.
// So they have also outrun it if, over outrunSpan, the target got outrunTimes as many of their bytes as of the move's.
const outrunSpan, outrunTimes = 3 * time.Second, 4

// A target that takes fewer bytes than this in outrunSpan is broken, and not merely outrun. The
// writers of a unit with two sound copies do not wait for it, even if the move then never ends.
const leastTaken = 6 << 20

// longestHeld bounds the time for which a learner holds a write up, counted from its arrival at its gateway.
//
// The writers of a move then wait no more, since they would wait as long ever after, were the target to count. The move
// stops gaining, and the managers try another target. One that has become twice as quick gets another chance.
func (e *env) longestHeld() time.Duration { return e.Host.Settings().Deadline / 3 }

// The writers of an only copy are slowed to what they have in flight for each such span, which can still outrun a narrow link.
// So a learner that has gone provenAfter without faltering may hold them for longestHeldIfProven, which is well short of
// timing.LongestWait. One that cannot take even that gains nothing, and is replaced as stalled.
// A link that loses many packets can go that long by luck, and earns nothing by it.
const provenAfter, longestHeldIfProven = 30 * time.Second, 25 * time.Second

// holdLimit is the longest that a write now waits for a learner, caught up or not.
func (p *primary) holdLimit() time.Duration {
	proven := func(f *follower) bool {
		return f.learner != nil && f.learner.steadyFor() >= provenAfter && !f.peer.BulkLosesHeavily()
	}
	if p.alone && slices.ContainsFunc(p.followers, proven) {
		return max(p.longestHeld(), longestHeldIfProven)
	}
	return p.longestHeld()
}

// throttleSilence is the least silence of a learner at which writers stop waiting. One that receives bytes sends some back
// with each packet, however long its queue is, so no queue excuses this silence.
const throttleSilence = 3 * TickEvery

// pace is what a Learner keeps for its writers.
type pace struct {
	// Since spanBegan, writes of so many bytes have been forwarded. sentThen is what had been copied by then.
	spanBegan           time.Time
	forwarded, sentThen int64
	// stored is the bytes of writes that the learner has answered since then. crawls is set if it was behind, and took too little, in the last span.
	stored int64
	crawls bool
	// took is the bytes that it took in the last span. Once a write has waited too long for it, it must take needs in a span before any waits again.
	took, needs int64
	// silences are its link's, and pauses its disk's.
	silences, pauses silences
	// credit is the bytes that writers may add to a long backlog.
	credit int
}

// watchBacklog runs at each step.
func (l *Learner) watchBacklog() {
	p, f := l.p, l.f
	if p.now.Sub(l.spanBegan) >= outrunSpan {
		copied := l.sent - l.sentThen
		l.took = l.stored + copied
		l.crawls = f.farBehind() && l.took < leastTaken
		if l.took >= l.needs {
			l.needs = 0
		}
		if l.crawls && p.outran == f.id {
			p.outran = 0
		}
		if l.forwarded > max(throttleAt, outrunTimes*copied) {
			l.noteOutrun()
		}
		l.spanBegan, l.forwarded, l.stored, l.sentThen = p.now, 0, 0, l.sent
	}
	l.noteSilence()
	awaited := p.urgent() && f.farBehind() || l.owesData()
	if awaited {
		l.pauses.note(f.stall.stuck)
		l.silences.note(f.peer.BulkUnanswered())
	}
	if awaited || l.lag() >= lateAfter {
		p.out.push(ProbeBulk{f.id})
	}
}

// owesBacklog reports whether a caught-up learner has yet to answer writes from before its catch-up point, which went on the other connection.
func (l *Learner) owesBacklog() bool {
	return l.f.unacked.Len() > 0 && l.f.unacked.Peek().index < l.catchUpIndex
}

func (l *Learner) owesData() bool { return l.owesBacklog() || l.f.required && l.f.backlog > 0 }

// draining reports whether a caught-up learner's writes are still arriving. On a narrow link they crowd out the main connection's answers.
// Behind such a queue, an unusual silence proves nothing either.
func (l *Learner) draining() bool {
	return l.owesData() && (l.silences.usual(l.f.peer.BulkUnanswered(), throttleSilence) || l.f.peer.BehindQueue())
}

// noteOverflow takes a write for which the backlog has no space. Nobody waits for a target that has yet to show that it does not crawl.
func (l *Learner) noteOverflow() {
	took, part := l.stored+l.sent-l.sentThen, max(l.p.now.Sub(l.spanBegan), outrunSpan/3)
	if took*int64(outrunSpan/time.Millisecond) >= leastTaken*part.Milliseconds() {
		l.noteOutrun()
	}
}

func (l *Learner) noteOutrun() {
	if l.f.id == l.p.rec.Target && !l.crawls && l.needs == 0 {
		l.p.outran = l.f.id
	}
}

// silences follows those of a learner, or of its disk. On a crawling link its packets can be further apart than
// throttleSilence, and its changes than StallAfter.
// Writers that were let go between each two would outrun it for ever, so a silence must also be unusual.
type silences struct{ last, longestEnded time.Duration }

func (s *silences) note(silence time.Duration) {
	if silence < s.last {
		s.longestEnded = max(s.longestEnded, s.last)
	}
	s.last = silence
}

func (s *silences) usual(silence, least time.Duration) bool {
	return silence < max(least, 2*s.longestEnded)
}

// Urgent reports whether filling a learner comes before the speed of the unit's clients.
func (r *Replica) Urgent() bool { return r.primary.urgent() }

func (p *primary) urgent() bool { return p.alone || p.outran != 0 }

// throttle starts a write, unless it must wait. Writes start in order of arrival.
func (c *clients) throttle(q *Request) {
	if c.throttled.Len() > 0 || c.primary.outrunsLearners() {
		q.throttledAt = c.now.Add(-q.IO.Waited) // its gateway holds writes back while earlier ones wait here
		c.throttled.Push(q)
		c.wantTick()
	} else {
		c.startWrite(q)
	}
}

// limitThrottle ends the urgency of a move that has held a write for too long.
func (c *clients) limitThrottle() {
	p := c.primary
	if c.throttled.Len() == 0 || c.now.Sub(c.throttled.Peek().throttledAt) < c.longestHeld() {
		return
	}
	if f := p.follower(p.outran); f != nil && f.learner != nil && !p.alone {
		f.learner.needs, p.outran = 2*max(f.learner.took, leastTaken), 0
	}
}

// tellAwaited has the servers that hold up an only copy's writers, or would, check their links. One that has no current
// copy leads no unit, so nothing else would make it find that it is slow.
func (c *clients) tellAwaited() {
	p := c.primary
	if !p.rec.Alone() {
		return
	}
	throttledLong := c.throttled.Len() > 0 && c.now.Sub(c.throttled.Peek().throttledAt) >= lateAfter
	for _, f := range p.followers {
		caughtUpAndLate := f.required && f.stall.awaitedFor >= lateAfter
		if l := f.learner; l != nil && (caughtUpAndLate || (throttledLong || l.isOnTrial()) && f.farBehind() || l.isKeptOut()) {
			p.out.push(Awaited{f.id})
		}
	}
}

// unthrottle starts the next write that need wait no longer, and reports whether there was one.
func (c *clients) unthrottle() bool {
	if c.throttled.Len() == 0 || c.primary.outrunsLearners() && c.now.Sub(c.throttled.Peek().throttledAt) < c.primary.holdLimit() {
		return false
	}
	c.startWrite(c.throttled.Pop())
	return true
}

// outrunsLearners reports whether the filling is urgent, and every learner is too far behind.
// Writers wait for one that has stopped no longer than they would for a secondary. The replica ticks while it has a backlog.
func (p *primary) outrunsLearners() (outruns bool) {
	if !p.urgent() || !p.isPrimary() {
		return false
	}
	if p.rec.HasDeputy() && p.chase.holdsWriters(p.now, p.local.head) {
		return true
	}
	for _, f := range p.followers {
		switch {
		case f.state != streaming || f.learner == nil || f.learner.falters() || f.learner.isOnTrial():
		case !f.farBehind() || f.learner.credit > 0:
			return false
		case f.learner.pauses.usual(f.stall.stuck, p.Host.Settings().StallAfter) && f.learner.silences.usual(f.peer.BulkUnanswered(), throttleSilence):
			outruns = true
		}
	}
	return outruns
}

// isOnTrial reports whether a learner that has kept running has only begun, beside a deputy. It may have been dropped for a narrow port, which
// writers would wait for again. By the end of its trial such a server has found itself slow, and is not filled.
func (l *Learner) isOnTrial() bool {
	deputy, oftenLetGo := l.p.rec.Deputy, l.p.refillPause >= refillAfter
	return deputy != nil && l.clock < outrunSpan && l.f.joined < deputy.Named && !oftenLetGo
}

// farBehind reports whether the follower is a learner that writers may have to wait for. Many short backlogs to one server make a long one.
func (f *follower) farBehind() bool {
	if f.required {
		return false
	}
	l := f.learner
	long := f.backlog >= throttleAt || f.backlog > 0 && f.peer.Backlog() >= maxBacklog
	old := (l.trails || f.backlog >= cluster.ChunkSize) && l.lag() > l.p.patience().LongestLag()
	return long || old
}

// spend takes the size of a write that is forwarded.
func (l *Learner) spend(size int) {
	l.credit, l.forwarded = max(l.credit-size, -cluster.ChunkSize), l.forwarded+int64(size)
}

// earn takes the size of a change that a learner has stored. A backlog that grew while writers were not held can take
// a minute to drain. So meanwhile they may add half of what leaves it, and none waits for all of that minute.
func (l *Learner) earn(size int) {
	l.stored += int64(size)
	if l.f.farBehind() {
		l.credit = min(l.credit+size/2, cluster.ChunkSize)
	} else {
		l.credit = 0
	}
}
