package snapshots

import (
	"time"

	"causeway/internal/cluster/wire"
)

// Why a snapshot is of one instant is argued in storage/replica/layers.go. That needs one thing of the leader: each
// ID gets one round of cuts, at the positions of one whole round of holds. The times below only bound writers' stalls.

const (
	// firstHold is the longest that a silent leader or server stalls the writers. It is doubled only after two failures.
	firstHold = 30 * time.Millisecond
	// answerWithin bounds a round that parks no write. It allows for a failover.
	answerWithin = 2 * time.Second
	// retryAfter lets the writers catch up between two holds.
	retryAfter = 100 * time.Millisecond
	// patience leaves an operator's client time to hear the refusal.
	patience = 8 * time.Second
)

// Action is one thing that the leader does.
type Action string

// The actions, in their usual order.
const (
	// Probe asks every unit whether it serves, and ends any hold. So while one does not, no writer stalls, and no layer begins.
	Probe Action = "probe"
	// Begin commits a Command's Begin, which gives a new ID.
	Begin Action = "begin"
	Hold  Action = "hold"
	Cut   Action = "cut"
	// Commit commits its Ready.
	Commit Action = "commit"
	Done   Action = "done"
	GiveUp Action = "give up"
)

// Step is an Action and its times.
type Step struct {
	Action Action
	// After is the pause before it, and Within how long the units have to answer. Hold is for wire.Snapshot.
	After, Within, Hold time.Duration
}

// Taking is the leader's progress with one Request. The zero value has taken no step.
type Taking struct {
	last Action
	// uncut is set while there is an ID for which no cut has been sent.
	uncut    bool
	failures int
}

// Next is told whether the last step succeeded, and how long ago the first began.
func (t *Taking) Next(ok bool, elapsed time.Duration) Step {
	step := t.next(ok, elapsed)
	t.last = step.Action
	return step
}

func (t *Taking) next(ok bool, elapsed time.Duration) Step {
	probe := Step{Action: Probe, Within: answerWithin}
	switch {
	case t.last == "":
		return probe
	case t.last == Probe && elapsed >= patience:
		return Step{Action: GiveUp}
	case t.last == Probe && !ok:
		probe.After = retryAfter
		return probe
	case !ok:
		t.failures++
		return probe
	case t.last == Hold:
		t.uncut = false
		return Step{Action: Cut, Within: answerWithin}
	case t.last == Cut:
		return Step{Action: Commit}
	case t.last == Commit:
		return Step{Action: Done}
	case t.last == Probe && !t.uncut:
		return Step{Action: Begin}
	}
	t.uncut = true
	return t.hold()
}

// hold leaves a third of its time for the cuts to arrive.
func (t *Taking) hold() Step {
	hold := firstHold
	for range t.failures - 1 {
		hold = min(2*hold, wire.MaxHold)
	}
	return Step{Action: Hold, After: time.Duration(min(t.failures, 1)) * retryAfter, Hold: hold, Within: hold * 2 / 3}
}
