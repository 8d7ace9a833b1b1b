package replica

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

const (
	// TickEvery is the time that one Tick stands for. Waits are counted in ticks and not by the
	// clock, so a server that was itself paused or starved does not blame the others for the gap.
	TickEvery = 20 * time.Millisecond
	// lateAfter is how long a change is unanswered before the server is told.
	lateAfter = 3 * TickEvery
	// askWorkEvery is how often a late follower is asked whether its disk finishes anything.
	askWorkEvery = 5 * TickEvery
	// askOvertakenEvery is how often it is asked while it does, in case this unit's write is stuck.
	askOvertakenEvery = 15 * TickEvery
	// overtakenShare of StallAfter is how far a write is overtaken before its disk's other work no longer speaks for it.
	overtakenShare = 4
)

// Tick counts the time that the replica has waited. diskWaited is
// how long this server's disk has had work and finished none.
func (r *Replica) Tick(now time.Time, diskWaited time.Duration) {
	e, p, c := &r.env, &r.primary, &r.clients
	e.now, e.ticking = now, false
	// Requests are refused sooner than a copy may be dropped, so that a gateway can tell a unit that is stuck from a long queue.
	limit := min(e.Host.Patience(false), cluster.StallsAtMost*e.Host.Settings().StallAfter)
	wasStalled, waited, worked := p.stalled, p.longestWait(), diskWaited < p.diskWaited
	p.stalled, p.diskWaited = p.leading && e.Host.DiskStalled(), diskWaited
	waiting := len(c.parked) > 0 || c.throttled.Len() > 0 || len(c.ranges.holds) > 0 || c.reads.Len() > 0 && p.needsQuorum()
	for _, f := range p.followers {
		answered := f.tick(p.lastRead, diskWaited, limit)
		worked = worked || answered && f.required
		p.stalled = p.stalled || f.required && f.stall.stuck >= limit && !f.stall.overtaken // that one may be only slow
		waiting = waiting || f.owes(p.lastRead) && r.trust.trusted && !f.stall.inLine
	}
	if wasStalled && worked && p.longestWait() < waited {
		r.stallsEnded++
	}
	lacksConsent := p.isPrimary() && (!p.inStep() || p.lacksQuorum()) // a follower with no session may still work for other units
	if len(c.parked) > 0 || lacksConsent && c.writeIsUnanswered() {
		c.parkedFor += TickEvery
	} else {
		c.parkedFor = 0
	}
	p.tickLags(c.parkedFor)
	p.askHeirs()
	p.tellStuck(diskWaited)
	c.limitThrottle()
	c.tellAwaited()
	r.Step(now)
	quorumFellSilent := p.tickQuorum()
	if p.stalled || quorumFellSilent || c.parkedFor >= e.Host.Settings().StallAfter {
		c.shed(p.reading())
	}
	if waiting || p.stalled {
		e.wantTick()
	}
}

// overtaken reports whether this copy waits for a write that its disk has left behind. Its primary is told so.
func (r *Replica) overtaken() bool {
	e := &r.env
	return e.Store.Overtaken(e.rec.ID) >= e.Host.Settings().StallAfter/overtakenShare
}

// InLine says whether a session's Open still waits its turn at this server. Its follower is not late meanwhile, and needs no ticks.
func (r *Replica) InLine(session wire.Session, waits bool) {
	if f := r.primary.in(session); f != nil {
		f.stall.inLine, f.stall.wasInLine = waits, f.stall.wasInLine || waits
		f.wantTick()
	}
}

// opensIdly reports whether the follower owes only the answer to an Open that no client may have waited for.
// With two copies that goes for any Open, or a starved fleet would ask for a deputy for each new unit.
func (f *follower) opensIdly() bool {
	return f.state == opening && (f.stall.wasInLine || !f.rec.hasSpare())
}

// stallTimer tells a follower that has stopped from one that is only slow. That one is for its own server to find.
type stallTimer struct {
	// waited is how long it has owed answers and its server has given none.
	// stuck is the part of that which had passed when this server's own disk last finished something.
	waited, stuck time.Duration
	// overtaken is its word that it waits for a write which its disk has left behind. An answer to a change ends that.
	// Safety does not rest on it: it can only lead to an ordinary Degrade.
	overtaken bool
	// answered is set from such an answer until the next tick. By then the follower may have said that its next write is overtaken.
	answered bool
	// inLine is explained at Replica.InLine. wasInLine lasts as long as the session.
	inLine, wasInLine bool
	// What the last tick saw.
	acks      uint64
	work      uint32
	confirmed ReadNumber
	// The change awaited has been unanswered for awaitedFor.
	awaited    uint64
	awaitedFor time.Duration
}

// tick counts how long the follower has owed answers while its disk finished nothing.
// A disk that many units share can work for seconds before it comes round to this
// primary's changes. So a follower that is late is asked whether it finishes anyone's.
// That counts unless it says that this unit's turn has come, and its write is stuck.
// It reports whether the follower has finished something.
func (f *follower) tick(lastRead ReadNumber, ownWait, limit time.Duration) bool {
	if f.learner != nil {
		f.learner.tick()
	}
	t := &f.stall
	acks, work := f.peer.Progress()
	if !f.required { // its changes may be queued behind that data
		acks += f.peer.Arrivals()
	}
	writing := f.required && f.state == streaming && f.unacked.Len() > 0
	f.timeChange(writing)
	t.overtaken = t.overtaken && writing
	worked := t.answered || !t.overtaken && (acks != t.acks || writing && work != t.work)
	confirmed := f.state != opening && f.unacked.Len() == 0 && f.confirmed != t.confirmed
	t.acks, t.work, t.confirmed, t.answered = acks, work, f.confirmed, false
	if (worked || confirmed) && f.required && t.stuck > 0 {
		f.Host.NotePause(t.stuck)
	}
	if worked || confirmed || !f.owes(lastRead) || t.inLine {
		t.waited, t.stuck = 0, 0
		if t.awaitedFor > 0 && t.awaitedFor%askOvertakenEvery == 0 {
			f.confirm(lastRead)
		}
		return worked || confirmed
	}
	if writing && f.peer.Silent() < TickEvery && t.waited%askWorkEvery == 0 {
		f.confirm(lastRead)
	}
	if t.overtaken { // that is no fault of its own while this disk does the same
		ownWait = max(ownWait, f.Store.Overtaken(f.rec.ID))
	}
	if ownWait >= limit { // two disks that stop together are no reason to choose one
		t.waited = t.stuck
	} else {
		t.waited += TickEvery
	}
	t.stuck = max(t.stuck, (t.waited - ownWait).Truncate(TickEvery))
	return false
}

// timeChange follows one change at a time. If it is late, the cause may be this server's own link.
func (f *follower) timeChange(writing bool) {
	t := &f.stall
	if !writing || f.unacked.Peek().index > t.awaited {
		t.awaited, t.awaitedFor = f.sent, 0
		return
	}
	t.awaitedFor += TickEvery
	if t.awaitedFor >= lateAfter {
		f.Host.NoteLate()
	}
}

// outOfPatience reports whether a required follower has been stuck for long enough to go on without it.
func (f *follower) outOfPatience() bool {
	heard := f.state == streaming && f.peer.Silent() < f.Host.Settings().StallAfter/2
	return f.stall.stuck >= f.Host.Patience(heard)
}
