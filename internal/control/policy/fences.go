package policy

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// A fenced gateway hands every request to another. So a fence is set, and kept, only while another could serve them.
// A gateway that is needed goes on by detours, with no verdict.

// watchFences notes which of the accused gateways are needed. Each stays so for Settings.Calm, so that no fence flaps.
func (b *Planner) watchFences(standing []cluster.Verdict) {
	maps.DeleteFunc(b.neededAt, func(_ cluster.NodeID, at time.Duration) bool { return b.now-at >= b.state.Settings().Calm })
	weigh := func(v cluster.Verdict) {
		if v.Kind == cluster.VerdictGateway && b.hasNoStandIn(v.Gateways[0]) {
			b.neededAt[v.Gateways[0]] = b.now
		}
	}
	for _, v := range standing {
		weigh(v)
	}
	for _, f := range b.result.New {
		weigh(f.Verdict)
	}
}

// accusesNeededGateway reports whether a verdict would fence one.
func (b *Planner) accusesNeededGateway(v cluster.Verdict) bool {
	if v.Kind != cluster.VerdictGateway {
		return false
	}
	_, needed := b.neededAt[v.Gateways[0]]
	return needed
}

// hasNoStandIn reports whether the other gateways in service are all unfit. If there are none, the log itself withholds the fence.
func (b *Planner) hasNoStandIn(accused cluster.NodeID) bool {
	others := slices.DeleteFunc(b.nodes(cluster.Gateway), func(g *placement.Node) bool {
		return g.ID == accused || g.Down || g.Draining || g.Fenced != 0
	})
	standsIn := func(g *placement.Node) bool { return b.mayStandIn(g, accused) }
	return !b.state.Node(accused).Down && len(others) > 0 && !slices.ContainsFunc(others, standsIn)
}

// mayStandIn goes by a gateway's last report. One that has made none may, so a new leader keeps the fences that it finds.
func (b *Planner) mayStandIn(g *placement.Node, accused cluster.NodeID) bool {
	reachedByAccused := func(id cluster.NodeID) bool {
		n := b.state.Node(id)
		return n != nil && n.Role == cluster.Server && !n.Down && !n.Removed && b.matrix.Cell(id, accused) == cluster.Up
	}
	lastingLack := func(id cluster.NodeID) bool {
		since, cutOff := b.cutOff[id][g.ID]
		return cutOff && b.now-since >= b.state.Settings().Window && reachedByAccused(id)
	}
	r, _ := b.matrix.Latest(g.ID)
	return r == nil || !r.SmallOnly && !slices.ContainsFunc(r.NoRoute, lastingLack)
}

// readmitNeeded lifts the fences of gateways that are needed.
func (b *Planner) readmitNeeded(standing []placement.Standing) []placement.Reaction {
	var reactions []placement.Reaction
	for _, v := range standing {
		if !b.accusesNeededGateway(v.Verdict) || b.state.Node(v.Gateways[0]).Fenced == 0 {
			continue
		}
		reactions = append(reactions, placement.Reaction{Lift: []cluster.Epoch{v.Epoch}, Verdict: v.Kind, Action: placement.ActionReadmit,
			Reason:   fmt.Sprintf("No other gateway can serve %s's clients, so it goes on by detours.", b.state.Name(v.Gateways[0])),
			Evidence: []string{ends(v), "Each of the others in service passes only small packets, or has no route to a server that it reaches."}})
	}
	return reactions
}

// noteUnfenced adds to the notes if a verdict, standing or withheld, is on a gateway that is not fenced.
func (b *Planner) noteUnfenced(notes []string, v cluster.Verdict) []string {
	g := b.state.Node(v.Gateways[0])
	if g.Fenced != 0 || g.Down {
		return notes
	}
	return append(notes, fmt.Sprintf("%s misses many servers, but is not fenced, because no other gateway could serve its clients: it goes on by detours.", g.Name))
}
