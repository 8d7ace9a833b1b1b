package verdict

import (
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/matrix"
)

// Classifier judges the matrix for one leader's term. Make a new one for each
// term, so that no timer outlives the term that started it.
type Classifier struct {
	// start is when it began to watch without a break, and last its latest round.
	start, last time.Duration
	watching    bool
	lives       []liveness // by NodeID
	records     map[Key]*record
	// pending holds when each fault without a verdict was first seen.
	pending map[Key]time.Duration
	// asksPaidAt rate-limits sweeps: each one pushes it askCost further into the future.
	asksPaidAt time.Duration
	// starvedUntil is how long to allow for starved processes.
	starvedUntil time.Duration
	// ended holds the verdicts that ended or let nodes go within the last window.
	ended  []ending
	graphs [4]graph // kept for their memory
}

// New returns a classifier whose term starts now, on the matrix's clock.
func New(now time.Duration) *Classifier { return &Classifier{last: now} }

// round is one classification.
//
// The matrix is never complete: some cuts are too new to trust, and some cells are in no report. So a
// round looks for faults in three readings of it. In sure, only settled cells count as cut. In seen, so do
// those still within their windows. In possible, so do the unknown ones.
//
// A node or link is blamed only if sure and possible agree. So blame holds however the new and
// unknown cells turn out, and a cell that cannot change a verdict cannot delay it. A verdict is
// lifted only when even possible no longer shows its fault.
type round struct {
	*Classifier
	*fleet
	Result
	now      time.Duration
	m        *matrix.Matrix
	settings cluster.Settings
	standing []cluster.Verdict
	index    map[Key]int // into standing

	reporters []*matrix.Node // whose reports are not overdue
	// fading nodes are silent and missed, but not yet judged down.
	down, fading nodeSet
	// afresh nodes are down or just back: their cells' windows start again after this round.
	afresh []*matrix.Node

	sure, seen, possible *shape
	// doubtful nodes may not be blamed until more cells are known.
	doubtful nodeSet
	// active is the settled cells that are bad at this moment. Every new verdict
	// needs some, so that a fault's uneven healing is not taken for another fault.
	active *graph
}

// Classify advances the matrix to now and judges it. Call it about every 100 ms.
func (c *Classifier) Classify(now time.Duration, m *matrix.Matrix, s cluster.Settings, standing []cluster.Verdict) Result {
	// A leader that was paused saw nothing meanwhile, so it starts again like a new one.
	if !c.watching || now-c.last > max(s.Window, overdue) {
		*c = Classifier{start: now, watching: true, records: map[Key]*record{}}
		for _, n := range m.Side(servers) {
			m.Forget(n)
		}
	}
	c.last = now
	m.Advance(now, s)

	r := &round{Classifier: c, now: now, m: m, settings: s, standing: standing, index: make(map[Key]int, len(standing))}
	r.Ready = now-c.start >= s.Window
	r.Standing = make([]Review, len(standing))
	for i, v := range standing {
		r.index[KeyOf(v)] = i
	}
	r.countHeads()
	r.read()
	r.review()
	r.judgeSpeeds(servers)
	r.judgeSpeeds(gateways)
	r.inquire()
	r.find()
	r.sweep()
	for _, n := range r.afresh {
		m.Forget(n)
	}
	return r.Result
}

func (r *round) newSet() nodeSet {
	return nodeSet{matrix.NewBits(len(r.m.Side(servers))), matrix.NewBits(len(r.m.Side(gateways)))}
}

// countHeads finds the live nodes. Those that are down, or behind a full port, count towards nobody's blame.
func (r *round) countHeads() {
	present := r.newSet()
	for _, side := range sides {
		for i, n := range r.m.Side(side) {
			present[side].Put(i, !n.Removed)
			if short := int(n.ID) + 1 - len(r.lives); short > 0 {
				r.lives = append(r.lives, make([]liveness, short)...)
			}
		}
	}
	r.down, r.fading = r.newSet(), r.newSet()
	r.judgeLives()
	choked := present.where(func(side matrix.Side, i int) bool { return r.behindFullPort(r.m.Side(side)[i]) })
	r.fleet = newFleet(r.m, present.without(r.down).without(choked), r.settings)
}

// read takes the three readings.
func (r *round) read() {
	sure, seen, possible := &r.graphs[0], &r.graphs[1], &r.graphs[2]
	r.active = &r.graphs[3]
	alive := r.live.without(r.fading)
	r.active.fill(r.m, alive, func(row *matrix.Row, k int) uint64 { return row.Settled[k] & row.Bad[k] })
	sure.fill(r.m, alive, func(row *matrix.Row, k int) uint64 { return row.Settled[k] })
	seen.fill(r.m, alive, func(row *matrix.Row, k int) uint64 { return row.Damped[k] })
	possible.fill(r.m, r.live, func(row *matrix.Row, k int) uint64 { return row.Damped[k] | row.Unknown[k] })

	r.sure = r.shapeOf(sure)
	if r.seen = r.sure; !slices.Equal(sure.cells, seen.cells) {
		r.seen = r.shapeOf(seen)
	}
	if r.possible = r.seen; !slices.Equal(seen.cells, possible.cells) {
		r.possible = r.shapeOf(possible)
	}
	r.doubtful = r.newSet()
	if r.possible != r.seen {
		r.doubtful = r.doubts()
	}
}

// doubts returns the nodes that might escape blame if only some of the unknown
// cells are cut, even though they are blamed when all or none are.
func (r *round) doubts() nodeSet {
	// More nodes may turn out to be at fault by themselves than the brake allows.
	own := r.possible.count(r.wellConnected(r.seen))
	crowded := r.overBrakes(r.live.where(func(side matrix.Side, i int) bool {
		return r.alone(side, own[side][i], r.seen.shared[side][i])
	}))
	// Or a node that it misses may turn out to be at the edge of a block, and draw it in.
	seen, possible := r.seen, r.possible
	sureOwn := seen.count(r.wellConnected(possible))
	unsure := possible.count(possible.heavy.where(func(side matrix.Side, i int) bool {
		misses, shared := possible.misses[side][i], possible.shared[side][i]
		switch {
		case crowded[side].Has(i):
			return true
		case possible.blamed[side].Has(i) && r.alone(side, sureOwn[side][i], shared),
			possible.core[side].Has(i) && seen.core[side].Has(i) && own[side][i] < r.many[side],
			misses == r.many[side] && !possible.block[side].Has(i):
			return false
		}
		return misses != seen.misses[side][i] || shared != seen.shared[side][i]
	}))
	return r.live.where(func(side matrix.Side, i int) bool { return crowded[side].Has(i) || unsure[side][i] > 0 })
}

func verdictOn(kind cluster.VerdictKind, nodes ...*matrix.Node) cluster.Verdict {
	v := cluster.Verdict{Kind: kind}
	for _, n := range nodes {
		if n.Side == servers {
			v.Servers = append(v.Servers, n.ID)
		} else {
			v.Gateways = append(v.Gateways, n.ID)
		}
	}
	slices.Sort(v.Servers)
	slices.Sort(v.Gateways)
	return v
}

// keyOf returns the key of a verdict on one node.
func keyOf(kind cluster.VerdictKind, n *matrix.Node) Key {
	if n.Side == servers {
		return Key{Kind: kind, Server: n.ID}
	}
	return Key{Kind: kind, Gateway: n.ID}
}

// blameKind is the verdict that blames a node of each side.
var blameKind = [2]cluster.VerdictKind{servers: cluster.VerdictServer, gateways: cluster.VerdictGateway}

// blame returns the verdict on a node, naming the nodes that it misses in s.
func (r *round) blame(s *shape, n *matrix.Node) cluster.Verdict {
	nodes := []*matrix.Node{n}
	for _, far := range r.nodes[n.Side.Other()] {
		if s.cut(n, far) {
			nodes = append(nodes, far)
		}
	}
	return verdictOn(blameKind[n.Side], nodes...)
}

// members lists a set's nodes, the servers first.
func (r *round) members(set nodeSet) (nodes []*matrix.Node) {
	for _, side := range sides {
		for i := range set[side].All() {
			nodes = append(nodes, r.nodes[side][i])
		}
	}
	return nodes
}

// hold returns the ambiguous verdict of s.
func (r *round) hold(s *shape) cluster.Verdict {
	nodes := r.members(s.held)
	v := verdictOn(cluster.VerdictAmbiguous, nodes...)
	if r.size(s.held, servers) > 1 {
		racks := r.byRack(s.held)
		if rack := nodes[0].Rack; len(racks) == 1 && 2*racks[rack] > r.byRack(r.live)[rack] {
			v.Rack = rack
		}
	}
	return v
}
