package policy

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
	"causeway/internal/control/verdict"
)

const (
	// A unit may swap roles swapBurst times at once, and then once every
	// swapEvery. A swap that restores service is never held back.
	swapBurst = 4
	swapEvery = 30 * time.Second
	// balanceBatch bounds the swaps of one decision that only evens out the load.
	balanceBatch = 64
)

// swaps returns the role changes that are due, the most pressing kind first.
func (b *Planner) swaps() []placement.Reaction {
	maps.DeleteFunc(b.swapDebt, func(_ cluster.UnitID, paid time.Duration) bool { return paid <= b.now })
	if r := b.restoreService(); len(r.Swap) > 0 {
		return []placement.Reaction{r}
	}
	var reactions []placement.Reaction
	for _, n := range b.nodes(cluster.Server) {
		r := placement.Reaction{Action: placement.ActionSwap}
		var why string
		switch {
		case n.Maintenance:
			why = "it is in maintenance"
		case n.Draining:
			why = "it is being drained"
		case n.Blamed && b.holds(verdict.Key{Kind: cluster.VerdictServer, Server: n.ID}):
			why, r.Verdict = "many gateways cannot reach it", cluster.VerdictServer
		case b.progress.idleFor[n.ID] >= b.patience():
			why = b.trouble(n, nil)
		default:
			continue
		}
		if r.Swap = b.demote(n.ID, nil); len(r.Swap) > 0 {
			r.Reason = fmt.Sprintf("%s hands its units' lead to their other copies, because %s.", n.Name, why)
			reactions = append(reactions, r)
		}
	}
	if len(reactions) == 0 && b.now-b.start >= b.state.Settings().Cooldown { // a new leader has not seen what came before
		if r := b.balanceRoles(false); len(r.Swap) > 0 {
			reactions = append(reactions, r)
		}
	}
	return reactions
}

func (b *Planner) holds(key verdict.Key) bool {
	f := b.standing(key)
	return f != nil && f.State == verdict.Holds
}

// successors returns the current copies that are known to be able to take over.
// If one and the primary cannot reach each other, it is for either to ask to go on without the other.
func (b *Planner) successors(u *placement.Unit) []cluster.NodeID {
	current := u.CurrentCopies()
	return slices.DeleteFunc(u.OtherCurrent(u.Primary), func(id cluster.NodeID) bool {
		n := b.state.Node(id)
		apart := func(other cluster.NodeID) bool {
			return other != id && (b.matrix.NoRoute(other, id) || b.matrix.NoRoute(id, other))
		}
		return n.Down || n.Slow || !b.matrix.Fresh(id) || b.hung(id) || slices.ContainsFunc(current, apart)
	})
}

// paySwap charges a unit for a swap, and reports false if it has swapped too often.
func (b *Planner) paySwap(u *placement.Unit) bool {
	paid := max(b.swapDebt[u.ID], b.now) + swapEvery
	if paid-b.now > swapBurst*swapEvery {
		return false
	}
	b.swapDebt[u.ID] = paid
	return true
}

// demote returns the swaps that take the lead from a server, wherever another copy is
// better placed. The servers in blamed are about to get a verdict too.
func (b *Planner) demote(id cluster.NodeID, blamed map[cluster.NodeID]bool) []placement.Copy {
	if b.state.Load(id).Primaries == 0 {
		return nil
	}
	var swaps []placement.Copy
	for _, u := range b.state.Held(id) {
		if u.Primary != id {
			continue
		}
		able := slices.DeleteFunc(b.successors(u), func(next cluster.NodeID) bool { return !b.state.Node(next).Takes() || blamed[next] })
		if len(able) == 0 {
			continue
		}
		next := slices.MinFunc(able, func(x, y cluster.NodeID) int { return len(b.cutOff[x]) - len(b.cutOff[y]) })
		gain := len(b.cutOff[id]) - len(b.cutOff[next])
		if gain > 0 || gain == 0 && b.paySwap(u) {
			swaps = append(swaps, placement.Copy{Ref: u.Ref(), Server: next})
		}
	}
	return swaps
}

// restoreService swaps as few primaries as will get round a lasting cut. A gateway with a detour is served
// already, so it considers only a primary to which some gateway has had no route at all for Steady. Each unit is
// decided by itself, and swaps only if more gateways then reach it. So no smaller set of swaps serves as many.
func (b *Planner) restoreService() placement.Reaction {
	r := placement.Reaction{Action: placement.ActionSwap}
	if !b.result.Ready || len(b.cutOff) == 0 {
		return r
	}
	gateways, steady := b.openGateways(), b.state.Settings().Steady
	routed := map[cluster.NodeID]int{}
	var from []cluster.NodeID
	for _, id := range slices.Sorted(maps.Keys(b.cutOff)) {
		cut := 0
		for _, since := range b.cutOff[id] {
			if b.now-since >= steady {
				cut++
			}
		}
		kind := b.verdictOn(id)
		if cut == 0 || kind == "" {
			continue
		}
		before := len(r.Swap)
		for _, u := range b.state.Held(id) {
			if u.Primary != id {
				continue
			}
			best, most := id, len(gateways)-cut
			for _, next := range b.successors(u) {
				if _, known := routed[next]; !known {
					routed[next] = b.reach(next, gateways)
				}
				if routed[next] > most {
					best, most = next, routed[next]
				}
			}
			if best != id {
				r.Swap = append(r.Swap, placement.Copy{Ref: u.Ref(), Server: best})
			}
		}
		if len(r.Swap) > before {
			from = append(from, id)
			if r.Verdict != cluster.VerdictAmbiguous {
				r.Verdict = kind
			}
			r.Evidence = append(r.Evidence, fmt.Sprintf("%s had no route to %s, even by a detour, for %s.", words.Count(cut, "gateway"), b.state.Name(id), steady))
		}
	}
	r.Reason = fmt.Sprintf("The cut has held steady, so units led by %s swap roles wherever more gateways can reach the other copy.", b.state.List(from))
	r.Alternatives = []string{
		"Swapping the units that a detour still reaches: they are being served.",
		"Writing to one copy: the two copies still reach each other, so redundancy need not be given up.",
	}
	return r
}

// verdictOn returns the kind of the newest verdict that names a server, or "".
func (b *Planner) verdictOn(server cluster.NodeID) cluster.VerdictKind {
	for _, v := range slices.Backward(b.state.Verdicts()) {
		if slices.Contains(v.Servers, server) {
			return v.Kind
		}
	}
	return ""
}

// mostCrowdedFirst returns a server's units, beginning with those whose primaries lead more of their groups than it does.
// Taking those back gives a stream as many servers as it had.
func (b *Planner) mostCrowdedFirst(id cluster.NodeID) []*placement.Unit {
	units, excess := b.state.Held(id), map[*placement.Unit]int{}
	for _, u := range units {
		for _, sibling := range b.state.Group(u) {
			switch sibling.Primary {
			case id:
				excess[u]--
			case u.Primary:
				excess[u]++
			}
		}
	}
	slices.SortStableFunc(units, func(x, y *placement.Unit) int { return excess[y] - excess[x] })
	return units
}

// balanceRoles makes servers primary again where faults or maintenance demoted
// them. Unless exact, it leaves a small imbalance alone.
func (b *Planner) balanceRoles(exact bool) placement.Reaction {
	r := placement.Reaction{Action: placement.ActionSwap, Reason: "Some units swap roles, so that each server leads about half of its units."}
	// lead is each server's Surplus. A swap moves as much of it as the unit has copies.
	lead := map[cluster.NodeID]int{}
	var short []cluster.NodeID
	for _, n := range b.nodes(cluster.Server) {
		load := b.state.Load(n.ID)
		lead[n.ID] = load.Surplus
		slack := max(2, load.Copies/4)
		if exact {
			slack = 0
		}
		if n.Takes() && !n.Held && (exact || b.calm(n.ID)) && lead[n.ID] < -slack {
			short = append(short, n.ID)
		}
	}
	for _, id := range short {
		for _, u := range b.mostCrowdedFirst(id) {
			if len(r.Swap) == balanceBatch {
				return r
			}
			evensOut := u.Target == 0 && lead[u.Primary]-lead[id] > u.CopyCount()
			if evensOut && slices.Contains(b.successors(u), id) && len(b.cutOff[id]) == 0 && (exact || b.calm(u.Primary) && b.paySwap(u)) {
				r.Swap = append(r.Swap, placement.Copy{Ref: u.Ref(), Server: id})
				lead[u.Primary] -= u.CopyCount()
				lead[id] += u.CopyCount()
				if u.CopyCount() > cluster.MinCopies {
					r.Reason = "Some units swap roles, so that each server leads its share of its units."
				}
			}
		}
	}
	return r
}
