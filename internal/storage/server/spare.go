package server

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
)

// A unit that can spare a copy drops a late one quickly (replica/spare.go). Each drop costs a resync, which adds load, so
// it must not feed on overload. The patience grows with the delays that this server has lately seen, and a partner
// that is dropped again and again stays out for longer each time. None of this bears on safety.

const (
	// lagTimes is how many times the longest recent delay a copy may lag.
	lagTimes = 3
	// A partner stays out for a time that doubles between these, unless it has since been in for the longest.
	firstHoldOff, lastHoldOff = 2 * time.Second, 30 * time.Second
)

// spares is what a server keeps for all such units.
type spares struct {
	lags  lags
	races *rate.Limiter
}

func (sp *spares) init() {
	sp.races, sp.lags.usual.lasts = rate.NewLimiter(raceRate, raceBurst), lagsLast
}

// lags remembers how long changes have lately waited for copies. A queue that is growing at one server must not
// excuse itself. So the longest wait counts for its own server only once it has lasted, or another has matched it.
type lags struct {
	usual pauses

	mu      sync.Mutex
	longest time.Duration
	of      cluster.NodeID
	since   time.Time
}

// lagsLast is how long that takes, and the least for which a wait then counts. An overload keeps bringing
// new ones, and with a longer memory a fault that came seconds after a burst was found late.
const lagsLast = 500 * time.Millisecond

func (l *lags) note(id cluster.NodeID, lag time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.settle()
	switch {
	case id == l.of:
		l.longest = max(l.longest, lag)
	case lag > max(l.longest, l.usual.worst()):
		l.usual.note(l.longest)
		l.longest, l.of, l.since = lag, id, time.Now()
	default:
		l.usual.note(lag)
	}
}

func (l *lags) excuse(id cluster.NodeID) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.settle()
	if id == l.of {
		return l.usual.worst()
	}
	return max(l.usual.worst(), l.longest)
}

func (l *lags) settle() {
	age := time.Since(l.since)
	if age < lagsLast {
		return
	}
	if age < 2*lagsLast {
		l.usual.note(l.longest)
	}
	l.longest, l.of = 0, 0
}

func (h host) NoteLag(id cluster.NodeID, lag time.Duration) { h.s.spares.lags.note(id, lag) }

func (h host) LagPatience(id cluster.NodeID) time.Duration {
	w := &h.s.watchdog
	return max(wire.LeastLag, lagTimes*max(w.late.worst(), w.diskPauses.worst(), h.s.spares.lags.excuse(id)))
}

// Overdue is quicker than LagPatience, since silence says more than a late disk does. A gateway that hints has already
// waited half of it. The link's evidence allows for queues. An operator who has asked for more patience gets it.
func (p *partner) Overdue(hinted bool) bool {
	e := p.main.Evidence()
	switch {
	case p.refuses.Load():
		return true
	case !e.Overdue():
		return false
	}
	patience := p.silencePatience()
	return e.Suspect() && e.Unanswered >= patience || hinted && e.Unanswered >= patience/2
}

func (p *partner) silencePatience() time.Duration { return max(p.lagPatience(p.id)/2, p.patience()) }

// noteOverdue runs when a link begins to be.
func (s *Server) noteOverdue(n *cluster.Node, p *partner) {
	s.spawn(func() { s.stepWaiting(n.ID) })
	s.tryPort(n, p)
}

func (p *partner) Steady() bool { return p.holdOff.over() }

// noteAnswer tells a partner's holdOff what the log has done.
func (s *Server) noteAnswer(t replica.Topic, changed wire.Changed) {
	stale := func(u cluster.Unit) bool { return slices.Contains(u.StaleCopies(), t.Partner) }
	switch {
	case t.Kind == wire.Rejoin:
		s.partner(t.Partner).holdOff.rejoined()
	case t.Cause == wire.Overdue && t.Partner != s.id && slices.ContainsFunc(changed.Units, stale):
		s.partner(t.Partner).holdOff.dropped()
	}
}

// holdOff keeps a partner's stale copies from counting again, once it has been dropped twice in a short time. While a
// copy is out, the loss of both others stops its unit. So one hiccup keeps it out for no longer than its resync takes.
type holdOff struct {
	mu     sync.Mutex
	length time.Duration
	until  time.Time
	// out is set from a drop until the next rejoin, at inSince. One fault brings many units' drops.
	out     bool
	inSince time.Time
}

func (h *holdOff) rejoined() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.out && !time.Now().Before(h.until) {
		h.out, h.inSince = false, time.Now()
	}
}

func (h *holdOff) dropped() {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case h.out:
		return
	case time.Since(h.inSince) >= lastHoldOff:
		h.length = 0
	default:
		h.length = min(max(2*h.length, firstHoldOff), lastHoldOff)
	}
	h.out, h.until = true, time.Now().Add(h.length)
}

func (h *holdOff) over() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !time.Now().Before(h.until)
}

// stepWaiting has the units that wait for something, and can spare a server's copy, look at their rules ahead of their tick.
func (s *Server) stepWaiting(id cluster.NodeID) {
	w := &s.watchdog
	w.mu.Lock()
	units := slices.Clone(w.units)
	w.mu.Unlock()
	for _, u := range units {
		if rec := u.record(); rec.CanSpareOne() && rec.Current(id) {
			u.do(func(r *replica.Replica) { r.Step(time.Now()) })
		}
	}
}
