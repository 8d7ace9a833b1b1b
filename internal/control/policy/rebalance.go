package policy

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

const (
	// worthMoving is how much lighter a target must be than a source, so that
	// disks that are nearly as full count as equal.
	worthMoving = 0.99
	// A copy weighs its bytes, and 1/emptyShare of the mean copy's for what it
	// may grow to. So units that are still empty spread out too.
	emptyShare = 8
	// movesAtMost bounds a unit's moves in one rebalance, so that it ends even while sizes change.
	movesAtMost = 4
)

// balance is this leader's memory of one rebalance.
type balance struct {
	// weight and copies are each sound server's, as they will be once the moves finish.
	weight map[cluster.NodeID]int64
	copies map[cluster.NodeID]int
	// empty is the weight of a copy with no data.
	empty int64
	// projected is set once moves have begun, so that weight is no longer as measured.
	projected bool
	// moved counts each unit's moves.
	moved map[cluster.UnitID]int
}

// scale is a plan's view of the balance.
type scale struct {
	*plan
	*balance
	servers  []*placement.Node
	capacity []float64 // by NodeID
	held     map[cluster.NodeID][]*placement.Unit
	partners map[cluster.NodeID][]cluster.NodeID
}

// rebalance moves units to the servers that hold the fewest bytes for their
// size. Every move lowers the sum of weight²/capacity.
func (p *plan) rebalance() {
	s := &scale{plan: p, balance: &p.balance, capacity: make([]float64, len(p.state.Nodes())+1),
		held: map[cluster.NodeID][]*placement.Unit{}, partners: map[cluster.NodeID][]cluster.NodeID{}}
	for _, n := range p.nodes(cluster.Server) {
		_, weighed := s.weight[n.ID]
		if capacity := p.said(n).Capacity; p.fit(n) && capacity > 0 && (weighed || !s.projected) {
			s.servers, s.capacity[n.ID] = append(s.servers, n), float64(capacity)
		}
	}
	if !s.projected && !s.weigh() {
		return
	}
	// The lightest server always comes next, so that none is filled past what the others will have.
	for open := slices.Clone(s.servers); len(open) > 0 && p.running < p.settings.MovesCluster; {
		target := slices.MinFunc(open, func(x, y *placement.Node) int { return cmp.Compare(s.cost(x, s.empty), s.cost(y, s.empty)) })
		if !p.receiveSlot(target) || !s.moveTo(target) {
			open = slices.DeleteFunc(open, func(n *placement.Node) bool { return n == target })
		}
	}

	switch {
	case slices.ContainsFunc(p.state.Moves(), func(u *placement.Unit) bool { return u.Cause == placement.MoveRebalance }):
		s.projected = true
	case len(p.reactions) > 0 || p.running > 0 || p.unevenShards:
	case s.projected: // measure what came of the moves
		s.projected = false
		clear(p.measures)
	default:
		r := p.balanceRoles(true)
		if len(r.Swap) == 0 {
			r = placement.Reaction{Balanced: true, Action: placement.ActionRebalance,
				Reason: "The rebalance is done: no move that racks and space allow would spread the units more evenly."}
		}
		p.reactions = append(p.reactions, r)
	}
}

// weigh measures the servers, and reports false until all have answered.
func (s *scale) weigh() bool {
	var bytes, copies int64
	var silent []cluster.NodeID
	for _, n := range s.servers {
		if held := s.state.Load(n.ID).Copies; held > 0 && s.measurement(n.ID).bytes == nil {
			silent = append(silent, n.ID)
		} else if held > 0 {
			bytes, copies = bytes+s.measurement(n.ID).total, copies+int64(held)
		}
	}
	if len(silent) > 0 {
		s.note("The rebalance waits for the sizes of the units on %s.", s.state.List(silent))
		return false
	}
	s.weight, s.copies = map[cluster.NodeID]int64{}, map[cluster.NodeID]int{}
	s.empty = max(cluster.ChunkSize, bytes/max(1, copies)/emptyShare)
	for _, n := range s.servers {
		s.copies[n.ID] = s.state.Load(n.ID).Copies
		s.weight[n.ID] = s.measurement(n.ID).total + s.empty*int64(s.copies[n.ID])
	}
	for _, u := range s.state.Moves() {
		if _, sound := s.weight[u.Leaving]; sound && !u.Paused {
			s.weight[u.Leaving] -= s.measurement(u.Leaving).bytes[u.ID] + s.empty
			s.copies[u.Leaving]--
		}
		if _, sound := s.weight[u.Target]; sound && !u.Paused {
			s.weight[u.Target] += s.toCopy(u, u.Target)
		}
	}
	return true
}

// cost is what each byte adds to the sum when a server gains so much weight, or saves when it loses it.
func (s *scale) cost(n *placement.Node, gain int64) float64 {
	return float64(2*s.weight[n.ID]+gain) / s.capacity[n.ID]
}

// moveTo starts a move to one server, and reports false if none would even things out.
func (s *scale) moveTo(target *placement.Node) bool {
	if s.partners[target.ID] == nil {
		s.partners[target.ID] = s.state.Partners(target.ID)
	}
	u, leaving := s.choose(target, s.partners[target.ID])
	if u == nil {
		return false
	}
	s.partners[target.ID] = append(s.partners[target.ID], newPartners(u, leaving, s.partners[target.ID])...)
	weight := s.measurement(leaving).bytes[u.ID] + s.empty
	s.weight[leaving] -= weight
	s.weight[target.ID] += weight
	s.copies[leaving]--
	s.copies[target.ID]++
	s.projected = true
	s.moved[u.ID]++
	s.spend(u, target.ID)
	r := s.add(u, placement.ActionStartMove, "", "Units move to servers that hold little, because an operator asked for balance.")
	r.Start = append(r.Start, placement.Move{Ref: u.Ref(), Target: target.ID, Leaving: leaving, Cause: placement.MoveRebalance})
	return true
}

// newPartners returns those that a server would gain by taking a copy's place.
func newPartners(u *placement.Unit, leaving cluster.NodeID, partners []cluster.NodeID) []cluster.NodeID {
	return slices.DeleteFunc(u.OtherCopies(leaving), func(id cluster.NodeID) bool { return slices.Contains(partners, id) })
}

// choose picks a copy for the target to take over, from the heaviest server that has one. Once the
// target has partners enough, it looks first among the units that would bring it no new one.
func (s *scale) choose(target *placement.Node, partners []cluster.NodeID) (*placement.Unit, cluster.NodeID) {
	bar := s.cost(target, s.empty) / worthMoving
	heavy := slices.DeleteFunc(slices.Clone(s.servers), func(n *placement.Node) bool { return s.cost(n, -s.empty) <= bar })
	slices.SortStableFunc(heavy, func(x, y *placement.Node) int { return cmp.Compare(s.cost(y, -s.empty), s.cost(x, -s.empty)) })
	for _, anyPartner := range []bool{len(partners) < placement.Partnerships, true} {
		for _, from := range heavy {
			if u := s.best(from, target, func(u *placement.Unit) bool { return anyPartner || len(newPartners(u, from.ID, partners)) == 0 }); u != nil {
				return u, from.ID
			}
		}
	}
	return nil, 0
}

// siblingsOn counts the units of a unit's group that a server has, or may be about to get from this plan.
func (p *plan) siblingsOn(u *placement.Unit, id cluster.NodeID) (count int) {
	for _, sibling := range p.state.Group(u) {
		if sibling.HasCopy(id) || sibling.Target == id || p.taken[sibling.ID] {
			count++
		}
	}
	return count
}

// best returns the unit whose move between two servers would lower the sum the most, or nil.
// One counts for less if the target has others of its group.
func (s *scale) best(from, target *placement.Node, suits func(*placement.Unit) bool) (best *placement.Unit) {
	if s.held[from.ID] == nil {
		s.held[from.ID] = s.state.Held(from.ID)
	}
	var most float64
	sizes := s.measurement(from.ID).bytes
	// Units that are nearly empty do little for the balance of bytes, and may fill later. So none goes where there are more.
	crowded := float64(2*s.copies[target.ID]+1)/s.capacity[target.ID] > float64(2*s.copies[from.ID]-1)/s.capacity[from.ID]
	for _, u := range s.held[from.ID] {
		if u.Target != 0 || !u.AllCurrent() || !suits(u) || !s.state.Movable(u, from.ID, target.ID) || !s.sendSlot(u) {
			continue
		}
		size, known := sizes[u.ID]
		weight := size + s.empty
		gain := float64(weight) * (s.cost(from, -weight) - s.cost(target, weight)/worthMoving) / float64(1+s.siblingsOn(u, target.ID))
		if known && gain > most && (size >= s.empty || !crowded) && !s.taken[u.ID] && s.moved[u.ID] < movesAtMost && s.sends(u) && s.offered(u, target) {
			best, most = u, gain
		}
	}
	return best
}
