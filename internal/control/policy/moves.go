package policy

import (
	"fmt"
	"slices"
	"time"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// keepPaused is how long a paused move's partial copy is kept, in case its cause returns.
const keepPaused = 6 * time.Hour

// plan is one round of decisions about moves.
type plan struct {
	*budget
	// leaving has the servers that give up every unit, and lagging those that give up the copies that stall.
	// Those in braked give up the units that have lost two, and those in emptied what they have come back without.
	leaving, lagging, braked, emptied map[cluster.NodeID]*departure
	allocator                         *placement.Allocator
	trash                             map[cluster.VolumeID]bool
	// taken has the units that already have a part in this plan.
	taken map[cluster.UnitID]bool
	// removed counts the copies that it takes from each server.
	removed map[cluster.NodeID]int
	// giving counts the moves that take a copy from each server.
	giving map[cluster.NodeID]int
	// yielding has, by turn, the moves that should run if earlier turns leave them space. The running ones come first.
	yielding  [turns][]*placement.Unit
	reactions []placement.Reaction
}

func (b *Planner) moves() []placement.Reaction {
	b.notes, b.cramped = nil, nil
	b.noteReplacedCopies()
	b.watchRebuilds()
	departures := b.departures()
	switches := b.state.Switches()
	if !switches.Rebalancing {
		b.balance = balance{moved: map[cluster.UnitID]int{}}
	}
	b.forgetSetbacks()
	if switches.MovesPaused {
		if slices.ContainsFunc(departures, func(d *departure) bool { return d.due && d.cause != placement.MoveDrain }) {
			b.note("Nothing is rebuilt elsewhere, because an operator has paused moves: run `causeway moves resume`.")
		}
		return nil
	}
	p := &plan{budget: b.newBudget(), leaving: map[cluster.NodeID]*departure{}, lagging: map[cluster.NodeID]*departure{},
		braked: map[cluster.NodeID]*departure{}, taken: map[cluster.UnitID]bool{}, removed: map[cluster.NodeID]int{},
		giving: map[cluster.NodeID]int{}, emptied: map[cluster.NodeID]*departure{}}
	for _, d := range departures {
		switch {
		case d.cause == placement.MoveStalled:
			p.lagging[d.ID] = d
		case d.emptied:
			p.emptied[d.ID] = d
		case d.braked:
			p.braked[d.ID] = d
		default:
			p.leaving[d.ID] = d
		}
	}
	p.trash = map[cluster.VolumeID]bool{}
	for _, v := range p.state.Trash() {
		p.trash[v.ID] = true
	}
	p.tend()
	p.departAll(departures)
	p.recount()
	if switches.Rebalancing && b.result.Ready {
		p.rebalance()
	} else if b.result.Ready {
		p.evenOut()
	}
	return p.reactions
}

// add returns the plan's reaction with that action and reason, adding it if need be.
func (p *plan) add(u *placement.Unit, action placement.Action, kind cluster.VerdictKind, format string, args ...any) *placement.Reaction {
	p.taken[u.ID] = true
	reason := fmt.Sprintf(format, args...)
	i := slices.IndexFunc(p.reactions, func(r placement.Reaction) bool { return r.Reason == reason })
	if i < 0 {
		i = len(p.reactions)
		p.reactions = append(p.reactions, placement.Reaction{Action: action, Verdict: kind, Reason: reason})
	}
	return &p.reactions[i]
}

// reasonFor returns what calls for a unit's move, or nil.
func (p *plan) reasonFor(u *placement.Unit) *departure {
	d, lagging := p.leaving[u.Leaving], p.lagging[u.Leaving]
	switch {
	case u.Cause == placement.MoveAdd:
		if p.state.CopiesLacking(u) > 0 {
			return tooFewCopies
		}
	case lagging != nil && p.stalled(u, u.Leaving):
		return lagging
	case p.braked[u.Leaving] != nil && lostTwo(u, u.Leaving):
		return p.braked[u.Leaving]
	case p.emptied[u.Leaving] != nil && p.lacksMost(u, u.Leaving):
		return p.emptied[u.Leaving]
	case d != nil && d.due:
		return d
	case u.Degraded && p.leaving[u.Primary] != nil:
		return p.leaving[u.Primary] // see firstToLeave
	case d != nil:
		return d
	case u.Cause == placement.MoveRebalance && p.state.Switches().Rebalancing:
		return &departure{due: true, why: "an operator asked for balance"}
	case u.Cause == placement.MoveEven:
		return tooFull
	case u.Cause == placement.MoveStalled && lagging != nil && p.behind(u, u.Leaving):
		// A copy that has stalled once may do so again, so the move goes on until one of the two is current.
		return &departure{Node: lagging.Node}
	}
	return nil
}

// shelved reports whether a unit's move is kept only in case its cause returns. It may stay so for hours, and makes no space.
func (p *plan) shelved(u *placement.Unit) bool { return u.Paused && p.reasonFor(u) == nil }

// tend looks after the moves that exist: it counts those that should run, and
// pauses, resumes or cancels the rest.
func (p *plan) tend() {
	pausedSince := map[cluster.UnitID]time.Duration{}
	var paused []*placement.Unit
	for _, u := range p.state.Moves() {
		if u.Lost {
			continue
		}
		if !p.shelved(u) {
			p.giving[u.Leaving]++
		}
		since, known := p.pausedSince[u.ID]
		if !known {
			since = p.now
		}
		leaving, target := p.state.Name(u.Leaving), p.state.Node(u.Target)
		wanted := p.reasonFor(u) != nil
		spare, sized := p.spare(u.Target)
		cancel := func(format string, args ...any) {
			r := p.add(u, placement.ActionCancelMove, "", format, args...)
			r.Cancel = append(r.Cancel, u.Ref())
		}
		pause := func(format string, args ...any) {
			r := p.add(u, placement.ActionPauseMove, "", format, args...)
			r.Pause = append(r.Pause, u.Ref())
		}
		switch gone := p.leaving[u.Target]; {
		case target.MayBeAhead && slices.ContainsFunc(u.CurrentCopies(), p.mayBeAhead):
			// A copy that has yet to start may need the target's name (replica/pending_replicas_old.go).
		case gone != nil && gone.due:
			cancel("Moves to %s are cancelled, because %s.", target.Name, gone.why)
		case !wanted && u.Cause == placement.MoveAdd, p.sheds(u):
			cancel("Some moves are cancelled, because their volumes now ask for fewer copies.")
		case !wanted && (u.Cause == placement.MoveDrain || u.Cause == placement.MoveRebalance):
			cancel("Moves off %s are cancelled, because an operator no longer asks for them.", leaving)
		case !wanted && p.now-since >= keepPaused:
			cancel("Moves off %s are cancelled, because nothing has called for them in %s.", leaving, keepPaused)
		case u.Paused:
			pausedSince[u.ID] = since
			paused = append(paused, u)
		case !wanted:
			pause("Moves off %s pause, keeping what they have copied, because their cause has cleared or is in doubt.", leaving)
		case !target.Takes() || target.Held || p.progress.idleFor[u.Target] >= noticeAfter:
			pause("Moves to %s pause, because it is not fit to take them.", target.Name)
		case p.matrix.NoRoute(u.Primary, u.Target):
			pause("Moves from %s to %s pause, because there is no route between them.", p.state.Name(u.Primary), target.Name)
		case p.stalled(u, u.Target):
			p.setBack(u, true)
			pause("Moves to %s pause, because they have made no progress for %s.", target.Name, p.patience())
		case sized && spare <= 0 && !p.freesTarget(u):
			p.setBack(u, false)
			pause("Moves to %s pause, because its disk is %d%% full.", target.Name, p.settings.FullPercent)
		case !p.state.Node(u.Primary).Down:
			p.keepRunning(u)
		}
	}
	p.pausedSince = pausedSince

	awaitDeputies := 0
	for _, u := range paused {
		d, target := p.reasonFor(u), p.state.Node(u.Target)
		if d == nil || !d.due || !p.sends(u) {
			continue
		}
		if p.state.MoveAwaitsDeputy(u) { // it stays free for a move that replaces its absent copy
			awaitDeputies++
			continue
		}
		fits := p.receives(u, target) || p.reaches(u, target) && p.freesTarget(u)
		if !fits {
			if p.reaches(u, target) && p.awaitsSizes(u) {
				p.taken[u.ID] = true // it may fit after all
			} else if d.Node == nil {
				format := "The rebalance gives up its moves to %s, which is not fit to take them."
				switch d {
				case tooFewCopies:
					format = "Further copies on %s are given up, because it is not fit to take them."
				case tooFull:
					format = "Moves that would fill %s are given up, because it is not fit to take them."
				}
				r := p.add(u, placement.ActionCancelMove, "", format, target.Name)
				r.Cancel = append(r.Cancel, u.Ref())
			}
			continue
		}
		p.taken[u.ID] = true // its target is fine, so it keeps it
		if its := p.turnOf(u, u.Leaving); its.yields() {
			p.yielding[its] = append(p.yielding[its], u)
		} else {
			p.resume(u, d)
		}
	}
	if awaitDeputies > 0 {
		p.note("The moves of %s wait for their absent copies, since ending them would take their deputies away: "+
			"bring those copies back, or add a server in another rack.", words.Count(awaitDeputies, "unit"))
	}
}

// resume has a paused move go on, if the caps allow.
func (p *plan) resume(u *placement.Unit, d *departure) {
	target := p.state.Node(u.Target)
	if !p.sendSlot(u) || !p.receiveSlot(target) {
		return
	}
	p.spend(u, u.Target)
	which := "off " + p.state.Name(u.Leaving)
	if u.Leaving == 0 {
		which = "to " + target.Name
	}
	r := p.add(u, placement.ActionResumeMove, d.verdict, "Moves %s go on from where they paused, because %s.", which, d.why)
	r.Resume = append(r.Resume, u.Ref())
}

var whyYield = [turns]string{
	moveTurn:  "Moves of units with two copies pause, to leave the caps to units with one.",
	spareTurn: "Moves that make a third copy pause, to leave the caps to units with fewer.",
	trashTurn: "Moves of volumes in the trash pause, to leave the caps to volumes in use.",
}

// keepRunning counts a move that runs. One that yields keeps its space, and gets its place under the caps in tendYielding.
func (p *plan) keepRunning(u *placement.Unit) {
	its := p.turnOf(u, u.Leaving)
	if !its.yields() {
		p.spend(u, u.Target)
		return
	}
	p.reserved[u.Target] += p.toCopy(u, u.Target)
	p.yielding[its] = append(p.yielding[its], u)
}

// tendYielding gives one turn's moves what the earlier turns have left of the caps.
func (p *plan) tendYielding(now turn) {
	for _, u := range p.yielding[now] {
		target := p.state.Node(u.Target)
		switch {
		case u.Paused:
			if p.receives(u, target) {
				p.resume(u, p.reasonFor(u))
			}
		case p.taken[u.ID]:
		case p.sendSlot(u) && p.receiveSlot(target):
			p.takeSlots(u, u.Target)
		default:
			r := p.add(u, placement.ActionPauseMove, "", "%s", whyYield[now])
			r.Pause = append(r.Pause, u.Ref())
		}
	}
}
