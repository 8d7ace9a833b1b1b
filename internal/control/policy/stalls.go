package policy

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// stalls returns a departure for each server whose copies are behind and may be rebuilt elsewhere, and notes what
// holds the rest back. handled has the servers that a verdict or an operator is already dealing with.
//
// The brakes count these servers beside those that are down or blamed. They do not count against those in
// turn: one full disk must not stop a dead server's rebuild. Nor may they stop each other's for good, since
// their units are on one copy. Where only their number brakes them, they take turns to start moves.
func (b *Planner) stalls(handled map[cluster.NodeID]bool) []*departure {
	servers, behind, longest := b.nodes(cluster.Server), b.copiesBehind(handled), map[cluster.NodeID]time.Duration{}
	for id, units := range behind {
		for _, u := range units {
			longest[id] = max(longest[id], b.idle(u, id))
		}
	}
	fails := func(n *placement.Node) bool { return blamedOrSlow(n) && b.state.Load(n.ID).Copies > 0 }
	together := b.brakes(func(n *placement.Node) bool { return fails(n) || longest[n.ID] >= noticeAfter })
	holds := func(n *placement.Node) bool {
		return together(n) && b.brakes(func(o *placement.Node) bool { return fails(o) || o == n })(n)
	}

	var all, inTurn []*departure
	var braked, held, maintained []cluster.NodeID
	for _, n := range servers {
		noticed := longest[n.ID] >= noticeAfter
		switch {
		case len(behind[n.ID]) == 0 || handled[n.ID]:
		case n.Maintenance || b.state.Switches().Maintenance:
			if noticed || n.Down || n.Maintenance {
				maintained = append(maintained, n.ID)
			}
		case n.Held && noticed:
			held = append(held, n.ID)
		case noticed && holds(n):
			braked = append(braked, n.ID)
		default:
			d := &departure{Node: n, cause: placement.MoveStalled, why: fmt.Sprintf("%s for %s", b.trouble(n, behind[n.ID]), b.patience())}
			d.units = slices.DeleteFunc(slices.Clone(behind[n.ID]), func(u *placement.Unit) bool { return !b.stalled(u, n.ID) })
			if len(d.units) > 0 && longest[n.ID] < b.patience() {
				d.why = "its copies are quarantined"
			}
			d.due = len(d.units) > 0
			verdictIsSooner := 0 < b.movesIn[n.ID] && b.movesIn[n.ID] < b.patience()-longest[n.ID]
			rebuildIn := (b.patience() - longest[n.ID]).Round(time.Second)
			switch {
			case d.due:
			case noticed && !verdictIsSooner:
				b.note("%s gives %s, because %s for %s: unless that ends, its copies are rebuilt elsewhere in %s.", n.Name,
					noFurtherCopy(behind[n.ID]), b.trouble(n, behind[n.ID]), longest[n.ID].Round(time.Second), rebuildIn)
			case b.said(n).Full:
				// The server says so itself, so this waits for no timer: a slow last sync would put that off.
				b.note("%s gives %s, and its disk is full: free some space, or copies that do not fit are rebuilt "+
					"elsewhere after %s without progress.", n.Name, noFurtherCopy(behind[n.ID]), b.patience())
			}
			if all = append(all, d); d.due && noticed && together(n) {
				inTurn = append(inTurn, d)
			}
		}
	}
	for i, d := range inTurn {
		if d.due = i == int(b.now/b.patience())%len(inTurn); !d.due {
			b.note("%s gives %s, and waits its turn to have them rebuilt elsewhere, because several servers have stalled: `causeway node drain %[1]s` starts that now.",
				d.Name, noFurtherCopy(d.units))
		}
	}
	noteOn := func(ids []cluster.NodeID, why string) {
		if len(ids) > 0 {
			b.note("Copies on %s are behind and are not rebuilt elsewhere, because %s.", b.state.List(ids), why)
		}
	}
	noteOn(maintained, "maintenance is on: end it once the work is done")
	noteOn(held, "nothing moves under an ambiguous verdict: repair the cut, or run `causeway moves approve-rack RACK`")
	noteOn(braked, "a whole rack or too many servers are failing at once: repair the shared cause, or run `causeway node drain SERVER`")
	return all
}

// noFurtherCopy words the worst that some units lack while one copy of each is behind.
func noFurtherCopy(units []*placement.Unit) string {
	if slices.ContainsFunc(units, func(u *placement.Unit) bool { return u.Degraded || u.CopyCount() == cluster.MinCopies }) {
		return words.Count(len(units), "unit") + " no second copy"
	}
	return words.Count(len(units), "unit") + " no third copy"
}

// copiesBehind returns, by server, the units whose copy there is behind. It leaves
// out the stale copies on handled servers. It also leaves out, and notes, those that no other copy could be made of.
func (b *Planner) copiesBehind(handled map[cluster.NodeID]bool) map[cluster.NodeID][]*placement.Unit {
	behind, unsent := map[cluster.NodeID][]*placement.Unit{}, map[cluster.NodeID]int{}
	mute := make([]bool, len(b.state.Nodes())+1)
	for _, n := range b.nodes(cluster.Server) {
		mute[n.ID] = !n.Down && b.idles(n)
	}
	isUnsent := func(u *placement.Unit) bool { return !u.Lost && mute[u.Primary] }
	if slices.Contains(mute, true) {
		for u := range b.state.EachDegraded() {
			if isUnsent(u) {
				unsent[u.Primary]++
			}
		}
	}
	for _, n := range b.nodes(cluster.Server) {
		if !handled[n.ID] { // so a lost rack's units are not looked at
			behind[n.ID] = slices.DeleteFunc(slices.Collect(b.state.EachStale(n.ID)), isUnsent)
		}
		slices.SortFunc(behind[n.ID], func(x, y *placement.Unit) int { return cmp.Compare(x.ID, y.ID) })
		why := "it does not report to the leader"
		if b.hung(n.ID) {
			why = "its disk has hung"
		}
		if b.hung(n.ID) || b.progress.idleFor[n.ID] >= noticeAfter {
			behind[n.ID] = slices.DeleteFunc(b.state.Held(n.ID), func(u *placement.Unit) bool { return u.Target == n.ID || u.Degraded && u.Primary == n.ID })
		}
		if unsent[n.ID] > 0 {
			b.note("%s has the only current copy of %s, and no rebuild can start because %s: repair that.", n.Name, words.Count(unsent[n.ID], "unit"), why)
		}
	}
	return behind
}

// trouble words the likely reason why a server's copies of these units stay behind.
func (b *Planner) trouble(n *placement.Node, units []*placement.Unit) string {
	const stuck = "its stale copies have made no progress"
	switch said := b.said(n); {
	case said.DiskHung:
		return "its disk has hung"
	case b.idles(n):
		return "it has not reported to the leader"
	case said.Full:
		return "its disk is full and " + stuck
	case slices.ContainsFunc(units, func(u *placement.Unit) bool { return b.matrix.NoRoute(u.Primary, n.ID) }):
		return "a partner has no route to it and " + stuck
	}
	return stuck
}
