package verdict

import (
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/matrix"
)

const (
	// overdue is the age of a node's last report at which the next is late.
	overdue = wire.ReportEvery * 5 / 4
	// panelSize is how many probers are asked to look for a detour to a silent node. An idle link
	// would not look by itself, and asking every node would cause a storm.
	panelSize = 5
	// panelEvery is how often they are asked. It is less than a link's probe lasts.
	panelEvery = time.Second
	// lostFor is how long they must find none, since a detour takes time to find.
	lostFor = 500 * time.Millisecond
	// staleFor is how long most of a busy fleet may go on reporting links to a dead node as up. Idle links take
	// seconds to notice. One that has had a queue takes no silence for a cut until it forgets that, after 20 s.
	staleFor = 30 * time.Second
	// For starvedMemory after a sign of starvation, a node that is only late gets starvedPatience more.
	starvedMemory, starvedPatience = time.Minute, 6 * time.Second
)

// condition says whether something holds, and since when it has held without a break.
type condition struct {
	on    bool
	since time.Duration
}

func (s *condition) set(on bool, now time.Duration) {
	if !s.on {
		s.since = now
	}
	s.on = on
}

// liveness is what the classifier remembers of whether a node is alive.
type liveness struct {
	// missed: some node misses this one, and it has not reported since.
	// lost: the panel finds no route to it. back: a down node shows life.
	missed, lost, back condition
	// slow and quick are what a server reports of its speed.
	slow, quick condition
	// gone is set while this term sees for itself that the node is down, and
	// wasGone from then until the verdict is lifted.
	gone, wasGone bool
	panel         []*matrix.Node
	panelAt       time.Duration
	// askedAt is when it was last told to probe, and soughtAt when the others
	// were last told to probe it. seekEvery grows while it stays silent.
	askedAt, soughtAt, seekEvery time.Duration
	// Until excusedUntil, impaired links are put down to its having been away or restarted.
	excusedUntil time.Duration
	joined       cluster.Epoch
	// When it may next be asked, for a pending link, to sweep, to try the link again, and to report.
	widenAt, retestAt, hurryAt time.Duration
	inquiry                    inquiry
}

// testimony is what the reporters say of their direct links to one node.
type testimony struct {
	up, cut int
	late    int // those of cut that only find its process late
}

func (r *round) silent(n *matrix.Node) bool { return n.Report == nil || r.now-n.At >= overdue }

// accuses reports whether a reporter's link to n is bad.
func accuses(reporter, n *matrix.Node) bool {
	cell := reporter.Report.Cells.At(n.ID)
	return (cell == cluster.Cut || cell == cluster.Impaired) && independent(reporter, n)
}

// misses reports whether a reporter gets no answer from n, be it for the link or for n's process.
func misses(reporter, n *matrix.Node) bool {
	return accuses(reporter, n) || slices.Contains(reporter.Report.Late, n.ID) && independent(reporter, n)
}

// independent is false for a rack's own servers. They may be cut off together, so they don't speak against each other.
func independent(reporter, n *matrix.Node) bool {
	return n.Side != servers || reporter.Side != servers || n.Rack != reporter.Rack
}

func (r *round) testimony(n *matrix.Node) (t testimony) {
	for _, reporter := range r.reporters {
		if reporter.Report.Cells.At(n.ID) == cluster.Up {
			t.up++
		} else if misses(reporter, n) {
			t.cut++
			if !accuses(reporter, n) {
				t.late++
			}
		}
	}
	return t
}

// findReporters lists the nodes that are reporting, and returns those that anyone misses.
func (r *round) findReporters() nodeSet {
	missed := r.newSet()
	for _, side := range sides {
		for _, reporter := range r.m.Side(side) {
			if reporter.Removed || r.silent(reporter) {
				continue
			}
			r.reporters = append(r.reporters, reporter)
			r.noteStarved(reporter)
			for _, id := range slices.Concat(reporter.Report.NoRoute, reporter.Report.Late) {
				if n := r.m.Node(id); n != nil {
					missed[n.Side].Put(n.Index, true)
				}
			}
		}
	}
	rows := r.m.Rows()
	for i := range rows {
		for k, w := range rows[i].Bad {
			if missed[gateways][k] |= w; w != 0 {
				missed[servers].Put(i, true)
			}
		}
	}
	return missed
}

// noteStarved looks for a node that a reporter finds late, though it still reports and was not just down.
func (r *round) noteStarved(reporter *matrix.Node) {
	for _, id := range reporter.Report.Late {
		if n := r.m.Node(id); n != nil && !r.silent(n) && r.now >= r.lives[id].excusedUntil {
			r.starvedUntil = r.now + starvedMemory
		}
	}
}

// pollPanel keeps a node's panel looking for it. It reports whether most of
// them have no route, and when the newest of those said so.
func (r *round) pollPanel(n *matrix.Node, p *liveness) (lost bool, at time.Duration) {
	p.panel = slices.DeleteFunc(p.panel, func(w *matrix.Node) bool { return w.Removed || r.silent(w) || !misses(w, n) })
	ask := len(p.panel)
	if r.now-p.panelAt >= panelEvery {
		ask, p.panelAt = 0, r.now
	}
	// Each node's search starts elsewhere, to spread the work when a rack is lost.
	for k := 0; k < len(r.reporters) && len(p.panel) < panelSize; k++ {
		w := r.reporters[(k+int(n.ID)*panelSize)%len(r.reporters)]
		sharesMachine := func(o *matrix.Node) bool { return o.Machine() == w.Machine() }
		if misses(w, n) && !slices.ContainsFunc(p.panel, sharesMachine) {
			p.panel = append(p.panel, w)
		}
	}
	for _, w := range p.panel[ask:] {
		r.ask(w, n)
	}
	noRoute := 0
	for _, w := range p.panel {
		if slices.Contains(w.Report.NoRoute, n.ID) {
			noRoute, at = noRoute+1, max(at, w.At)
		}
	}
	return 2*noRoute > len(p.panel), at
}

// judgeLives decides which nodes are down, and which may be about to be.
func (r *round) judgeLives() {
	missed := r.findReporters()
	for _, side := range sides {
		for _, n := range r.m.Side(side) {
			if !n.Removed {
				r.judgeLiveness(n, missed.has(n))
			}
		}
	}
}

// judgeLiveness decides whether one node is down. It must have stopped reporting, but that alone proves
// nothing: other nodes must also fail to reach it. Until they have said so, its cells look just like a
// server or gateway fault, so they are kept from settling any verdict.
func (r *round) judgeLiveness(n *matrix.Node, missed bool) {
	p := &r.lives[n.ID]
	if n.Report != nil && n.At > p.missed.since {
		p.missed.on = false
	}
	p.missed.set(missed, r.now)
	at, committed := r.index[keyOf(cluster.VerdictDown, n)]
	suspect := missed && r.silent(n) && !r.leaderVouches(n)
	if !committed && n.Report != nil && r.silent(n) {
		r.Troubled = append(r.Troubled, n.ID)
	}
	var t testimony
	if suspect || committed {
		t = r.testimony(n)
	}
	unseen := suspect && t.up == 0 && t.cut > 0
	due := p.missed.since + r.settings.Window
	// A starved process looks like a paused one. But where one has lately been late and yet alive, so may the next be.
	if 2*t.late > t.cut && r.now < r.starvedUntil {
		due += starvedPatience
	}
	// Once the node is judged down, the panel stops looking: the node will report if it returns.
	if p.gone = p.gone && unseen; suspect && !p.gone {
		lost, at := r.pollPanel(n, p)
		p.lost.set(lost, r.now)
		p.gone = unseen && lost && at >= max(due, p.lost.since+lostFor)
	} else {
		p.lost.on, p.panel = false, nil
	}
	// A manager may commit a server's verdict on probers' word while older
	// reports still look well, so signs of life must then outlast those reports.
	p.wasGone = p.gone || p.wasGone && committed
	p.back.set(committed && (!r.silent(n) || t.up > t.cut), r.now)
	outlast := max(r.settings.Window, overdue+lostFor)
	if r.silent(n) && !p.wasGone {
		outlast = max(outlast, staleFor)
	}
	back := !r.silent(n) && (p.wasGone || n.Side == gateways) || p.back.on && r.now-p.back.since >= outlast

	switch {
	case committed && p.gone:
		r.Standing[at].State = Holds
	case committed && back && r.Ready:
		r.Standing[at] = Review{State: Cleared, Reason: n.Name + " is reached again."}
	case committed:
	case p.gone:
		r.New = append(r.New, r.explainDown(n, t))
	case suspect && (p.lost.on || r.now < due+r.settings.Window):
		r.fading[n.Side].Put(n.Index, true)
		if p.lost.on {
			r.Pending = append(r.Pending, Pending{verdictOn(cluster.VerdictDown, n), max(0, due-r.now)})
		}
	}
	r.down[n.Side].Put(n.Index, committed || p.gone)

	// After an absence, a full port or a restart, a node's links report themselves impaired for a while. That is no new fault.
	if committed || r.behindFullPort(n) || p.joined != 0 && p.joined != n.Joined {
		p.excusedUntil = r.now + r.settings.Calm
	}
	p.joined = n.Joined
	isCut := func(w *matrix.Node) bool { return w.Report.Cells.At(n.ID) == cluster.Cut }
	if r.down.has(n) || r.behindFullPort(n) || missed && r.now < p.excusedUntil && !slices.ContainsFunc(r.reporters, isCut) {
		r.afresh = append(r.afresh, n)
	}
}
