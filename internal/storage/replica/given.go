package replica

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Why a change may pass the gate (gate.go) before its heir has synced it.
//
// The primary asks its heirs to confirm their sessions behind a change. Calls on one connection arrive in order, so a yes shows that
// the heir's process has given the change to its disk. That takes one round trip, and the two disks then sync at the same time.
// The write is still acknowledged only once both have finished. What can follow is one of these:
//
//   - That process takes over, or gives its log for a relief. It first finishes what its disk was given, so the primary is a prefix of it.
//   - It crashes, and loses the change. A restarted secondary cannot take over until it has met the primary, and has been found to have as
//     much (trust.go). Until then it is a prefix of the primary, whose tail has the change. A restarted deputy gives no relief (relief.go).
//   - It takes over, and crashes before its sync. Its log has not begun, so it meets the old primary, and takes the change from that (meeting.go).
//
// Only a sync counts while the heir may be keeping a change that its store has no space for. So it is with a learner, since the question
// can overtake changes on the bulk connection. It has answered all those by the time that it is counted (pending_replicas.go).
//
// model/deputy.pml checks this, and journal/design/both-disks-sync-at-once.md has the choices and the cost.

// largeChange is the size from which a change's question costs little beside its data, and saves a long sync.
const largeChange = 64 << 10

// holdsBackLevel is the first at which every primary knows wire.SessionHoldsBack. Below it only a full disk shows that case.
const holdsBackLevel cluster.Level = 9

// gateQuestion is a confirmation that was sent behind the changes up to an op.
type gateQuestion struct {
	read ReadNumber
	upTo opNumber
}

// askBehind takes the size of the change that has just been sent. One that gets no question passes at its heirs' sync, or is asked about
// at the next tick. A small one gets none beside a deputy, which may still give a relief after it has failed to write that change.
func (p *primary) askBehind(size int) {
	if p.local.gate.holds(p.lastOrdered) && (size >= largeChange || !p.rec.HasDeputy() && p.Host.QuestionsPay()) {
		p.worthAsking = p.lastOrdered
		p.askHeirs()
	}
}

// askHeirs asks whether they have been given what waits at the gate. One question is in flight, and the next covers all that came meanwhile.
func (p *primary) askHeirs() {
	asked := p.gateQuestion
	if asked.upTo >= p.lastOrdered || !p.local.gate.holds(p.lastOrdered) {
		return
	}
	awaitsAnswer := func(f *follower) bool { // one with no session is asked as that opens
		return f.learner == nil && f.state == streaming && f.confirmed < asked.read
	}
	if !slices.ContainsFunc(p.followers, awaitsAnswer) {
		p.gateQuestion = gateQuestion{p.confirmRead(), p.lastOrdered}
	}
}

// noteGiven takes a follower's yes to a confirmation that was sent no sooner than the question.
func (f *follower) noteGiven(asked gateQuestion, state wire.SessionState) {
	mayHoldBack := state == wire.SessionHoldsBack || f.peer.Space().Full
	if f.learner == nil && !mayHoldBack {
		f.given = asked.upTo
	}
}

// holds returns the last op that a follower will have if it takes over.
func (f *follower) holds() opNumber { return max(f.acked, f.given) }

// SessionState is a follower's answer to the named server's Confirm.
func (r *Replica) SessionState(from string, session wire.Session) wire.SessionState {
	switch {
	case !r.Follows(from, session):
		return wire.SessionClosed
	case len(r.receiver.following.early) > 0 && r.env.Host.Level() >= holdsBackLevel:
		return wire.SessionHoldsBack
	case r.overtaken():
		return wire.SessionOvertaken
	}
	return wire.SessionOpen
}
