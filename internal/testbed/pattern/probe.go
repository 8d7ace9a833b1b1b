package pattern

import (
	"time"

	"golang.org/x/time/rate"

	"causeway/internal/cluster"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// prober models a node's link monitor: its rotation, samples and sweeps.
type prober struct {
	// turns is its links in the order that it visits them. Those that never fail are nil.
	turns   []*end
	next    int
	role    cluster.Role
	pace    link.Pace
	roundAt time.Duration
	// sampleAt is when a silent link makes it visit a few more, or zero.
	sampleAt, sampleAfter time.Duration

	lastChanged cluster.NodeID
	changedAt   time.Duration
	sweepWanted bool
	sweepAfter  time.Duration
	sweeps      *rate.Limiter
	// troubled counts the links that have their own schedule of tests.
	troubled int
}

// arrange deals a node's links to its rotation.
func (w *World) arrange(id cluster.NodeID, ends []*end) {
	n := &w.nodes[id]
	links, role := w.p.Servers, cluster.Gateway
	if id < w.p.Gateway(0) {
		links, role = w.p.Gateways, cluster.Server
	}
	n.role, n.pace = role, link.PaceOf(role, w.size(), w.p.Servers, w.p.Gateways)
	n.turns, n.roundAt = make([]*end, links), w.upTo(timing.Round)
	n.sweeps = rate.NewLimiter(rate.Limit(n.pace.SweepRate()), link.SweepBurst*links)
	copy(n.turns, ends)
	w.rand.Shuffle(links, func(i, j int) { n.turns[i], n.turns[j] = n.turns[j], n.turns[i] })
}

// monitor sends a node's probes of the last Tick.
func (w *World) monitor(n *node) {
	visit := func(count int, at time.Duration, onlyUsed bool) {
		for range min(count, len(n.turns)) {
			n.next = (n.next + 1) % len(n.turns)
			if e := n.turns[n.next]; e != nil && (e.serves || !onlyUsed) {
				e.visit(at)
			}
		}
	}
	if n.roundAt <= w.now {
		gateways, others := n.pace.Batch(n.troubled)
		if n.role == cluster.Server {
			visit(gateways, n.roundAt, n.pace.Large)
		} else {
			visit(others, n.roundAt, false)
		}
		w.readKeepalives(n)
		n.roundAt = max(n.roundAt, w.now-Tick) + timing.Round*3/4 + w.upTo(timing.Round/2)
	}
	if at := n.sampleAt; at != 0 && at <= w.now {
		if n.sampleAt = 0; at >= n.sampleAfter {
			visit(link.SampleSize, at, false)
			n.sampleAfter = at + time.Second
		}
	}
	if n.sweepWanted && w.now >= n.sweepAfter && n.sweeps.AllowN(time.Unix(0, int64(w.now)), len(n.turns)) {
		n.sweepWanted, n.sweepAfter = false, w.now+time.Duration(len(n.turns))*link.SweepRest
		for k, e := range n.turns {
			if e != nil {
				e.sweep(w.now + w.sweepDelay(k))
			}
		}
	}
}

// readKeepalives has a node probe the links whose keepalives have failed.
func (w *World) readKeepalives(n *node) {
	for _, e := range n.turns {
		if e == nil || n.roundAt < e.keepaliveAt+timing.Queue {
			continue
		}
		if truth := e.pair.truth; truth == cluster.Cut || truth == cluster.Impaired && w.rand.IntN(4) > 0 {
			e.probe(n.roundAt)
		}
		e.keepaliveAt += timing.Keepalive
	}
}

// used puts off both ends' keepalives.
func (l *pair) used(at time.Duration) {
	l.ends[0].keepaliveAt, l.ends[1].keepaliveAt = at+timing.Keepalive, at+timing.Keepalive
}

func (w *World) size() int { return w.p.Servers + w.p.Gateways + managers }

// sweepDelay is how long a sweep takes to reach its kth link.
func (w *World) sweepDelay(k int) (delay time.Duration) {
	nodes := w.size()
	for batch := link.SweepBatch(nodes, 0, false); k >= batch; batch = link.SweepBatch(nodes, batch, false) {
		k, delay = k-batch, delay+link.SweepPace
	}
	return delay
}

// visit probes a link, unless the far end was using it a moment ago.
func (e *end) visit(at time.Duration) {
	if !e.serves || at-e.visitedAt >= 2*timing.Round || e.heardAt <= e.visitedAt {
		e.probe(at)
	}
	e.visitedAt = at
}

// probe plans a probe, unless one is due sooner.
func (e *end) probe(at time.Duration) {
	if e.known == cluster.Up && (e.probeAt == 0 || at < e.probeAt) {
		e.probeAt = at
	}
}

// sweep is a probe that also redials a link that is cut.
func (e *end) sweep(at time.Duration) {
	if e.probe(at); e.known != cluster.Up {
		e.testAt = min(e.testAt, at)
	}
}

func (n *prober) cellChanged(far cluster.NodeID, now time.Duration) {
	if n.troubled > link.SampleSize || n.lastChanged != 0 && n.lastChanged != far && now-n.changedAt < link.Together {
		n.sweepWanted = true
	}
	n.lastChanged, n.changedAt = far, now
}

// troubleGap is the time between a node's tests of one link in trouble.
func (w *World) troubleGap(n *node) time.Duration { return link.TroubleGap(w.size(), n.troubled) }

// watch moves one end's knowledge of its link on by a Tick.
func (w *World) watch(n *node, l *pair, e *end) {
	troubled := e.shown != cluster.Up || e.silentAt != 0 || w.now < e.probationUntil
	if troubled && !e.troubled {
		n.troubled++
	} else if !troubled && e.troubled {
		n.troubled--
	}
	e.troubled = troubled
	if l.truth == cluster.Up {
		e.heardAt = w.now
	}

	if e.known != cluster.Up {
		w.redial(n, l, e)
		return
	}
	if e.calls {
		e.probe(w.now)
	} else if troubled && w.now >= e.testAt {
		e.probe(w.now)
		e.testAt = w.now + w.troubleGap(n)
	}
	if at := e.probeAt; at != 0 && at <= w.now {
		if l.truth == cluster.Up {
			l.used(at)
		}
		if e.probeAt = 0; l.truth != cluster.Up && e.silentAt == 0 {
			e.silentAt = max(at, l.changedAt)
			e.sentAt, e.resendAt, e.invited = e.silentAt, e.silentAt+leastRTO, false
			e.failedAs = l.truth
			e.cutAt = e.silentAt + timing.Cut + w.upTo(100*time.Millisecond)
			if n.sampleAt == 0 {
				n.sampleAt = e.silentAt + 150*time.Millisecond
			}
		}
	}
	switch {
	case e.silentAt == 0:
	case e.resends(w.now) && l.truth == cluster.Up:
		// A fault too short to be called a cut still counts towards a relapse.
		if w.now >= e.cutAt-200*time.Millisecond {
			w.notice(e, cluster.Cut)
			w.notice(e, cluster.Up)
		}
		e.silentAt = 0
	case w.now >= e.cutAt:
		w.notice(e, e.failedAs)
		e.silentAt, e.testAt = 0, w.now
	}
}

func (w *World) redialGap(n *node) time.Duration { return max(600*time.Millisecond, w.troubleGap(n)) }

// leastRTO is when TCP first sends an unanswered probe again. Each wait after that is as long as all before it.
const leastRTO = 207 * time.Millisecond

// resends reports whether TCP has sent the unanswered probe again in the last Tick.
func (e *end) resends(now time.Duration) bool {
	if now < e.resendAt {
		return false
	}
	e.resendAt += e.resendAt - e.sentAt
	return true
}

// redial looks for a heal, at first only by TCP's retransmissions. An end that gets through with a dial shows the other.
func (w *World) redial(n *node, l *pair, e *end) {
	if e.resends(w.now) && l.truth == cluster.Up {
		w.notice(e, cluster.Up)
		return
	}
	if w.now < e.testAt || !e.invited && w.now < e.sentAt+link.KeepFor(n.troubled) {
		return
	}
	if l.truth != cluster.Up {
		gap := w.redialGap(n)
		e.known, e.testAt = l.truth, w.now+gap*3/4+w.upTo(gap/2)
		return
	}
	// Calls have a detour by now, so every handshake waits its turn.
	if !n.handshakes.AllowN(time.Unix(0, int64(w.now)), 1) {
		e.testAt = w.now + w.upTo(time.Duration(n.troubled+1)*time.Second/link.IdleRate)
		return
	}
	w.notice(e, cluster.Up)
	n.cellChanged(e.far, w.now)
	for k := range l.ends {
		l.ends[k].testAt, l.ends[k].invited = w.now, true
	}
}

func (w *World) notice(e *end, cell cluster.Cell) {
	if cell == cluster.Up {
		e.healedAt, e.probationUntil = w.now, w.now+min(time.Second<<(2*min(e.strikes, 2)), 16*time.Second)
		e.strikes++
	} else {
		e.relapsed = e.healedAt > 0 && w.now < e.healedAt+10*time.Second
		if w.rand.IntN(20) == 0 { // a detour that is slow to find
			e.routeAt = w.now + w.upTo(500*time.Millisecond)
		}
	}
	e.known = cell
}
