package replica

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/storage/standing"
)

// From its catch-up point on, clients wait for a learner, and first for all the writes that it has been sent and has not stored.
// So one that has been filled trails until it keeps up: it is given its catch-up point only once its answers have lately been as prompt as
// a current copy's must be. It gets every write meanwhile.
//
// This only delays a catch-up point, which may come at any time once every chunk has been sent. Safety does not rest on it.

const (
	// A silence is held against a learner for recallTimes its length.
	recallTimes = 16
	// A late answer is held against a copy that its unit can spare for lagRecallTimes its length.
	lagRecallTimes = 2
	// No more of either is recalled, so a link that has been repaired is soon trusted.
	longestRecalled = 2 * time.Second
)

// trailing is the state of a learner that has been filled, and not yet given its catch-up point.
type trailing struct {
	trails  bool
	trailed time.Duration
}

// promptness is how well a learner has lately answered.
type promptness struct {
	// clock counts the ticks of its session, and lastTook is how long its last answer took by that.
	clock, lastTook, longestTook time.Duration
	// laggedUntil is when, by that clock, it will have lived down its late answers.
	laggedUntil time.Duration
	// silence is the longest of its link's that it has not lived down, as of notedAt.
	silence time.Duration
	notedAt time.Time
	// falteredAt is by its clock.
	falteredAt time.Duration
}

// third reports whether a server has a stale copy beside two current ones.
func (r *Record) third(id cluster.NodeID) bool { return !r.Alone() && r.stale(id) }

func (l *Learner) tick() {
	l.clock += TickEvery
	if l.falters() {
		l.falteredAt = l.clock
	}
	if l.trails {
		l.trailed += TickEvery
	}
}

// lag returns how long a write would wait for the learner.
func (l *Learner) lag() time.Duration {
	if l.f.unacked.Len() == 0 {
		return 0
	}
	return max(l.clock-l.f.unacked.Peek().sentAt, l.lastTook)
}

// noteSilence runs at each step. A link that only has a queue is never silent for long, but one that loses packets is.
func (l *Learner) noteSilence() {
	if l.f.state != streaming { // a server that has just returned may take a while to be reached
		return
	}
	forgotten := l.p.now.Sub(l.notedAt) / recallTimes
	unanswered := min(l.f.peer.BulkUnanswered(), longestRecalled)
	l.silence, l.notedAt = max(l.silence-forgotten, unanswered), l.p.now
}

// falters reports whether the learner's link has lately stood still. Nobody then waits for it.
func (l *Learner) falters() bool {
	return standing.Patience{StallAfter: l.p.Host.Settings().StallAfter}.Falters(l.silence)
}

func (l *Learner) steadyFor() time.Duration { return l.clock - l.falteredAt }

// isKeptOut reports whether a deputy stands in for the learner only because its answers are late.
func (l *Learner) isKeptOut() bool {
	return l.trails && l.p.rec.HasDeputy() && l.tookByItself() > l.p.patience().Lag
}

// tookByItself is lastTook, or zero behind a long backlog. Writers then wait for the learner whether it counts or not,
// and any link that they outrun is as late.
func (l *Learner) tookByItself() time.Duration {
	if l.f.backlog >= throttleAt/2 {
		return 0
	}
	return l.lastTook
}

// noteAnswer takes how long a change was unanswered.
func (l *Learner) noteAnswer(took time.Duration) {
	l.lastTook, l.longestTook = took, max(l.longestTook, took)
	if l.p.rec.canSpare(l.f.id) && took > l.p.patience().Prompt() {
		l.laggedUntil = max(l.laggedUntil, l.clock+min(lagRecallTimes*took, longestRecalled))
	}
}

// sendCatchUpPointIfKeepingUp runs at each step and each answer while the learner trails.
func (l *Learner) sendCatchUpPointIfKeepingUp() {
	if l.need.IsEmpty() && l.standing() == standing.CatchingUp {
		if l.p.rec.Alone() && !l.isOnTrial() && l.longestTook > l.p.patience().Lag { // a slow copy is better than none
			l.f.peer.Tolerate(min(l.longestTook, l.p.patience().LongestLag()))
		}
		l.trails = false
		l.sendCatchUpPoint()
	}
	l.p.wantTick()
}
