package server

import (
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"causeway/internal/base/median"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/timing"
)

// A unit drops a late copy quickly (replica/spare.go). Each drop costs a resync, which adds load, so it must
// not feed on overload. The patience therefore follows the median time of a change, which an overload moves and a hiccup
// does not. None of this bears on safety. journal/design/quick-drops.md has the measurements.

const (
	// A ping may stay unanswered for medianTimes the median, less medianRebate. That is timing.MinPatience at the least median.
	medianTimes, medianRebate = 12, 8 * time.Millisecond
	// lookAgain is how often a server that is not yet overdue is looked at. The link's own ticks are out of step with these.
	lookAgain = time.Millisecond
	// lagTimes is how many times this server's own longest recent delay a copy may lag.
	lagTimes = 3
	// leastWavering is the least excuse of a server that wavers. Its clients have then just waited for most of a frame, twice.
	leastWavering = 75 * time.Millisecond
)

// spares is what a server keeps for all such units.
type spares struct {
	// usualChange is the median time in which their followers answer a change.
	usualChange median.Steady
	races       *rate.Limiter
	portFinding atomic.Pointer[portFinding]
	// toldOfSilenceUntil is when the last hint of a silent primary lapses, on the adviser's clock.
	toldOfSilenceUntil atomic.Int64
}

func (sp *spares) init() { sp.races = rate.NewLimiter(raceRate, raceBurst) }

// noteTook takes a follower's answer to a change that was sent at some time. The unit is locked.
func (st *stream) noteTook(sent time.Duration) {
	s := st.u.s
	s.spares.usualChange.Add(s.adviser.now() - sent)
}

// pingPatience is how long a server may leave a ping unanswered.
func (sp *spares) pingPatience() time.Duration {
	return min(medianTimes*sp.usualChange.Value()-medianRebate, timing.MaxPatience)
}

func (h host) LagPatience() time.Duration {
	w := &h.s.watchdog
	return max(wire.LeastLag, 2*h.s.spares.pingPatience(), lagTimes*max(w.late.worst(), w.diskPauses.worst()))
}

// Overdue is quicker than LagPatience, since silence says more than a late disk does.
func (p *partner) Overdue() bool { return p.isSilentFor(p.spares.pingPatience()) }

// MayBeLost comes before Overdue where the patience is long. The request's round trips then pass during the rest, which the leader waits out.
func (p *partner) MayBeLost() bool {
	patience := p.spares.pingPatience()
	if p.standIn.s.member.View().Level >= cluster.SilenceLevel {
		patience = min(patience, max(patience, wire.Hiccup)/2)
	}
	return p.isSilentFor(patience)
}

// isSilentFor gives an operator who has asked for more patience that.
func (p *partner) isSilentFor(patience time.Duration) bool {
	e := p.main.Evidence()
	switch asked := p.patience(); {
	case p.refuses.Load():
		return true
	case asked > timing.Stall && e.Unanswered < asked:
		return false
	}
	return e.MissedPing() && e.Unanswered >= patience // a machine that hiccups has a mute kernel too
}

func (p *partner) silence() wire.Silence {
	refusedAt := time.Duration(p.refusedAt.Load())
	if refusedAt != 0 && time.Since(p.origin)-refusedAt < wire.Hiccup && !p.Back() {
		return wire.Silence{Refuses: true}
	}
	silence := wire.Silence{For: p.main.Evidence().Unanswered}
	if patience := p.spares.pingPatience(); patience > wire.Hiccup/2 {
		silence.Patience = patience
	}
	return silence
}

func (p *partner) Wavers() bool {
	e := p.main.Evidence()
	if e.Excuse < leastWavering || e.Unanswered >= e.Excuse || e.Mute || p.refuses.Load() {
		return false
	}
	s := p.standIn.s
	deputy := s.partner(p.Deputy())
	return deputy == nil || !p.spares.portsAreWide(s.ctx, deputy) // otherwise it has only had hiccups
}

// watchPing runs when a server misses a ping. While that server is overdue, the units that wait for it look at
// their rules far more often than they tick. When it answers, those that have dropped it begin to fill it at once.
func (s *Server) watchPing(n *cluster.Node, p *partner) {
	if !p.watched.CompareAndSwap(false, true) {
		return
	}
	defer p.watched.Store(false)
	answered, stepped := p.main.NextAnswer(), false
	for began := time.Now(); time.Since(began) < timing.Retry; {
		pause := timing.Tick
		if p.MayBeLost() {
			stepped = s.stepWaiting(n.ID) || stepped
		} else if p.main.Owes() && time.Since(began) < wire.Hiccup {
			pause = lookAgain
		}
		select {
		case <-answered:
			if stepped {
				s.stepShared(n.ID)
			}
			return
		case <-s.ctx.Done():
			return
		case <-time.After(pause):
		}
	}
}

// stepWaiting has the units that may drop a server's copy quickly look at their rules, if clients wait for them or soon will.
// It reports whether there are any.
func (s *Server) stepWaiting(id cluster.NodeID) (some bool) {
	w := &s.watchdog
	w.mu.Lock()
	units := slices.Clone(w.units)
	w.mu.Unlock()
	s.asker.batches.run(func() {
		for _, u := range append(units, s.tails.listed()...) {
			if rec := u.record(); rec.MayDropQuickly() && rec.Current(id) {
				u.do(func(r *replica.Replica) { r.Step(time.Now()) })
				some = true
			}
		}
	})
	return some
}
