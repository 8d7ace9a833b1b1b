package policy

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// worthMoving is how much lighter a target must be than a source, so that
// disks of nearly the same size count as equal.
const worthMoving = 0.99

// scale has each sound server's copies, as they will be once the moves finish.
type scale struct {
	*plan
	servers []*placement.Node
	copies  map[cluster.NodeID]int
	held    map[cluster.NodeID][]*placement.Unit
}

// rebalance moves units to the servers that hold fewest for their size. Every
// move lowers the sum of copies²/capacity, so it ends.
func (p *plan) rebalance() {
	s := &scale{plan: p, copies: map[cluster.NodeID]int{}, held: map[cluster.NodeID][]*placement.Unit{}}
	for _, n := range p.nodes(cluster.Server) {
		if n.Takes() && !n.Held && n.Capacity > 0 {
			s.servers = append(s.servers, n)
			s.copies[n.ID] = p.state.Load(n.ID).Copies
		}
	}
	busy := len(p.reactions) > 0
	for _, u := range p.state.Moves() {
		busy = busy || u.Cause == placement.MoveRebalance
		if _, sound := s.copies[u.Leaving]; sound && !u.Paused {
			s.copies[u.Leaving]--
		}
	}
	slices.SortStableFunc(s.servers, func(x, y *placement.Node) int { return cmp.Compare(s.cost(x, 1), s.cost(y, 1)) })

	for _, target := range s.servers {
		partners := p.state.Partners(target.ID)
		for p.running < p.settings.MovesCluster && p.receiveSlot(target) {
			u, leaving := s.choose(target, partners)
			if u == nil {
				break
			}
			if stays := u.Other(leaving); !slices.Contains(partners, stays) {
				partners = append(partners, stays)
			}
			s.copies[leaving]--
			s.copies[target.ID]++
			p.spend(u, target.ID)
			r := p.add(u, placement.ActionStartMove, "", "Units move to servers that hold few, because an operator asked for balance.")
			r.Start = append(r.Start, placement.Move{Ref: u.Ref(), Target: target.ID, Leaving: leaving, Cause: placement.MoveRebalance})
		}
	}
	if busy || p.running > 0 {
		return
	}
	if r := p.balanceRoles(true); len(r.Swap) > 0 {
		p.reactions = append(p.reactions, r)
		return
	}
	p.reactions = append(p.reactions, placement.Reaction{Balanced: true, Action: placement.ActionRebalance,
		Reason: "The rebalance is done: no move that racks and space allow would spread the units more evenly."})
}

// cost is what one more copy (step 1) adds to the sum, or one fewer (step -1) saves.
func (s *scale) cost(n *placement.Node, step int) float64 {
	return float64(2*s.copies[n.ID]+step) / float64(n.Capacity)
}

// choose picks a copy for the target to take over. Once the target has partners
// enough, it looks first among the units that would bring it no new one.
func (s *scale) choose(target *placement.Node, partners []cluster.NodeID) (best *placement.Unit, leaving cluster.NodeID) {
	bar := s.cost(target, 1) / worthMoving
	heavy := slices.DeleteFunc(slices.Clone(s.servers), func(n *placement.Node) bool { return s.cost(n, -1) <= bar })
	slices.SortStableFunc(heavy, func(x, y *placement.Node) int { return cmp.Compare(s.cost(y, -1), s.cost(x, -1)) })
	for _, anyPartner := range []bool{len(partners) < placement.Partnerships, true} {
		for _, from := range heavy {
			if s.held[from.ID] == nil {
				s.held[from.ID] = s.state.Held(from.ID)
			}
			for _, u := range s.held[from.ID] {
				if u.Target == 0 && !u.Degraded && (anyPartner || slices.Contains(partners, u.Other(from.ID))) && !s.taken[u.ID] &&
					s.state.Movable(u, from.ID, target.ID) && s.sends(u) && s.sendSlot(u) && s.receives(u, target) {
					return u, from.ID
				}
			}
		}
	}
	return nil, 0
}
