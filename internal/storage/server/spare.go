package server

import (
	"slices"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/storage/replica"
)

// A unit that can spare a copy drops a late one quickly (replica/spare.go). Each drop costs a resync, which adds load, so
// it must not feed on overload. The patience grows with the delays that this server has lately seen, and a partner
// that is dropped again and again stays out for longer each time. None of this bears on safety.

const (
	leastLag = 2 * replica.TickEvery
	// lagTimes is how many times the longest recent delay a copy may lag.
	lagTimes = 3
	// A partner stays out for a time that doubles between these, unless it has since been in for the longest.
	firstHoldOff, lastHoldOff = time.Second, 30 * time.Second
)

func (h host) NoteLag(lag time.Duration) { h.s.watchdog.lags.note(lag) }

func (h host) LagPatience() time.Duration {
	w := &h.s.watchdog
	return max(leastLag, lagTimes*max(w.late.worst(), w.diskPauses.worst(), w.lags.worst()))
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
	patience := max(p.lagPatience()/2, p.patience())
	return e.Suspect() && e.Unanswered >= patience || hinted && e.Unanswered >= patience/2
}

// noteOverdue runs when a link begins to be.
func (s *Server) noteOverdue(n *cluster.Node, p *partner) {
	s.spawn(func() { s.stepWaiting(n.ID) })
	s.tryPort(n, p)
}

func (p *partner) Steady() bool { return p.holdOff.over() }

// holdOff keeps a partner's stale copies from counting again.
type holdOff struct {
	mu     sync.Mutex
	length time.Duration
	until  time.Time
}

// begin does nothing during a hold-off, since one silence brings many units' requests.
func (h *holdOff) begin() {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch in := time.Since(h.until); {
	case in < 0:
		return
	case in >= lastHoldOff:
		h.length = firstHoldOff
	default:
		h.length = min(2*h.length, lastHoldOff)
	}
	h.until = time.Now().Add(h.length)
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
