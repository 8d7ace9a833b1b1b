package policy

import (
	"cmp"
	"fmt"
	"time"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// openGateways returns the gateways that may do I/O and whose reports are fresh.
func (b *Clerk) openGateways() []*placement.Node {
	var open []*placement.Node
	for _, n := range b.state.Nodes() {
		if n.Role == cluster.Gateway && !n.Removed && !n.Down && n.Fenced == 0 && b.matrix.Fresh(n.ID) {
			open = append(open, n)
		}
	}
	return open
}

// watchRoutes times each gateway's lack of a route to each server. Every pair
// has its own timer, so a flapping one does not hold up a steady one.
func (b *Planner) watchRoutes() {
	old := b.cutOff
	b.cutOff = map[cluster.NodeID]map[cluster.NodeID]time.Duration{}
	for _, g := range b.openGateways() {
		r, _ := b.matrix.Latest(g.ID)
		for _, id := range r.NoRoute {
			if n := b.state.Node(id); n == nil || n.Role != cluster.Server {
				continue
			}
			if b.cutOff[id] == nil {
				b.cutOff[id] = map[cluster.NodeID]time.Duration{}
			}
			since, known := old[id][g.ID]
			if !known {
				since = b.now
			}
			b.cutOff[id][g.ID] = since
		}
	}
}

// reach counts the gateways that are known to have some route to a server.
func (b *Planner) reach(server cluster.NodeID, gateways []*placement.Node) (routed int) {
	for _, g := range gateways {
		if b.matrix.Cell(server, g.ID) != cluster.Unknown && !b.matrix.NoRoute(g.ID, server) {
			routed++
		}
	}
	return routed
}

// Prefer returns which of two servers that cannot replicate with each other
// should be left to write alone, and why; or zero if the evidence favours neither.
//
// The choice matters because it is final: the loser's copy is stale until the
// two meet again, so only gateways that reach the winner are served.
func (b *Clerk) Prefer(x, y cluster.NodeID) (cluster.NodeID, string) {
	if b.state.Node(x) == nil || b.state.Node(y) == nil {
		return 0, ""
	}
	gateways := b.openGateways()
	type merit struct {
		id                    cluster.NodeID
		sound, routed, direct int
	}
	weigh := func(id cluster.NodeID) merit {
		m := merit{id: id}
		if r, _ := b.matrix.Latest(id); !b.state.Node(id).DiskLost && (r == nil || !r.Status.DiskFailed) {
			m.sound = 1
		}
		// A link that nobody has probed lately counts against neither.
		for _, g := range gateways {
			if b.matrix.NoRoute(g.ID, id) {
				continue
			}
			m.routed++
			if cell := b.matrix.Cell(id, g.ID); cell == cluster.Up || cell == cluster.Unknown {
				m.direct++
			}
		}
		return m
	}
	win, lose := weigh(x), weigh(y)
	order := cmp.Or(cmp.Compare(win.sound, lose.sound), cmp.Compare(win.routed, lose.routed), cmp.Compare(win.direct, lose.direct))
	if order < 0 {
		win, lose = lose, win
	}
	winner, loser := b.state.Name(win.id), b.state.Name(lose.id)
	switch {
	case order == 0:
		return 0, ""
	case win.sound > lose.sound:
		return win.id, fmt.Sprintf("%s's disk has failed.", loser)
	case win.routed > lose.routed:
		return win.id, fmt.Sprintf("Of %s, %d can reach %s and %d can reach %s.", words.Count(len(gateways), "gateway"), win.routed, winner, lose.routed, loser)
	}
	return win.id, fmt.Sprintf("Of %s, %d can reach %s directly and %d can reach %s directly.", words.Count(len(gateways), "gateway"), win.direct, winner, lose.direct, loser)
}
