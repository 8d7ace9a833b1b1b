package replica

import (
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A unit has a spare while more than two copies are current. Dropping one then puts no write on a single copy,
// and a wrong guess costs only a short resync. So a copy that clients wait for is dropped on little evidence.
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
	if !v.rec.MayDropQuickly() || !v.trust.trusted {
		return
	}
	if v.primary.leading && v.primary.lag.late {
		v.log.propose(Topic{wire.Degrade, wire.Overdue, v.Self}, wire.Claim{})
		return
	}
	for _, id := range watched {
		cause := v.causeToDropQuickly(id)
		if cause == 0 {
			continue
		}
		if !v.ails() {
			v.primary.expectSecondDrop()
			v.log.propose(Topic{wire.Degrade, cause, id}, wire.Claim{Head: v.local.durableHead})
		}
		return
	}
}

// causeToDropQuickly returns zero unless clients wait for a copy, or soon will.
func (v *failover) causeToDropQuickly(id cluster.NodeID) wire.Cause {
	if v.Host.Node(id) == nil || slices.Contains(v.trust.behind, id) {
		return 0
	}
	f, peer := v.primary.follower(id), v.Host.Peer(id)
	awaited := f != nil && f.owes(v.primary.lastRead)
	if !v.isPrimary() {
		awaited = !v.due(v.silentUntil)
	}
	lags := v.foundLate(id) || f != nil && f.lag.late
	switch silent := awaited && peer.Overdue(); {
	case lags && v.rec.hasSpare():
		return wire.Overdue
	case silent && v.Host.Level() >= 8 && (v.rec.hasSpare() || v.reserveAnswers()):
		return wire.MissedPing
	case silent && v.rec.hasSpare() && peer.Suspect(): // an earlier level's leader takes the asker's word
		return wire.Overdue
	}
	return 0
}

// reserveAnswers reports whether a stale copy could take the writes of a unit that drops a second one.
func (v *failover) reserveAnswers() bool {
	id := v.rec.Stale[0]
	return v.primary.wantsFilled(id) && !v.Host.Peer(id).Overdue()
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

// lag times how long one copy lacks a change that all the others have on disk. Whatever
// delays them all, such as load or the primary's own link, therefore counts against none.
type lag struct {
	awaited opNumber
	waited  time.Duration
	late    bool
}

// tickLags runs at each tick. parkedFor is how long requests have waited for the primary to be in step.
func (p *primary) tickLags(parkedFor time.Duration) {
	timed := p.leading && p.rec.hasSpare() && p.inStep()
	tick := func(l *lag, has, othersHave opNumber) {
		if !timed {
			*l = lag{}
			return
		}
		if has >= l.awaited {
			l.awaited, l.waited, l.late = othersHave, 0, false
			return
		}
		l.waited += TickEvery
		l.late = l.waited >= p.Host.LagPatience()
	}
	tick(&p.lag, p.local.durable, p.othersHave(nil))
	for _, f := range p.followers {
		if f.learner == nil {
			tick(&f.lag, f.acked, p.othersHave(f))
			f.lag.late = f.lag.late || parkedFor > 0 && p.lacksOnly(f) && parkedFor >= p.Host.LagPatience()
		}
	}
}

// lacksOnly reports whether the primary would serve, but that one secondary of two has no session. Its server may be starting.
func (p *primary) lacksOnly(f *follower) bool {
	inSession := func(other *follower) bool { return other.learner == nil && other.state == streaming }
	return p.trust.trusted && f.state < replaying && slices.ContainsFunc(p.followers, inSession)
}

// othersHave returns the last change that all current copies but one have on disk. Nil stands for the primary's.
func (p *primary) othersHave(but *follower) opNumber {
	op := p.lastOrdered
	if but != nil {
		op = min(op, p.local.durable)
	}
	for _, f := range p.followers {
		if f != but && f.learner == nil {
			op = min(op, f.acked)
		}
	}
	return op
}
