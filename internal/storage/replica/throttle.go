package replica

import "time"

// A learner gets each write to a chunk that it already has. If clients write faster than it takes them, the
// backlog reaches maxBacklog, chunks become needed again, and the filling may never end. A move can afford that.
// A unit on one copy cannot, so its writers wait instead, as they will once the learner is current.
// The needed chunks then only get fewer.
//
// A throttled write has no range and no place in the order, so no read waits for it. It is admitted again later.

// throttleAt is the backlog at which writers wait. A longer one would only be a queue on the learner's link.
const throttleAt = 4 << 20

// throttleSilence is the least silence of a learner at which writers stop waiting. One that receives bytes sends some back
// with each packet, however long its queue is, so no queue excuses this silence.
const throttleSilence = 3 * TickEvery

// silences follows those of a learner. On a crawling link its packets can be further apart than throttleSilence.
// Writers that were let go between each two would outrun it for ever, so a silence must also be unusual.
type silences struct{ last, longestEnded time.Duration }

func (s *silences) note(silence time.Duration) {
	if silence < s.last {
		s.longestEnded = max(s.longestEnded, s.last)
	}
	s.last = silence
}

func (s *silences) usual(silence time.Duration) bool {
	return silence < max(throttleSilence, 2*s.longestEnded)
}

// throttle starts a write, unless it must wait. Writes start in order of arrival.
func (c *clients) throttle(q *Request) {
	if c.throttled.Len() > 0 || c.primary.outrunsLearners() {
		c.throttled.Push(q)
	} else {
		c.startWrite(q)
	}
}

// unthrottle starts the next write that need wait no longer, and reports whether there was one.
func (c *clients) unthrottle() bool {
	if c.throttled.Len() == 0 || c.primary.outrunsLearners() {
		return false
	}
	c.startWrite(c.throttled.Pop())
	return true
}

// outrunsLearners reports whether the unit has one copy, and every learner that might give it a second is too far behind.
// Writers wait for one that has stopped no longer than they would for a secondary. The replica ticks while it has a backlog.
func (p *primary) outrunsLearners() (outruns bool) {
	if !p.alone || !p.isPrimary() {
		return false
	}
	for _, f := range p.followers {
		switch {
		case f.state != streaming:
		case !f.farBehind():
			return false
		case f.stall.stuck < p.Host.Settings().StallAfter && f.learner.silences.usual(f.peer.BulkUnanswered()):
			outruns = true
		}
	}
	return outruns
}

// farBehind reports whether the follower is a learner that writers may have to wait for.
func (f *follower) farBehind() bool { return !f.required && f.backlog >= throttleAt }
