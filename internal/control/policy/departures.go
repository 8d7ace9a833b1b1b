package policy

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
	"causeway/internal/control/verdict"
)

// departure is a server that should give up its units.
type departure struct {
	*placement.Node
	cause   placement.MoveCause
	verdict cluster.VerdictKind
	// due is set once moves may start or resume. Until then, those that run go
	// on: a new leader's fresh timers must not stop what the log has begun.
	due bool
	why string
	// braked is set if it gives up only the units that have lost two copies.
	braked bool
	// emptied is set if it gives up only those that it has come back without.
	emptied bool
	// units are those that it gives up. Only in those two cases, and for MoveStalled, are they not all that it holds, and listed from the start.
	units []*placement.Unit
}

// urgency orders the causes: missing redundancy comes first.
var urgency = []placement.MoveCause{placement.MoveLost, placement.MoveRebuild, placement.MoveSlow, placement.MoveStalled, placement.MoveApproved, placement.MoveEvacuate, placement.MoveDrain}

func blamed(n *placement.Node) bool { return n.Down || n.Blamed }

func blamedOrSlow(n *placement.Node) bool { return blamed(n) || n.Slow }

func (b *Planner) approved(n *placement.Node) bool {
	return slices.Contains(b.state.Switches().ApprovedRacks, n.Rack)
}

// brakes returns a test of whether a failing server must keep its units. When more servers fail together than one
// fault explains, the cause is probably shared, and copying their units would load the network that is failing.
// So the brakes are all or nothing: none of those servers is evacuated, not even the first few.
func (b *Planner) brakes(fails func(*placement.Node) bool) func(*placement.Node) bool {
	servers := b.nodes(cluster.Server)
	inRack, soundInRack := map[string][]*placement.Node{}, map[string]int{}
	away := func(n *placement.Node) time.Duration { return b.state.Away(n, b.stamp(b.now)) }
	var empty, failing []*placement.Node
	for _, n := range servers {
		if fails(n) && b.state.Load(n.ID).Copies+b.state.ShardsOn(n.ID) == 0 {
			if n.Down && !n.DiskLost { // any other has a fault of its own, which may last for ever
				empty = append(empty, n)
			}
			continue
		}
		inRack[n.Rack] = append(inRack[n.Rack], n)
		if !fails(n) {
			soundInRack[n.Rack]++
		} else if !n.Maintenance && !b.approved(n) {
			failing = append(failing, n)
		}
	}
	tooMany := len(failing) > 0 && countServers(failing).OverBrake(countServers(servers), b.state.Settings())
	return func(n *placement.Node) bool {
		elsewhere := func(o *placement.Node) bool { return o.Machine() != n.Machine() }
		// An empty server is part of this fault unless it went so much earlier that its units have been rebuilt meanwhile.
		together := func(o *placement.Node) bool {
			return o.Rack == n.Rack && elsewhere(o) && away(o)-away(n) < b.state.Settings().RebuildAfter
		}
		severalMachines := slices.ContainsFunc(inRack[n.Rack], elsewhere) || slices.ContainsFunc(empty, together)
		wholeRack := soundInRack[n.Rack] == 0 && severalMachines
		return !b.approved(n) && (tooMany || wholeRack)
	}
}

func countServers(servers []*placement.Node) verdict.ServerCount {
	machines := map[cluster.Machine]bool{}
	for _, n := range servers {
		machines[n.Machine()] = true
	}
	return verdict.ServerCount{Servers: len(servers), Machines: len(machines)}
}

// lostTwo reports whether a unit of three copies is left with one, which is not a server's. The brakes let it get a second.
// Where a share of the servers fails, these units are about the square of that share, so they add little load.
func lostTwo(u *placement.Unit, server cluster.NodeID) bool {
	return u.Degraded && u.CopyCount() > cluster.MinCopies && u.Stale(server)
}

// thoseThatLostTwo returns them in order, under each of their stale copies.
func (b *Planner) thoseThatLostTwo() map[cluster.NodeID][]*placement.Unit {
	byStale := map[cluster.NodeID][]*placement.Unit{}
	for u := range b.state.EachDegraded() {
		if u.CopyCount() > cluster.MinCopies {
			for _, id := range u.StaleCopies() {
				byStale[id] = append(byStale[id], u)
			}
		}
	}
	for _, units := range byStale {
		slices.SortFunc(units, func(x, y *placement.Unit) int { return cmp.Compare(x.ID, y.ID) })
	}
	return byStale
}

// stillDeclared reports whether the rebuild that a server's lost disk called for is unfinished. A start ends the declaration, however brief.
// Below level 9, a new leader knows only of the units that are as that left them.
func (b *Planner) stillDeclared(n *placement.Node) bool {
	untouched := func(u *placement.Unit) bool { return u.Epoch <= n.Declared && u.Stale(n.ID) }
	return n.Declared != 0 && (n.BehindSinceDeclared || b.rebuilding[n.ID] || slices.ContainsFunc(b.state.Held(n.ID), untouched))
}

// departures applies the brakes, and returns the servers that should give up units, most urgent first.
func (b *Planner) departures() []*departure {
	settings, switches := b.state.Settings(), b.state.Switches()
	servers, approved, holds := b.nodes(cluster.Server), b.approved, b.brakes(blamed)
	// A slow server waits for the others, but does not hold back a dead one's rebuild.
	holdsSlow := b.brakes(blamedOrSlow)
	leftWithOne := sync.OnceValue(b.thoseThatLostTwo)
	var all []*departure
	var braked, doubted []cluster.NodeID
	what := "Nothing moves"
	handled := map[cluster.NodeID]bool{}
	b.movesIn = map[cluster.NodeID]time.Duration{}
	for _, n := range servers {
		if b.state.Load(n.ID).Copies == 0 {
			delete(b.rebuilding, n.ID)
			continue
		}
		d := &departure{Node: n, due: true}
		key, wait := verdict.Key{Server: n.ID}, settings.EvacuateAfter
		switch {
		case n.DiskLost:
			d.cause, d.why = placement.MoveLost, "its disk is lost"
		case n.Draining && n.DrainedAsUnfit:
			d.cause, d.why = placement.MoveDrain, "its file system is unfit for a store"
		case n.Draining:
			d.cause, d.why = placement.MoveDrain, "an operator is draining it"
		case n.Maintenance || switches.Maintenance:
			continue
		case n.Down:
			d.cause, key.Kind = placement.MoveRebuild, cluster.VerdictDown
			if !approved(n) {
				wait = settings.RebuildAfter
			}
			d.why = fmt.Sprintf("nobody has reached it for %s", wait)
			if b.stillDeclared(n) {
				wait, d.why = 0, "its disk was declared lost, and it has gone again"
			}
		case n.Slow && (!n.Held || approved(n)):
			d.cause, key.Kind = placement.MoveSlow, cluster.VerdictSlow
			d.why = fmt.Sprintf("it has been far slower than its partners for %s", wait)
		case n.Blamed && (!n.Held || approved(n)):
			d.cause, key.Kind = placement.MoveEvacuate, cluster.VerdictServer
			d.why = fmt.Sprintf("many gateways have not reached it for %s", wait)
		case n.Held && approved(n):
			key = verdict.Key{Kind: cluster.VerdictAmbiguous}
		default:
			if rest := b.restOfRebuild(n); rest != nil {
				all = append(all, rest)
			}
			continue
		}
		if d.verdict = key.Kind; d.verdict != "" {
			f := b.standing(key)
			if approved(n) {
				d.cause, d.why = placement.MoveApproved, "an operator approved the evacuation of rack "+n.Rack
			} else if holds(n) || key.Kind == cluster.VerdictSlow && holdsSlow(n) {
				braked, handled[n.ID] = append(braked, n.ID), true
				d.braked = true
				d.units = leftWithOne()[n.ID]
				if !n.Down || len(d.units) == 0 {
					continue
				}
				what = "Only units that have lost two copies move"
			}
			waited := max(b.now-f.since, b.state.Away(n, b.stamp(b.now)))
			b.movesIn[n.ID] = max(0, wait-waited)
			d.due = f.State == verdict.Holds && b.movesIn[n.ID] == 0
			if n.Down && f.State != verdict.Holds && b.movesIn[n.ID] == 0 {
				doubted = append(doubted, n.ID)
			}
		}
		all, handled[n.ID] = append(all, d), d.due || n.Down
	}
	if len(braked) > 0 {
		b.note("%s off %s, because a whole rack or too many servers are failing at once: repair the shared cause, or run `causeway moves approve-rack RACK`.", what, b.state.List(braked))
	}
	if slow := b.result.SlowBeyondBrake; len(slow) > 0 {
		b.note("Clients wait for %s, which keep their copies because too many servers are slow at once: repair the shared cause, or run `causeway node drain SERVER`.", b.state.List(slow))
	}
	if len(doubted) > 0 {
		b.note("Nothing moves off %s until the nodes' reports show again that nobody reaches it.", b.state.List(doubted))
	}
	all = append(all, b.stalls(handled)...)
	slices.SortStableFunc(all, func(x, y *departure) int {
		return cmp.Compare(slices.Index(urgency, x.cause), slices.Index(urgency, y.cause))
	})
	return all
}

func (b *Planner) note(format string, args ...any) {
	b.notes = append(b.notes, fmt.Sprintf(format, args...))
}
