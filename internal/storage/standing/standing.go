// Package standing decides the state of another copy of a unit, from what its watcher has seen of it.
//
// It is pure, and keeps nothing: package replica times the copy, and acts on the state. Safety rests on none of this.
// A state only chooses when to ask the log for a change, or to end a session, and either is safe at any time.
package standing

import (
	"time"

	"causeway/internal/cluster/wire"
)

// State is how a copy stands.
type State uint8

const (
	// Current means that the log counts the copy, and there is no cause to drop it without probers.
	Current State = iota
	// Lagging means that the copy gets every write, but is too late with them. One that the log
	// counts should be dropped. One that it does not count yet must not be waited for.
	Lagging
	// CatchingUp means that the copy is on its way to being counted.
	CatchingUp
	// Dropped means that the log does not count the copy, and its session should end.
	Dropped
)

func (s State) String() string {
	return [...]string{"current", "lagging", "catching up", "dropped"}[s]
}

// Counted is what has been seen of a copy that the log counts.
type Counted struct {
	// Spare means that two copies would stay current without it. Otherwise, DeputyAnswers means that a deputy could take its place.
	Spare, DeputyAnswers bool
	// Behind means that it has long lacked what both other copies have, or has lost a race.
	Behind bool
	// Silent means that clients wait for it, and it has missed a ping.
	Silent bool
}

// Judge returns the state, and for a copy that is Lagging the cause with which it may be dropped without probers.
func (c Counted) Judge() (State, wire.Cause) {
	switch {
	case c.Behind && (c.Spare || c.DeputyAnswers):
		return Lagging, wire.Overdue
	case c.Silent && (c.Spare || c.DeputyAnswers):
		return Lagging, wire.MissedPing
	}
	return Current, 0
}

const (
	// stuckTimes is how many times StallAfter a learner may owe answers while nobody waits for it. It may be behind a long queue.
	stuckTimes = 10
	// A learner may be later by a leewayShare of the time that it has trailed. So a slow one counts in the end, at a good moment.
	// With a deputy there is less haste, so a slow server has the time to find that out for itself.
	leewayShare, deputisedLeewayShare = 4, 24
)

// Phase is how far a learner has come.
type Phase uint8

const (
	// Filling lasts until it has been sent all that it missed.
	Filling Phase = iota
	// Trailing follows. It gets every write, and nobody waits for it.
	Trailing
	// Required begins with its catch-up point. Clients wait for it, though the log does not count it yet.
	Required
)

// Patience has the limits by which a learner is judged.
type Patience struct {
	// StallAfter is the cluster's setting, and Lag how long a third copy may lack what the others have.
	StallAfter, Lag time.Duration
}

// Prompt is the longest that a third copy's answers may take, if it is to count
// again. It is half of the lag for which it is dropped, so one on the border stays out.
func (p Patience) Prompt() time.Duration { return p.Lag / 2 }

// LongestLag is the most that any learner may lag when it is given its catch-up point: what a secondary may be late by.
func (p Patience) LongestLag() time.Duration { return max(p.Lag, p.StallAfter) }

// Falters reports whether a link with so long a recent silence has stood still. Nobody then waits for its learner.
func (p Patience) Falters(silence time.Duration) bool { return silence >= p.StallAfter/2 }

// Learner is what has been seen of a copy that the log does not count yet. Each group of fields matters in the phases that it names.
type Learner struct {
	Phase Phase
	// Ended means that its session has closed, its server has restarted, or it is no longer wanted.
	Ended bool
	// Third means that two other copies are current, and Silent that such a copy has missed a ping which somebody waits for.
	// HasDeputy means that the writes are on two disks without it too.
	Third, HasDeputy, Silent bool
	// OnTrial means that it may have been dropped for being slow, a moment ago, and that a deputy stands in.
	OnTrial bool
	// Silence is the longest of its link's that it has not lived down.
	Silence time.Duration

	// Filling and Trailing: Stuck is how long its disk has finished nothing, and BulkSilent how long its connection has been silent.
	Stuck, BulkSilent time.Duration

	// Trailing: it has done so for Trailed, and a write would now wait for it for Lag. Once it is Required, one has.
	Trailed, Lag time.Duration
	// LastTook is how long its last answer took, unless a long backlog explains that.
	LastTook time.Duration
	// Outrun means that it has missed some writes since it was filled.
	Outrun bool
	// Unproven means that some chunks have yet to land, or that it has not lived down a late answer.
	Unproven bool

	// Required: OutOfPatience is as for a secondary. HoldsTooLong means that one write has waited for it as long as any may.
	OutOfPatience, HoldsTooLong bool
	// Suspect is its link's word, and Draining means that a backlog from before its catch-up point explains that.
	Suspect, Draining bool
}

// Judge returns the state. A learner that is Trailing is given its catch-up point once it is CatchingUp.
func (l Learner) Judge(p Patience) State {
	switch {
	case l.Ended || l.failed(p):
		return Dropped
	case l.Phase == Trailing && !l.keepsUp(p):
		return Lagging
	}
	return CatchingUp
}

// failed is less patient with a learner that is Required, since clients wait for it. It still gets a secondary's
// time, or on a narrow link the backlog from before its catch-up point would have it fail each time.
func (l Learner) failed(p Patience) bool {
	if l.Phase == Required {
		silent := (l.Third || l.HasDeputy) && l.Silent || l.Suspect && !l.Draining || p.Falters(l.Silence)
		lags := (l.Third || l.OnTrial) && l.Lag >= p.Lag // it would be dropped for that if it counted
		return silent || lags || l.OutOfPatience || l.HoldsTooLong
	}
	outrun := l.Phase == Trailing && l.Outrun // its job has ended, so it must begin again
	return outrun || l.Stuck >= stuckTimes*p.StallAfter || l.BulkSilent >= p.StallAfter
}

func (l Learner) keepsUp(p Patience) bool {
	if l.Third { // it is dropped as soon as it lags, so only its last answers matter
		return !l.Silent && !l.Unproven && l.Lag <= p.Prompt()
	}
	leeway := func(share time.Duration) time.Duration { return min(max(p.Lag, l.Trailed/share), p.LongestLag()) }
	if l.HasDeputy && min(l.LastTook, p.LongestLag()) > leeway(deputisedLeewayShare) || l.OnTrial && l.Unproven {
		return false
	}
	return !p.Falters(l.Silence) && max(l.Lag, l.Silence) <= leeway(leewayShare)
}
