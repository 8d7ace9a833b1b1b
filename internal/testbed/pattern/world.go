package pattern

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// Tick is the time between a World's steps.
const Tick = 100 * time.Millisecond

const managers = 3

// World models how a fleet's nodes notice a pattern and report it. It has no
// sockets, and the same pattern always gives the same reports.
//
// The timings follow the link layer's. An end calls a link cut 300 to 400 ms after
// a probe of it goes unanswered. Only the gateway's end of a busy link probes at
// once. Any other waits for its turn, a manager's request, its node's own sweep, or a keepalive.
// The more of a node's links are in trouble, the less often each is tested. A link
// that fails again within 10 s stays impaired for 3 s. A lossy link fails every probe, and three keepalives in four.
type World struct {
	p     *Pattern
	rand  *rand.Rand
	now   time.Duration
	nodes []node // by ID
	pairs []*pair
	// troubledEvery is the time between the reports of a node with a bad link.
	troubledEvery time.Duration
}

type node struct {
	cells cluster.Cells
	// shared is set while a report holds cells, so a change must copy them first.
	shared, changed bool
	// ends are the node's ends of the links that ever fail.
	ends       map[cluster.NodeID]*end
	dead, mute bool
	// slow is what the server has found, and saidSlow what it last reported.
	slow, saidSlow bool
	choked         bool // at any time so far
	bad            int
	noRoute        []cluster.NodeID
	prober
	seq               uint64
	limit, handshakes *rate.Limiter
	reportAt, late    time.Duration
	mail              []letter
}

type letter struct {
	at     time.Duration
	report wire.Report
}

type pair struct {
	cuts  []*Cut
	phase float64
	busy  bool
	truth cluster.Cell
	// changedAt is when the truth last changed.
	changedAt time.Duration
	ends      [2]end
}

type end struct {
	pair      *pair
	self, far cluster.NodeID
	// known is the truth as last noticed, and shown what the node reports.
	known, shown cluster.Cell
	// calls is set at the gateway's end of a busy link, and serves at the server's.
	calls, serves bool
	// heardAt is when the link last worked, and visitedAt when it last had its turn.
	heardAt, visitedAt time.Duration
	// keepaliveAt is when its kernel next sends a keepalive.
	keepaliveAt time.Duration
	// probeAt is when its next probe is due. One sent at silentAt is unanswered,
	// and shows a cut at cutAt. The first two are zero if there is no such probe.
	probeAt, silentAt, cutAt time.Duration
	// That probe went at sentAt, into a link that was failedAs, and TCP next sends it at resendAt.
	// The end waits for that, rather than dial, unless the far end has dialled and so invited it.
	sentAt, resendAt time.Duration
	failedAs         cluster.Cell
	invited          bool
	// A troubled link is next tested at testAt. It stays so for a while after each of its strikes.
	troubled               bool
	testAt, probationUntil time.Duration
	strikes                int
	// routeAt is when it finds a detour, if there is one. An idle end looks for
	// one only from seekFrom until seekUntil.
	routeAt, seekFrom, seekUntil time.Duration
	// healedAt is when its last fault ended, and relapsed whether that was soon after another.
	healedAt time.Duration
	relapsed bool
	noRoute  bool
}

// NewWorld returns a pattern's world at time zero, with every link known to be up.
func NewWorld(p *Pattern) *World {
	share, troubledEvery := wire.ReportPace(p.Servers + p.Gateways)
	w := &World{
		p: p, rand: rand.New(rand.NewPCG(p.Seed, 2)), nodes: make([]node, 1+p.Servers+p.Gateways),
		troubledEvery: troubledEvery,
	}
	var servers, gateways []cluster.NodeID
	var toServers, toGateways cluster.Cells
	for i := range p.Servers {
		servers = append(servers, p.Server(i))
		toServers.Set(p.Server(i), cluster.Up)
	}
	for j := range p.Gateways {
		gateways = append(gateways, p.Gateway(j))
		toGateways.Set(p.Gateway(j), cluster.Up)
	}
	redials, burst := link.RedialRate(w.size(), 0)
	for _, id := range slices.Concat(servers, gateways) {
		w.nodes[id] = node{
			cells: toGateways, shared: true, ends: map[cluster.NodeID]*end{},
			limit:      rate.NewLimiter(rate.Limit(share), wire.Burst),
			handshakes: rate.NewLimiter(rate.Limit(redials), int(burst)),
			reportAt:   w.upTo(wire.ReportEvery), late: w.upTo(p.Late),
		}
		if id >= p.Gateway(0) {
			w.nodes[id].cells = toServers
		}
	}

	pairs := map[[2]cluster.NodeID]*pair{}
	involve := func(servers, gateways []cluster.NodeID, c *Cut) {
		for _, s := range servers {
			for _, g := range gateways {
				l := pairs[[2]cluster.NodeID{s, g}]
				if l == nil {
					l = &pair{phase: w.rand.Float64(), busy: w.rand.Float64() < p.Busy, truth: cluster.Up}
					l.ends = [2]end{{self: s, far: g, known: cluster.Up, shown: cluster.Up}, {self: g, far: s, known: cluster.Up, shown: cluster.Up}}
					l.ends[0].pair, l.ends[1].pair = l, l
					l.used(w.upTo(timing.Keepalive) - timing.Keepalive)
					l.ends[0].serves, l.ends[1].calls = l.busy, l.busy
					w.nodes[s].ends[g], w.nodes[g].ends[s] = &l.ends[0], &l.ends[1]
					pairs[[2]cluster.NodeID{s, g}], w.pairs = l, append(w.pairs, l)
				}
				if c != nil {
					l.cuts = append(l.cuts, c)
				}
			}
		}
	}
	for i := range p.Cuts {
		involve(p.Cuts[i].Servers, p.Cuts[i].Gateways, &p.Cuts[i])
	}
	for _, o := range append([]Outage{p.Choked}, p.Dead...) {
		for i, id := range o.Nodes {
			if id < p.Gateway(0) {
				involve(o.Nodes[i:i+1], gateways, nil)
			} else {
				involve(servers, o.Nodes[i:i+1], nil)
			}
		}
	}
	for id := range w.nodes {
		if ends := w.nodes[id].ends; len(ends) > 0 {
			w.arrange(cluster.NodeID(id), slices.SortedFunc(maps.Values(ends), func(a, b *end) int { return cmp.Compare(a.far, b.far) }))
		}
	}
	return w
}

func (w *World) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

// Step advances a Tick, delivers the reports that arrive, and returns the time.
func (w *World) Step(deliver func(now time.Duration, from cluster.NodeID, r wire.Report)) time.Duration {
	w.now += Tick
	for i := range w.nodes {
		w.nodes[i].dead, w.nodes[i].mute, w.nodes[i].slow = false, false, false
	}
	w.during(w.p.Dead, func(n *node) { n.dead = true })
	w.during([]Outage{w.p.Choked}, func(n *node) { n.dead, n.choked = true, true })
	w.during(w.p.Mute, func(n *node) { n.mute = true })
	w.during(w.p.Slow, func(n *node) { n.slow = true })
	for i := range w.nodes {
		if n := &w.nodes[i]; len(n.turns) > 0 && !n.dead {
			w.monitor(n)
		}
	}
	for _, l := range w.pairs {
		w.stepPair(l)
	}
	for id := 1; id < len(w.nodes); id++ {
		n := &w.nodes[id]
		w.report(n)
		for ; len(n.mail) > 0 && n.mail[0].at <= w.now; n.mail = n.mail[1:] {
			deliver(w.now, cluster.NodeID(id), n.mail[0].report)
		}
	}
	return w.now
}

func (w *World) during(outages []Outage, f func(*node)) {
	for _, o := range outages {
		if o.has(w.now) {
			for _, id := range o.Nodes {
				f(&w.nodes[id])
			}
		}
	}
}

// Sweep carries out a classifier's requests for probes.
func (w *World) Sweep(sweeps map[cluster.NodeID][]cluster.NodeID) {
	for id := range w.nodes {
		n := &w.nodes[id]
		named, asked := sweeps[cluster.NodeID(id)]
		if asked && len(named) == 0 && !n.mute {
			n.reportAt = min(n.reportAt, w.now+n.late)
		}
		for k, far := range named {
			e := n.ends[far]
			if e == nil || n.mute {
				continue
			}
			e.sweep(w.now + n.late + w.sweepDelay(k))
			if e.shown != cluster.Up {
				if w.now >= e.seekUntil {
					e.seekFrom = w.now + n.late + 200*time.Millisecond
				}
				e.seekUntil = w.now + n.late + 2*time.Second
			}
		}
	}
}

// Felt reports whether a link with live I/O lies within a verdict's fault.
func (w *World) Felt(v cluster.Verdict) bool {
	in := func(ids []cluster.NodeID, id cluster.NodeID) bool { return len(ids) == 0 || slices.Contains(ids, id) }
	return v.Kind == cluster.VerdictSlow || slices.ContainsFunc(w.pairs, func(l *pair) bool {
		return l.busy && in(v.Servers, l.ends[0].self) && in(v.Gateways, l.ends[1].self)
	})
}

func (w *World) truth(l *pair) cluster.Cell {
	if w.nodes[l.ends[0].self].dead || w.nodes[l.ends[1].self].dead {
		return cluster.Cut
	}
	for _, c := range l.cuts {
		if !c.has(w.now) {
			continue
		}
		if period := c.Down + c.Up; c.Down > 0 {
			t := w.now - c.From
			if c.Scattered {
				t += time.Duration(l.phase * float64(period))
			}
			if t%period >= c.Down {
				continue
			}
		}
		if c.Lossy {
			return cluster.Impaired
		}
		return cluster.Cut
	}
	return cluster.Up
}

func (w *World) stepPair(l *pair) {
	was := l.truth
	if l.truth = w.truth(l); l.truth != was {
		l.changedAt = w.now
	}
	for k := range l.ends {
		e := &l.ends[k]
		n := &w.nodes[e.self]
		if !n.dead {
			w.watch(n, l, e)
		}
		shown := e.known
		if shown == cluster.Up && e.relapsed && w.now < e.healedAt+3*time.Second {
			shown = cluster.Impaired
		}
		if shown != e.shown {
			w.show(n, e, shown)
		}
		seeking := e.calls || e.seekFrom <= w.now && w.now < e.seekUntil
		if noRoute := e.known != cluster.Up && seeking && (w.nodes[e.far].dead || w.now < e.routeAt); noRoute != e.noRoute {
			e.noRoute, n.changed = noRoute, true
			if noRoute {
				n.noRoute = append(slices.Clip(n.noRoute), e.far)
			} else {
				n.noRoute = slices.DeleteFunc(slices.Clone(n.noRoute), func(id cluster.NodeID) bool { return id == e.far })
			}
		}
	}
}

func (w *World) show(n *node, e *end, cell cluster.Cell) {
	if cell == cluster.Up {
		n.bad--
	} else if e.shown == cluster.Up {
		n.bad++
	}
	if e.shown == cluster.Up || cell == cluster.Cut {
		n.cellChanged(e.far, w.now)
	}
	if n.shared {
		n.cells, n.shared = slices.Clone(n.cells), false
	}
	n.cells.Set(e.far, cell)
	e.shown, n.changed = cell, true
}

// report keeps to a member's pace.
func (w *World) report(n *node) {
	if n.dead || !n.changed && n.slow == n.saidSlow && w.now < n.reportAt || !n.limit.AllowN(time.Unix(0, int64(w.now)), 1) {
		return
	}
	n.changed, n.shared, n.reportAt = false, true, w.now+wire.ReportEvery
	if n.bad > 0 {
		n.reportAt = w.now + w.troubledEvery
	}
	n.seq++
	n.saidSlow = n.slow
	if !n.mute && w.rand.Float64() >= w.p.Lost {
		r := wire.Report{Joined: 1, Seq: n.seq, Cells: n.cells, NoRoute: n.noRoute, Lead: timing.Cut}
		if n.slow {
			r.Status.Slow = &wire.Slowness{Link: n.choked}
		}
		n.mail = append(n.mail, letter{w.now + n.late, r})
	}
}
