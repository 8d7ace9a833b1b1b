package verdict

import (
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/matrix"
)

const (
	// checkers is how many of the nodes that a suspect misses must confirm it.
	checkers = 2
	// checkEvery is the time between two sweeps for one suspect, by each checker in turn.
	checkEvery = 200 * time.Millisecond
	// A sweep's findings are in a report that comes answerTime after it was asked for.
	answerTime = 600 * time.Millisecond
)

// inquiry tests a suspect before it is blamed.
//
// A node is blamed because the nodes that it misses are otherwise well connected. But idle
// links are probed slowly, so that knowledge may be older than the fault. A few of those
// nodes, the checkers, therefore probe all their links again.
//
// Each must probe its link to the suspect in the same sweep. Otherwise, if a whole block flaps, the
// probes could fall between two outages while the suspect's cells still showed the last one. As it is,
// if the fault has paused, that link comes up and the checker confirms nothing. If the fault is wider
// than the suspect, the checker turns out to miss many itself.
type inquiry struct {
	open     condition
	checkers []checker
	// nextAt is when the next sweep is due, and turn where the search for checkers has got to.
	nextAt time.Duration
	turn   int
}

type checker struct {
	*matrix.Node
	// sweptAt is when it was first asked to sweep. It returns to zero whenever its link to the suspect is good.
	sweptAt time.Duration
}

// inquire keeps the checkers of every suspect sweeping until its verdict.
func (r *round) inquire() {
	for _, side := range sides {
		for i, n := range r.nodes[side] {
			if n.Removed {
				continue
			}
			if r.seen.heavy.has(n) {
				r.Troubled = append(r.Troubled, n.ID)
			}
			q := &r.lives[n.ID].inquiry
			_, stands := r.index[keyOf(blameKind[side], n)]
			if q.open.set(!stands && r.seen.blamed[side].Has(i), r.now); !q.open.on {
				q.checkers = nil
				continue
			}
			r.appoint(q, n)
			if len(q.checkers) == 0 || r.now < q.nextAt {
				continue
			}
			c := q.checkers[0]
			r.askAll(c.Node)
			r.ask(c.Node, n)
			if c.sweptAt == 0 && accuses(c.Node, n) {
				c.sweptAt = r.now
			}
			q.checkers, q.nextAt = append(q.checkers[1:], c), r.now+checkEvery
		}
	}
}

// appoint replaces each checker that has fallen silent, reaches the suspect again, or misses many itself.
func (r *round) appoint(q *inquiry, n *matrix.Node) {
	unfit := func(far *matrix.Node) bool { return !r.seen.cut(n, far) || r.silent(far) || r.seen.heavy.has(far) }
	q.checkers = slices.DeleteFunc(q.checkers, func(c checker) bool { return unfit(c.Node) })
	for i, c := range q.checkers {
		if !accuses(c.Node, n) {
			q.checkers[i].sweptAt = 0
		}
	}
	others := r.nodes[n.Side.Other()]
	for k := 0; k < len(others) && len(q.checkers) < checkers; k++ {
		q.turn = (q.turn + 1) % len(others)
		far := others[q.turn]
		sharesMachine := func(c checker) bool { return c.Machine() == far.Machine() }
		if !unfit(far) && !slices.ContainsFunc(q.checkers, sharesMachine) {
			q.checkers = append(q.checkers, checker{Node: far})
		}
	}
}

// confirmed reports whether a suspect's checkers have all swept, and found only it. Some faults show at one end
// only, such as a firewall rule against new connections, so no checker sees them. Those are confirmed once the
// inquiry has lasted for Settings.Calm: if the fault had paused for that long, its cells would have cleared.
func (r *round) confirmed(n *matrix.Node) bool {
	q := &r.lives[n.ID].inquiry
	awaited := func(c checker) bool { return c.sweptAt == 0 || c.At < c.sweptAt+answerTime }
	return len(q.checkers) > 0 && !slices.ContainsFunc(q.checkers, awaited) || q.open.on && r.now-q.open.since >= r.settings.Calm
}

// ripe reports whether many of a gateway's cuts were first reported a whole window ago. Unlike for
// other verdicts, the time that they took to notice does not count. So a fault that is spreading has a
// full window to reach a second gateway before the first is fenced.
func (r *round) ripe(n *matrix.Node) bool {
	if n.Side == servers {
		return true
	}
	rows := r.m.Rows()
	missed := r.live.where(func(side matrix.Side, i int) bool {
		return side == servers && rows[i].Settled.Has(n.Index) && r.now-rows[i].Since(n.Index) >= r.settings.Window
	})
	return r.size(missed, servers) >= r.many[gateways]
}

// entangled reports whether a gateway may be just the most visible part of a block. A busy gateway
// notices outages that are too brief for a sweep to find, and its links stay impaired between them. So
// it is blamed only if the checkers find a plain cut, or it misses most servers, or few of the servers
// that it misses have trouble with any other gateway.
func (r *round) entangled(n *matrix.Node) bool {
	if n.Side == servers || 2*r.seen.misses[gateways][n.Index] > r.size(r.live, servers) {
		return false
	}
	all := r.lives[n.ID].inquiry.checkers
	if len(all) > 0 && !slices.ContainsFunc(all, func(c checker) bool { return c.Report.Cells.At(n.ID) != cluster.Cut }) {
		return false
	}
	unfenced := r.live.where(func(side matrix.Side, i int) bool {
		_, stands := r.index[keyOf(blameKind[side], r.nodes[side][i])]
		return !stands
	})
	troubled := r.newSet()
	for i, misses := range r.seen.count(unfenced)[servers] {
		troubled[servers].Put(i, misses > 1 && r.seen.row(i).Has(n.Index))
	}
	return r.size(troubled, servers) > max(1, r.seen.misses[gateways][n.Index]/8)
}
