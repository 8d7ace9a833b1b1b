package replica

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// proposeAgain is the pause after a request to the log that changed nothing.
const proposeAgain = 50 * time.Millisecond

// askQuicklyAgain is the same for a silent copy's drop, for which clients wait. The leader refuses while any other copy is late.
const askQuicklyAgain = 4 * time.Millisecond

// Topic is what the claims in one wire.Change have in common.
type Topic struct {
	Kind    wire.ChangeKind
	Cause   wire.Cause
	Partner cluster.NodeID
}

// proposer makes the copy's requests to the log, one of each kind at a time.
// Each is a compare-and-swap on the unit's epoch, so of two rivals one wins.
type proposer struct {
	*env
	// pending has the epoch of each slot's request, or zero. One from an earlier epoch cannot commit, and so holds up no other.
	pending [wire.Lead + 2]cluster.Epoch
	pauses
}

// pauses follow requests that changed nothing. The refusal of a quick drop delays no other request.
type pauses struct{ notBefore, quickNotBefore time.Time }

func (p *pauses) of(t Topic) *time.Time {
	if t.Cause.Quick() {
		return &p.quickNotBefore
	}
	return &p.notBefore
}

// slot is the topic's kind, except that a quick drop does not queue behind one that waits for probers.
func (t Topic) slot() wire.ChangeKind {
	if t.Cause.Quick() {
		return wire.Lead + 1
	}
	return t.Kind
}

func (p *proposer) ready(t Topic) bool { return p.pending[t.slot()] != p.rec.Epoch && p.due(*p.of(t)) }

func (p *proposer) awaitsAnswer(kind wire.ChangeKind) bool { return p.pending[kind] == p.rec.Epoch }

func (p *proposer) awaitsQuickDrop() bool {
	return p.awaitsAnswer(Topic{Cause: wire.MissedPing}.slot())
}

// propose may do nothing. Its callers ask again at each step, for as long as they have cause.
func (p *proposer) propose(t Topic, claim wire.Claim) {
	if p.ready(t) {
		p.pending[t.slot()] = p.rec.Epoch
		claim.Unit, claim.Epoch = p.rec.ID, p.rec.Epoch
		p.out.push(Propose{t, claim})
	}
}

// Proposed says that a request to the log, made in an epoch, has ended. Any record in the answer
// has been adopted. If there was no answer, the request may still commit for as long as that epoch lasts.
func (r *Replica) Proposed(now time.Time, t Topic, epoch cluster.Epoch) {
	if r.env.rec.Epoch == epoch {
		pause := proposeAgain
		if t.Cause == wire.MissedPing {
			pause = askQuicklyAgain
		}
		r.log.pending[t.slot()], *r.log.of(t) = 0, now.Add(pause)
	}
	r.Step(now)
}
