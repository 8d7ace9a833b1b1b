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
	resign := func(cause wire.Cause) { v.log.propose(Topic{wire.Degrade, cause, v.Self}, wire.Claim{}) }
	switch spare := v.rec.hasSpare(); {
	case v.comparison.mustResign:
		resign(wire.Differs)
	case spare && v.primary.leading && v.primary.lag.late:
		resign(wire.Overdue)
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

// overdue reports whether clients wait for a copy that the unit can spare.
func (v *failover) overdue(id cluster.NodeID) bool {
	if !v.rec.hasSpare() {
		return false
	}
	if !v.isPrimary() {
		return !v.due(v.silentUntil) && v.Host.Peer(id).Overdue(true)
	}
	f := v.primary.follower(id)
	return f != nil && (f.lag.late || f.owes(v.primary.lastRead) && f.peer.Overdue(false))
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
	tick := func(l *lag, has opNumber, of *follower) {
		switch {
		case !timed:
			*l = lag{}
		case has < l.awaited:
			l.waited += TickEvery
			l.late = l.waited >= p.Host.LagPatience()
		default:
			*l = lag{awaited: p.othersHave(of)}
		}
	}
	p.timeCommit(timed)
	tick(&p.lag, p.local.durable, nil)
	for _, f := range p.followers {
		if f.learner == nil {
			tick(&f.lag, f.acked, f)
			f.lag.late = f.lag.late || parkedFor > 0 && p.lacksOnly(f) && parkedFor >= p.Host.LagPatience()
		}
	}
}

// lacksOnly reports whether the primary would serve, but that one secondary of two has no session. Its server may be starting.
func (p *primary) lacksOnly(f *follower) bool {
	inSession := func(other *follower) bool { return other.learner == nil && other.state == streaming }
	return p.trust.trusted && f.state < replaying && slices.ContainsFunc(p.followers, inSession)
}

// timeCommit follows one change at a time until all copies have it. Where that takes long for
// any reason, the copies drift far apart too, so the server is told. A wait that ends in a drop does not count.
func (p *primary) timeCommit(timed bool) {
	committed, _ := p.consent()
	switch t := &p.commit; {
	case !timed:
		*t = lag{}
	case committed < t.awaited:
		t.waited += TickEvery
	default:
		if t.waited > 0 {
			p.Host.NoteLag(t.waited)
		}
		*t = lag{awaited: p.lastOrdered}
	}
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
