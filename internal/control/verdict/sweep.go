package verdict

import (
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/matrix"
)

const (
	// askEvery is the least time between two requests to check a node's new cuts.
	askEvery = 500 * time.Millisecond
	// Every node that is asked sends the leader a reply, so the checks of new cuts are
	// rate-limited: one per askCost, after a burst of askBurst.
	askCost  = 5 * time.Millisecond
	askBurst = 600
	// askFor is how many cuts such a request names. Finding one makes the node
	// sweep all its links by itself.
	askFor = 4
	// widenEvery is the least time between two sweeps of one node for a link fault.
	widenEvery = time.Second
	// retestsAtOnce is the most nodes asked in a round to test a pending link again, or to report on one.
	retestsAtOnce = 4
	// A silent node is sought at once, and then less and less often.
	seekFirst, seekLast = time.Second, 30 * time.Second
)

// sweep asks for the probes that an idle link would get too late. Without them
// the first node to notice a block would seem to be its only victim.
func (r *round) sweep() {
	troubled := r.askFarEnds()
	r.askNeighbours(troubled)
	r.widen()
	r.retest()
	r.seekSilent(troubled)
	r.hurry()
	r.asksPaidAt = max(r.asksPaidAt, r.now) + time.Duration(len(r.Sweeps))*askCost
	for id, targets := range r.Sweeps {
		slices.Sort(targets)
		r.Sweeps[id] = slices.Compact(targets)
	}
}

// seekSilent has the links of nodes that are not reporting probed from their other ends.
func (r *round) seekSilent(troubled nodeSet) {
	for _, side := range sides {
		for i := range r.live[side].All() {
			n := r.nodes[side][i]
			p := &r.lives[n.ID]
			if !r.silent(n) {
				p.seekEvery = 0
				continue
			}
			wait := p.seekEvery
			if troubled.has(n) || r.fading.has(n) {
				wait = min(wait, seekFirst)
			} else if r.m.Fresh(n.ID) || !r.Ready {
				continue // only late so far
			}
			if r.now-p.soughtAt < wait {
				continue
			}
			p.soughtAt, p.seekEvery = r.now, min(max(2*p.seekEvery, seekFirst), seekLast)
			for _, reporter := range r.reporters {
				if reporter.Report.Cells.At(n.ID) == cluster.Up {
					r.ask(reporter, n)
				}
			}
		}
	}
}

// widen has both ends of a new link fault probe all their links, in case it is
// the one busy link of a wider fault. It takes one link a round.
func (r *round) widen() {
	for _, p := range r.Pending {
		if p.Kind != cluster.VerdictLink {
			continue
		}
		asked := false
		for _, id := range []cluster.NodeID{p.Servers[0], p.Gateways[0]} {
			if n, liveness := r.m.Node(id), &r.lives[id]; r.now >= liveness.widenAt && !r.silent(n) && !r.seen.heavy.has(n) {
				r.askAll(n)
				liveness.widenAt, asked = r.now+widenEvery, true
			}
		}
		if asked {
			return
		}
	}
}

// retest has a link tried again in the second half of its window. A node with
// many bad links redials each so seldom that a blip would otherwise settle.
func (r *round) retest() {
	asked := 0
	for _, p := range r.Pending {
		if p.Kind != cluster.VerdictLink || p.Left > r.settings.Window/2 {
			continue
		}
		ends := [2]*matrix.Node{r.m.Node(p.Servers[0]), r.m.Node(p.Gateways[0])}
		for k, n := range ends {
			if liveness := &r.lives[n.ID]; asked < retestsAtOnce && r.now >= liveness.retestAt && !r.silent(n) && accuses(n, ends[1-k]) {
				r.ask(n, ends[1-k])
				liveness.retestAt, asked = r.now+askEvery, asked+1
			}
		}
	}
}

// hurry asks for a report as a link's or a server's window ends, since in a
// large fleet the next one may be half a second away.
func (r *round) hurry() {
	asked := 0
	for _, p := range r.Pending {
		if p.Kind != cluster.VerdictLink && p.Kind != cluster.VerdictServer {
			continue
		}
		n := r.m.Node(p.Servers[0])
		if liveness := &r.lives[n.ID]; asked < retestsAtOnce && !r.silent(n) && p.Left <= n.Report.Lead && r.now >= liveness.hurryAt && r.Sweeps[n.ID] == nil {
			r.ask(n)
			liveness.hurryAt, asked = r.now+r.settings.Window, asked+1
		}
	}
}

// askAll has a node probe every link that it thinks is up.
func (r *round) askAll(n *matrix.Node) {
	far := n.Side.Other()
	for k := range r.live[far].All() {
		if peer := r.nodes[far][k]; n.Report.Cells.At(peer.ID) == cluster.Up {
			r.ask(n, peer)
		}
	}
}

// askFarEnds has each new cut checked by the end that still thinks it is up.
// It returns the nodes that have new cuts.
func (r *round) askFarEnds() nodeSet {
	troubled := r.newSet()
	due := r.live.where(func(side matrix.Side, i int) bool {
		n := r.nodes[side][i]
		return !r.silent(n) && r.now-r.lives[n.ID].askedAt >= askEvery
	})
	allowed := r.asksAllowed()
	check := func(asked, target *matrix.Node) {
		if len(r.Sweeps) >= allowed {
			due[asked.Side].Put(asked.Index, false)
			return
		}
		r.ask(asked, target)
		r.lives[asked.ID].askedAt = r.now
		due[asked.Side].Put(asked.Index, len(r.Sweeps[asked.ID]) < askFor)
	}
	rows, doubted := r.m.Rows(), nodeSet{matrix.NewBits(len(r.nodes[gateways])), matrix.NewBits(len(r.nodes[gateways]))}
	for i := range r.live[servers].All() {
		row, server := &rows[i], r.nodes[servers][i]
		var found uint64
		for k, live := range r.live[gateways] {
			young := row.Bad[k] &^ row.Settled[k] & live
			found |= young
			troubled[gateways][k] |= young
			doubted[servers][k] = young & row.Up(servers)[k]
			doubted[gateways][k] = young & row.Up(gateways)[k] & due[gateways][k]
		}
		if found == 0 {
			continue
		}
		troubled[servers].Put(i, true)
		for j := range doubted[gateways].All() {
			check(r.nodes[gateways][j], server)
		}
		for j := range doubted[servers].All() {
			if !due.has(server) {
				break
			}
			check(server, r.nodes[gateways][j])
		}
	}
	return troubled
}

// asksAllowed returns how many nodes this round may ask to check new cuts.
func (r *round) asksAllowed() int { return askBurst - int(max(0, r.asksPaidAt-r.now)/askCost) }

// askNeighbours has a server's new cuts checked by the others on its machine, which share its cable.
func (r *round) askNeighbours(troubled nodeSet) {
	rows, allowed := r.m.Rows(), r.asksAllowed()
	doubted := matrix.NewBits(len(r.nodes[gateways]))
	for i := range r.withNeighbours(troubled).common(r.live)[servers].All() {
		n := r.nodes[servers][i]
		if r.silent(n) || r.now-r.lives[n.ID].askedAt < askEvery || len(r.Sweeps) >= allowed {
			continue
		}
		clear(doubted)
		for _, other := range r.m.Neighbours(n) {
			if other == i || !troubled[servers].Has(other) || r.silent(r.nodes[servers][other]) {
				continue
			}
			for k, live := range r.live[gateways] {
				doubted[k] |= rows[other].Bad[k] &^ rows[other].Settled[k] & live & rows[i].Up(servers)[k]
			}
		}
		for j := range doubted.All() {
			if len(r.Sweeps[n.ID]) >= askFor {
				break
			}
			r.ask(n, r.nodes[gateways][j])
			r.lives[n.ID].askedAt = r.now
		}
	}
}

// ask has a node probe its links to the targets, or just report if there are none.
func (r *round) ask(n *matrix.Node, targets ...*matrix.Node) {
	if r.Sweeps == nil {
		r.Sweeps = map[cluster.NodeID][]cluster.NodeID{}
	}
	ids := r.Sweeps[n.ID]
	for _, target := range targets {
		ids = append(ids, target.ID)
	}
	r.Sweeps[n.ID] = ids
}
