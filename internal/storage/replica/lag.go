package replica

import (
	"slices"
	"time"
)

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
