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
// So is one of two, if a deputy can take its place (deputy.go).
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

// dropOverdue asks for a quick drop. The leader may refuse that, so any other cause is given as well.
func (v *failover) dropOverdue(watched []cluster.NodeID) {
	hedgesServe := !v.rec.hasSpare() && !v.expectsWrites() && v.onlyReadsWait()
	if !v.rec.MayDropQuickly() || !v.trust.trusted || hedgesServe {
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

// longestHiccup is about the most that the leader waits before a quick drop.
const longestHiccup = 3 * wire.Hiccup

// mayBeHiccup reports whether it is too soon to trouble the probers. No client needs them, unless a quick drop has just been refused.
// While that request is open, the leader times the silence, unless that has outlasted any hiccup already.
func (v *failover) mayBeHiccup(id cluster.NodeID, peer Peer) bool {
	refused := v.now.Sub(v.log.quickNotBefore) < wire.Hiccup
	hasLasted := peer.Silent() >= wire.Hiccup || peer.Gone()
	leaderTimesIt := v.log.awaitsQuickDrop() && peer.Silent() < longestHiccup
	if refused || peer.Refuses() || hasLasted && !leaderTimesIt {
		return false
	}
	return v.rec.hasSpare() || !v.rec.Alone() && v.deputyFor(id) != 0
}

func (e *env) replacesLateCopies() bool { return e.Host.Level() >= cluster.LateCopyLevel }

// Rivals are the two servers that should race when a write is late: the other current copies, or the
// only other one and the deputy that would take its place. The second is zero if there can be no race.
type Rivals struct {
	Servers        [2]cluster.NodeID
	SecondIsDeputy bool
}

func (r *Replica) Rivals() (rivals Rivals) {
	e := &r.env
	if !e.rec.Current(e.Self) || e.rec.Alone() {
		return rivals
	}
	copy(rivals.Servers[:], slices.DeleteFunc(slices.Clone(e.rec.InSync), func(id cluster.NodeID) bool { return id == e.Self }))
	if !e.rec.hasSpare() && e.replacesLateCopies() && e.Host.Node(rivals.Servers[0]) != nil {
		rivals.Servers[1], rivals.SecondIsDeputy = e.deputyFor(rivals.Servers[0]), true
	}
	return rivals
}

// FoundLate takes this server's finding that another holds up all its units.
func (r *Replica) FoundLate(now time.Time, id cluster.NodeID) {
	if v := &r.failover; v.rec.Current(id) && (v.rec.hasSpare() || v.replacesLateCopies()) {
		v.late, v.lateUntil = id, now.Add(TickEvery)
		r.Step(now)
	}
}

func (v *failover) foundLate(id cluster.NodeID) bool {
	return v.late == id && v.now.Before(v.lateUntil)
}
