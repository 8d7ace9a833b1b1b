package policy

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// obstacles counts the units that cannot leave a server yet, by the reason.
type obstacles struct {
	silent, cooling, held, queued, unsized, tooBig, homeless int
	// longest is the longest cooldown, and bytes the size of the units that are too big.
	longest time.Duration
	bytes   int64
	// stalled has the targets that made no progress.
	stalled []cluster.NodeID
	// occupied counts the units whose only targets have a quarantined copy of them, and occupiedServer is one of those.
	occupied       int
	occupiedServer cluster.NodeID
}

// turn orders the units that wait to leave.
type turn int

const (
	// firstTurn is for the units whose data is on one copy.
	firstTurn turn = iota
	// emptyTurn is for those on one copy that hold nothing.
	emptyTurn
	moveTurn
	// spareTurn is for the units that have two current copies besides the one that leaves.
	spareTurn
	trashTurn
	turns
)

// yields reports whether a move pauses to give its slot to one of an earlier turn. So a rebuild waits only for other rebuilds.
func (t turn) yields() bool { return t >= moveTurn }

func (p *plan) turnOf(u *placement.Unit, leaving cluster.NodeID) turn {
	switch {
	case p.trash[u.ID.Volume()]:
		return trashTurn
	case hasSpare(u, leaving):
		return spareTurn
	case !u.Degraded:
		return moveTurn
	}
	if size, _ := p.size(u); size == 0 {
		return emptyTurn
	}
	return firstTurn
}

// inTurns sorts a departure's units.
func (p *plan) inTurns(d *departure) (units [turns][]*placement.Unit) {
	if d.units == nil && d.cause != placement.MoveStalled {
		d.units = p.state.Held(d.ID)
	}
	for _, u := range d.units {
		its := p.turnOf(u, d.ID)
		units[its] = append(units[its], u)
	}
	return units
}

// hasSpare reports whether a unit has two current copies besides the one that leaves, if any does.
func hasSpare(u *placement.Unit, leaving cluster.NodeID) bool {
	return u.CanSpareOne() || !u.Degraded && !u.Current(leaving)
}

// departAll starts the moves that are due. Volumes in the trash come last, and
// wait while any other unit needs a turn, so that they do not take its space.
func (p *plan) departAll(departures []*departure) {
	departures = slices.DeleteFunc(slices.Clone(departures), func(d *departure) bool { return !d.due })
	blocked := make([]obstacles, len(departures))
	units := make([][turns][]*placement.Unit, len(departures))
	for i, d := range departures {
		units[i] = p.inTurns(d)
	}
	give := func(now turn) {
		p.tendYielding(now)
		for i, d := range departures {
			p.depart(d, units[i][now], &blocked[i])
		}
	}
	give(firstTurn)
	give(emptyTurn)
	give(moveTurn)
	give(spareTurn)
	p.tendYielding(trashTurn)
	waiting := slices.ContainsFunc(blocked, func(o obstacles) bool { return o.queued+o.unsized > 0 })
	for i, d := range departures {
		if !waiting && len(p.trash) > 0 {
			p.depart(d, units[i][trashTurn], &blocked[i])
		}
		p.noteObstacles(d, &blocked[i])
	}
}

// depart starts moves of some units off one server, as far as the cooldown and the budget allow.
func (p *plan) depart(d *departure, units []*placement.Unit, o *obstacles) {
	for _, u := range units {
		if p.sheds(u) {
			continue
		}
		// A move that runs is left to finish. The exception is where that
		// move would give the unit no further current copy, and this one would.
		gains := u.Target != 0 && (u.Leaving == 0 || u.Stale(u.Leaving))
		restores := !gains && u.Leaving != d.ID && p.behind(u, d.ID) && (d.Down || d.Slow || d.DiskLost || p.stalled(u, d.ID))
		if u.Target == d.ID || p.taken[u.ID] || u.Target != 0 && !u.Paused && !restores && p.sends(u) {
			continue
		}
		if p.setbacks[copyID{u.ID, u.Target}].stalled && !slices.Contains(o.stalled, u.Target) {
			o.stalled = append(o.stalled, u.Target)
		}
		leaving := p.firstToLeave(d, u)
		// Such a move has copied all, and its absent copy may be back in a moment.
		if d.ID == u.Primary && u.Paused && p.state.MoveAwaitsDeputy(u) && (leaving == d.ID || !p.state.Node(leaving).Down) {
			continue
		}
		target := p.chooseTarget(d, u, leaving, o)
		if target == 0 {
			continue
		}
		p.spend(u, target)
		r := p.add(u, placement.ActionStartMove, d.verdict, "Units move off %s, because %s.", d.Name, d.why)
		r.Start = append(r.Start, placement.Move{Ref: u.Ref(), Target: target, Leaving: leaving, Cause: d.cause})
		r.Evidence = append(r.Evidence, fmt.Sprintf("Unit %d of %s goes from %s to %s, which has space for it.",
			u.ID.Index(), p.state.Volume(u.ID.Volume()).Name, p.state.Name(u.Primary), p.state.Name(target)))
		if leaving != d.ID {
			r.Evidence = append(r.Evidence, fmt.Sprintf("It replaces the stale copy on %s first, so that the only current one is not given up.", p.state.Name(leaving)))
		}
		if d.cause.Automatic() {
			r.Alternatives = []string{"Leaving them: they would depend on a detour or on one copy for as long as the fault lasts."}
		}
	}
}

// firstToLeave returns the copy that a departure replaces next. A unit on one copy gets a second
// before it gives up the first, if no stale copy is catching up and another server can replace one.
func (p *plan) firstToLeave(d *departure, u *placement.Unit) cluster.NodeID {
	catchesUp := func(id cluster.NodeID) bool { return p.reaches(u, p.state.Node(id)) && !p.stalled(u, id) }
	if !u.Degraded || u.Primary != d.ID || slices.ContainsFunc(u.StaleCopies(), catchesUp) {
		return d.ID
	}
	for _, stale := range slices.Backward(u.StaleCopies()) {
		if p.allocate().Partner(u.OtherCopies(stale), u.Promised(), func(n *placement.Node) bool { return n.ID != stale && p.offered(u, n) }) != 0 {
			return stale
		}
	}
	return d.ID
}

func (p *plan) allocate() *placement.Allocator {
	if p.allocator == nil {
		p.allocator = p.state.NewAllocator(p.hints())
	}
	return p.allocator
}

// chooseTarget returns the server that a unit may move to now. Otherwise it counts the obstacle, and returns zero.
func (p *plan) chooseTarget(d *departure, u *placement.Unit, leaving cluster.NodeID, o *obstacles) cluster.NodeID {
	queue := func() {
		if u.Degraded || leaving == 0 || u.Stale(leaving) {
			o.queued++
		}
	}
	switch left := p.state.Cooling(u, p.stamp(p.now)); {
	case !p.sends(u):
		o.silent++
	case d.cause.Automatic() && left > 0:
		o.cooling, o.longest = o.cooling+1, max(o.longest, left)
	case d.cause.Automatic() && p.state.Node(u.Primary).Held:
		o.held++
	case !p.sendSlot(u):
		queue()
	default:
		// Choose the best target first, and wait if it is at its cap. Taking whichever
		// server is free would scatter units over the whole fleet.
		reached := false
		target := p.bestTarget(d, u, leaving, func(n *placement.Node) bool {
			if n.ID == leaving || !p.reaches(u, n) {
				return false
			}
			reached = true
			return p.offered(u, n)
		})
		switch size, known := p.size(u); {
		case target != 0 && p.receiveSlot(p.state.Node(target)):
			return target
		case target != 0:
			queue()
		case !reached:
			p.countHomeless(u, leaving, o)
		case !known:
			o.unsized++
		default:
			o.tooBig, o.bytes = o.tooBig+1, o.bytes+size
			if u.Stale(leaving) && !slices.Contains(p.cramped, leaving) {
				p.cramped = append(p.cramped, leaving)
			}
		}
	}
	return 0
}

// bestTarget chooses among the servers that suit. A copy may stall for its machine's port, so it goes to another if it can.
func (p *plan) bestTarget(d *departure, u *placement.Unit, leaving cluster.NodeID, suits func(*placement.Node) bool) cluster.NodeID {
	stay := u.OtherCopies(leaving)
	if d.cause == placement.MoveStalled {
		elsewhere := func(n *placement.Node) bool { return n.Machine() != d.Machine() && suits(n) }
		if target := p.allocate().Partner(stay, u.Promised(), elsewhere); target != 0 {
			return target
		}
	}
	return p.allocate().Partner(stay, u.Promised(), suits)
}

// countHomeless counts a unit that no server can take, apart if one could but for its copy that is set aside.
func (p *plan) countHomeless(u *placement.Unit, leaving cluster.NodeID, o *obstacles) {
	for _, a := range u.Quarantined {
		if n := p.state.Node(a.Server); !a.Spare && n.ID != leaving && !p.state.InRack(u.OtherCopies(leaving), n.Rack) && p.inReach(u, n) {
			o.occupied, o.occupiedServer = o.occupied+1, n.ID
			return
		}
	}
	o.homeless++
}

func (p *plan) noteObstacles(d *departure, o *obstacles) {
	note := func(units int, format string, args ...any) {
		if units > 0 {
			p.note("%s cannot leave %s%s", words.Count(units, "unit"), d.Name, fmt.Sprintf(format, args...))
		}
	}
	if len(o.stalled) > 0 {
		p.note("Moves off %s to %s are paused, because they made no progress: check the disks and links there. A restart there has them tried again at once.", d.Name, p.state.List(o.stalled))
	}
	note(o.cooling, " for up to %s, having moved lately: `causeway node drain %s` moves them at once.", o.longest.Round(time.Second), d.Name)
	var data string
	if o.bytes > 0 {
		data = " for " + humanize.IBytes(uint64(o.bytes))
	}
	free := "free some space"
	if len(p.trash) > 0 {
		free = "empty the trash"
	}
	note(o.tooBig, ", because no working server in a suitable rack has space%s below %d%%: add one, or %s.", data, p.settings.FullPercent, free)
	note(o.homeless, ", because no other server in a suitable rack is working and in reach of the data: bring one back, or add one.")
	if o.occupied > 0 {
		occupiedServer := p.state.Name(o.occupiedServer)
		note(o.occupied, ", because the servers that could take the data, such as %s, have quarantined copies of it: %s. Or add a server.", occupiedServer, placement.QuarantineChoice(occupiedServer))
	}
	note(o.silent, " until a current copy is back to send the data.")
	note(o.held, " while an ambiguous verdict holds the sender: repair the cut, or run `causeway node drain %s`.", d.Name)
	note(o.unsized, " until the sender has said how much there is to move.")
	note(o.queued, " until other moves finish: the settings moves-server, moves-rack and moves-cluster limit how many run at once.")
}
