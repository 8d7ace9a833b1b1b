package link

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
)

// monitor keeps the cells of a row or column fresh on a fixed budget. It visits
// a few links each round. A silent link makes it sample a few more, and two
// changes close together make it sweep them all: so a whole bad row is found
// within a second, while one dead node does not set every row sweeping.
type monitor struct {
	kick chan struct{}

	mu    sync.Mutex
	peers []*Peer
	// A server's links to gateways have a rotation of their own.
	gateways, others rotation
	sampling         bool
	sweeping         []*Peer

	lastChanged string
	changedAt   time.Duration
	sweepWanted bool
	sweepAfter  time.Duration
	sweeps      budget
}

// rotation is some links that are visited in turn.
type rotation struct {
	peers []*Peer
	next  int
}

func (r *rotation) appendNext(to []*Peer, count int) []*Peer {
	for range min(count, len(r.peers)) {
		r.next = (r.next + 1) % len(r.peers)
		to = append(to, r.peers[r.next])
	}
	return to
}

// Monitor sets the nodes whose Cell, on the Main lane, is kept fresh even with no calls.
func (n *Node) Monitor(names []string) {
	peers := n.mainPeers(names)
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	var gateways, others []*Peer
	for _, p := range peers {
		if n.servesGateway(p) {
			gateways = append(gateways, p)
		} else {
			others = append(others, p)
		}
	}
	m := &n.monitor
	m.mu.Lock()
	old := m.peers
	m.peers, m.gateways.peers, m.others.peers = peers, gateways, others
	m.mu.Unlock()

	dropped := make(map[*Peer]bool, len(old))
	for _, p := range old {
		dropped[p] = true
	}
	var added []*Peer
	for _, p := range peers {
		if !dropped[p] {
			// A gateway needs its own connection to a server, and one serves as evidence for both.
			patient := n.servesGateway(p)
			p.update(func() {
				if p.monitored = true; patient {
					p.expectedBy = p.clock + time.Second + time.Duration(n.size())*2*time.Second/IdleRate
				}
			})
			if !patient {
				added = append(added, p)
			}
		}
		dropped[p] = false
	}
	for p, gone := range dropped {
		if gone {
			p.update(func() { p.monitored = false })
		}
	}
	m.sweep(added)
}

func (n *Node) servesGateway(p *Peer) bool {
	to, _ := n.lookUp(p.name)
	return to.Role == cluster.Gateway && n.self.Role == cluster.Server
}

// Sweep probes the direct links to these nodes soon, or to every monitored node
// if none is named. It does not wait: Changed signals what it finds.
func (n *Node) Sweep(names ...string) {
	m := &n.monitor
	peers := n.mainPeers(names)
	if len(names) == 0 {
		m.mu.Lock()
		peers = m.peers
		m.mu.Unlock()
	}
	m.sweep(peers)
}

func (n *Node) mainPeers(names []string) (peers []*Peer) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if name != n.self.Name {
			peers = append(peers, n.Peer(name, Main))
		}
	}
	return peers
}

func (m *monitor) sweep(peers []*Peer) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.enqueue(peers)
	wait.Signal(m.kick)
}

func (m *monitor) enqueue(peers []*Peer) {
	queued := m.sweeping
	for _, p := range peers {
		if !slices.Contains(queued, p) {
			m.sweeping = append(m.sweeping, p)
		}
	}
}

func (m *monitor) suspected() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sampling = true
	wait.Signal(m.kick)
}

func (m *monitor) cellChanged(name string, now time.Duration, amongMany bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if amongMany || m.lastChanged != "" && m.lastChanged != name && now-m.changedAt < Together {
		m.sweepWanted = true
		wait.Signal(m.kick)
	}
	m.lastChanged, m.changedAt = name, now
}

func (n *Node) troubleGap() time.Duration {
	return PaceOf(n.size(), 0).TroubleGap(int(n.counts.troubled.Load()), n.lateness())
}

func (n *Node) runMonitor() {
	m := &n.monitor
	timer := time.NewTimer(never)
	defer timer.Stop()
	var roundAt, sampleAfter, batchAt time.Duration
	for {
		select {
		case <-timer.C:
		case <-m.kick:
		case <-n.ctx.Done():
			return
		}
		now, size, strain := n.now(), n.size(), n.strain()
		var routine, swept []*Peer
		m.mu.Lock()
		var visits Pace
		pace := PaceOf(size, len(m.gateways.peers))
		if now >= roundAt {
			visits, roundAt = pace, now+jitter(Round+4*n.lateness())
			if len(m.gateways.peers) > 0 {
				visits.Others = (pace.Others + 1) / 2
			}
			if n.starved() || n.counts.troubled.Load() > SampleSize {
				visits.Gateways = pace.Others
			}
		}
		if m.sampling && now >= sampleAfter && !n.starved() {
			visits, sampleAfter = Pace{visits.Gateways + SampleSize, visits.Others + SampleSize}, now+time.Second
		}
		m.sampling = false
		routine = m.others.appendNext(m.gateways.appendNext(routine, visits.Gateways), visits.Others)
		if row := float64(len(m.peers)); m.sweepWanted && now >= m.sweepAfter && m.sweeps.take(now, pace.SweepRate(), row, SweepBurst*row) {
			m.sweepWanted, m.sweepAfter = false, now+time.Duration(len(m.peers))*(SweepRest+n.lateness())
			m.enqueue(m.peers)
		}
		if now >= batchAt && len(m.sweeping) > 0 {
			count := min(SweepBatch, len(m.sweeping))
			swept, m.sweeping, batchAt = m.sweeping[:count], m.sweeping[count:], now+time.Duration(strain*float64(SweepPace))
		}
		if len(m.sweeping) > 0 {
			timer.Reset(batchAt - now)
		} else if len(m.peers) > 0 {
			timer.Reset(roundAt - now)
		}
		m.mu.Unlock()

		n.outbox.cork()
		for _, p := range routine {
			p.update(p.visit)
		}
		for _, p := range swept {
			p.update(p.redialSoon)
		}
		n.outbox.uncork()
	}
}

// visit probes a link, unless it is in trouble and so has its own schedule, or
// the peer dialled it and is using it now, and so is watching it more closely,
// or the peer is about to dial it.
func (p *Peer) visit() {
	w := p.witness()
	inUse := false
	if w != nil && w.accepted {
		flushes := w.flushes.Load()
		inUse = flushes-w.flushesAtVisit > probeFlushes && p.clock-p.visitedAt < 2*Round
		w.flushesAtVisit = flushes
	}
	expected := w == nil && p.Cell() == cluster.Unknown && p.clock < p.expectedBy
	p.check, p.visitedAt = p.outage == nil && !inUse && !expected, p.clock
}
