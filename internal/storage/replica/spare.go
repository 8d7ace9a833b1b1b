package replica

import (
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/standing"
)

// A unit has a spare while more than two copies are current. Dropping one then puts no write on a single copy,
// and a wrong guess costs only a short resync. So a copy that clients wait for is dropped on little evidence.
// So is one of two, if it is silent and a deputy can take its place (deputy.go).
//
// With a spare a copy may also ask to be dropped itself. That is safe at any time: two stay, and neither serves until it
// is trusted. So is asking to lead, which drops nobody. The managers may make any current copy the primary.

// keepTwo asks for a change that keeps two copies current, where dropping the ones that this copy watches might not.
// It reports whether there is cause for one.
func (v *failover) keepTwo() bool {
	switch {
	case v.comparison.mustResign:
		v.log.propose(Topic{wire.Degrade, wire.Differs, v.Self}, wire.Claim{})
	case v.comparison.mustLead:
		if v.ails() {
			return false
		}
		v.log.propose(Topic{Kind: wire.Lead, Partner: v.rec.Primary}, wire.Claim{})
	default:
		return false
	}
	return true
}

// awaitsThirdCopy reports whether a lower copy should stay current until another has answered, or been dropped.
// Nothing is served until then, and that one may yet show that it is this copy which should go.
func (v *failover) awaitsThirdCopy() bool {
	unanswered := func(f *follower) bool {
		return f.learner == nil && f.state != streaming && !slices.Contains(v.trust.behind, f.id)
	}
	return v.rec.hasSpare() && slices.ContainsFunc(v.primary.followers, unanswered)
}

// dropOverdue asks for a quick drop. The leader refuses those in an overload, so any other cause is given as well.
func (v *failover) dropOverdue(watched []cluster.NodeID) {
	if !v.rec.MayDropQuickly() || !v.trust.trusted || !v.rec.hasSpare() && v.onlyReadsWait() {
		return
	}
	if v.primary.leading && v.primary.lag.late && v.rec.hasSpare() {
		v.log.propose(Topic{wire.Degrade, wire.Overdue, v.Self}, wire.Claim{})
		return
	}
	for _, id := range watched {
		state, cause := v.standingOf(id)
		if state != standing.Lagging {
			continue
		}
		if !v.ails() {
			v.log.propose(Topic{wire.Degrade, cause, id}, v.local.claimToDrop(id, cause))
		}
		return
	}
}

// mayBeHiccup reports whether it is too soon to trouble the probers. No client needs them, unless a quick drop has just been refused.
func (v *failover) mayBeHiccup(peer Peer) bool {
	refused := v.now.Sub(v.log.quickNotBefore) < wire.Hiccup
	return v.rec.hasSpare() && !refused && peer.Silent() < wire.Hiccup && !peer.Gone()
}

// FoundLate takes this server's finding that another holds up all its units.
func (r *Replica) FoundLate(now time.Time, id cluster.NodeID) {
	if v := &r.failover; v.rec.hasSpare() && v.rec.Current(id) {
		v.late, v.lateUntil = id, now.Add(TickEvery)
		r.Step(now)
	}
}

func (v *failover) foundLate(id cluster.NodeID) bool {
	return v.late == id && v.now.Before(v.lateUntil)
}
