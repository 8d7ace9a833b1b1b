package replica

import "time"

// From its seal on, clients wait for a learner, and first for all the writes that it has been sent and has not stored.
// A unit on one copy accepts that. One that still has two current copies does not, or a server that was dropped for its narrow
// link would stall the unit for seconds at each return. So there a stale copy that has been filled trails until it keeps up.

// trailing is the state of a learner that has been filled, and not yet sealed.
type trailing struct {
	trails bool
	// At markedAt, the last change that it had been sent was marked.
	marked   uint64
	markedAt time.Time
}

// mustKeepUp reports whether the learner's seal waits for that.
func (l *Learner) mustKeepUp() bool {
	return !l.p.rec.Alone() && l.p.rec.stale(l.f.id) && l.f.unacked.Len() > 0
}

// sealIfKeepingUp runs at each step while the learner trails.
func (l *Learner) sealIfKeepingUp() {
	p, f := l.p, l.f
	pastMark := !l.mustKeepUp() || f.unacked.Peek().index > l.marked
	switch {
	case !l.mustKeepUp() || pastMark && p.now.Sub(l.markedAt) <= p.Host.LagPatience():
		l.trails = false
		l.seal()
	case pastMark:
		l.marked, l.markedAt = f.sent, p.now
	}
	p.wantTick()
}

// fellBehind reports whether writers have outrun a learner that trails. Its job has ended, so it must begin again.
func (l *Learner) fellBehind() bool { return l.trails && !l.need.IsEmpty() }
