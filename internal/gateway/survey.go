package gateway

import (
	"cmp"
	"context"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// A gateway tells the managers what it cannot serve, from two kinds of evidence.
// For a unit in use, the requests show it, whatever the cause. For the idle ones,
// it tests whether a detour goes round each link that is cut. No route depends on either.

const (
	surveyEvery = wire.ReportEvery
	// A unit is stuck after stuckAfter, or half the deadline if that is less. It stays so for stuckLasts after its requests have failed.
	stuckAfter, stuckLasts = 3 * time.Second, 6 * time.Second
	// A round tests at most testsPerRound routes. At most testsAtOnce of them
	// fail, since a search that finds nothing lasts for the whole round.
	testsPerRound, testsAtOnce = 32, 8
	// retestAfter is how long a route that was found is believed.
	retestAfter = 5 * time.Second
	// untestedFor is how long a cut link may wait for its first test before it is reported.
	untestedFor = 4 * time.Second
)

// survey keeps the gateway's wire.Survey up to date until ctx ends.
func (g *Gateway) survey(ctx context.Context) {
	stuck, tests := stuckFlows{}, routeTests{}
	for next := time.Now().Add(surveyEvery); wait.Sleep(ctx, time.Until(next)); {
		next = time.Now().Add(surveyEvery)
		view, self := g.member.View(), g.self()
		var needed []*cluster.Node
		for _, n := range view.Nodes() {
			if n.Role == cluster.Server && !n.Down && self.Fenced == 0 && g.routes.link.Peer(n.Name, link.Main).Cell() == cluster.Cut {
				needed = append(needed, n)
			}
		}
		servers, handsOver := len(needed), self.Fenced != 0 || slices.ContainsFunc(needed, tests.unreached)
		if handsOver {
			others := healthyGateways(view, self.ID)
			for _, name := range others[:min(len(others), len(handovers{}))] {
				needed = append(needed, view.Named(name))
			}
		}
		tests.run(ctx, g.routes.link, needed)

		found := &wire.Survey{Stuck: stuck.find(g.dispatcher), Fenced: self.Fenced != 0}
		for i, n := range needed {
			if i < servers && handsOver && tests.unreached(n) {
				found.Unreached = append(found.Unreached, n.ID)
			} else if i >= servers && !tests.unreached(n) {
				found.Via = append(found.Via, n.ID)
			}
		}
		g.surveyed.Store(found)
	}
}

func (g *Gateway) status() wire.Status {
	status := wire.Status{Clients: int(g.pipeline.counts.clients.Load()) + g.attached.count()}
	if found := g.surveyed.Load(); found != nil {
		status.Survey = *found
	}
	status.Survey.Stuck = forSurvey(append(g.attached.stuckUnits(), status.Survey.Stuck...))
	holders := g.attached.all()
	for _, e := range g.connections.all() {
		if e.writer == nil || !e.writer.inLog() {
			holders = append(holders, holder{e.who.identity(), e.volume.ID})
		}
	}
	for _, h := range holders[:min(len(holders), wire.MaxSurveyed)] {
		status.Survey.Users = append(status.Survey.Users, wire.User{Volume: h.volume, Client: crc32.ChecksumIEEE([]byte(h.identity))})
	}
	return status
}

func (w *writer) inLog() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.holds
}

// stuckFlows remembers the flows that stand still, so that one whose client
// tries again after an error does not seem to have recovered.
type stuckFlows map[*flow]stuckFlow

type stuckFlow struct {
	unit          cluster.UnitID
	seenAt, until time.Time
}

// find returns the units that are stuck. A piece that waits its turn in a flow which moves is not.
func (stuck stuckFlows) find(d *dispatcher) (units []cluster.UnitID) {
	d.mu.Lock()
	now := time.Now()
	maps.DeleteFunc(stuck, func(f *flow, s stuckFlow) bool {
		return f.answered || f.movedAt.After(s.seenAt) || now.After(s.until)
	})
	for _, p := range d.pieces {
		f, limit := p.turn.flow, min(stuckAfter, p.timeout()/2)
		_, known := stuck[f]
		still := !f.answered && now.Sub(f.movedAt) >= limit
		if known || now.Sub(p.began) >= limit && (still || p.attempt >= manyAttempts) {
			stuck[f] = stuckFlow{p.io.Unit, now, now.Add(stuckLasts)}
		}
	}
	d.mu.Unlock()
	for _, s := range stuck {
		units = append(units, s.unit)
	}
	return forSurvey(units)
}

// forSurvey sorts the units in place, and returns as many different ones as a survey holds.
func forSurvey(units []cluster.UnitID) []cluster.UnitID {
	slices.Sort(units)
	units = slices.Compact(units)
	return units[:min(len(units), wire.MaxSurveyed)]
}

// routeTests has the last test of each node that the survey needs a route to.
type routeTests map[cluster.NodeID]*routeTest

type routeTest struct {
	neededAt, testedAt time.Time
	reached            bool
}

func (tests routeTests) unreached(n *cluster.Node) bool {
	t := tests[n.ID]
	return t != nil && !t.reached && (!t.testedAt.IsZero() || time.Since(t.neededAt) >= untestedFor)
}

// run tests the nodes that have waited longest, and forgets those that are not needed.
// A new one waits a round, so that the first second of a fault belongs to the clients' requests.
func (tests routeTests) run(ctx context.Context, links *link.Node, needed []*cluster.Node) {
	old := maps.Clone(tests)
	clear(tests)
	var due []*cluster.Node
	for _, n := range needed {
		t := old[n.ID]
		if t != nil && (!t.reached || time.Since(t.testedAt) >= retestAfter) {
			due = append(due, n)
		}
		tests[n.ID] = cmp.Or(t, &routeTest{neededAt: time.Now()})
	}
	slices.SortStableFunc(due, func(a, b *cluster.Node) int { return tests[a.ID].testedAt.Compare(tests[b.ID].testedAt) })

	var running errgroup.Group
	running.SetLimit(testsAtOnce)
	starting, stop := context.WithTimeout(ctx, surveyEvery/2)
	defer stop()
	for _, n := range due[:min(len(due), testsPerRound)] {
		running.Go(func() error {
			if starting.Err() == nil {
				testing, cancel := context.WithTimeout(ctx, links.Stretch(surveyEvery))
				defer cancel()
				t := tests[n.ID]
				t.reached = links.Peer(n.Name, link.Main).Reach(testing)
				t.testedAt = time.Now()
			}
			return nil
		})
	}
	_ = running.Wait()
}
