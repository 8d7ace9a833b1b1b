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
	leaving   map[cluster.NodeID]*departure
	allocator *placement.Allocator
	// taken has the units that already have a part in this plan.
	taken     map[cluster.UnitID]bool
	reactions []placement.Reaction
}

func (b *Brain) moves() []placement.Reaction {
	b.notes = nil
	departures := b.departures()
	switches := b.state.Switches()
	if switches.MovesPaused {
		return nil
	}
	p := &plan{budget: b.newBudget(), leaving: map[cluster.NodeID]*departure{}, taken: map[cluster.UnitID]bool{}}
	for _, d := range departures {
		p.leaving[d.ID] = d
	}
	p.tend()
	for _, d := range departures {
		if d.due {
			p.depart(d)
		}
	}
	if switches.Rebalancing && b.result.Ready {
		p.rebalance()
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

// tend looks after the moves that exist: it counts those that should run, and
// pauses, resumes or cancels the rest.
func (p *plan) tend() {
	pausedSince := map[cluster.UnitID]time.Duration{}
	var paused []*placement.Unit
	for _, u := range p.state.Moves() {
		if u.Lost {
			continue
		}
		since, known := p.pausedSince[u.ID]
		if !known {
			since = p.now
		}
		leaving, target := p.state.Name(u.Leaving), p.state.Node(u.Target)
		wanted := p.leaving[u.Leaving] != nil || u.Cause == placement.MoveRebalance && p.state.Switches().Rebalancing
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
		case gone != nil && gone.due:
			cancel("Moves to %s are cancelled, because %s.", target.Name, gone.why)
		case !wanted && (u.Cause == placement.MoveDrain || u.Cause == placement.MoveRebalance):
			cancel("Moves off %s are cancelled, because an operator no longer asks for them.", leaving)
		case !wanted && p.now-since >= keepPaused:
			cancel("Moves off %s are cancelled, because nothing has called for them in %s.", leaving, keepPaused)
		case u.Paused:
			pausedSince[u.ID] = since
			paused = append(paused, u)
		case !wanted:
			pause("Moves off %s pause, keeping what they have copied, because their cause has cleared or is in doubt.", leaving)
		case !target.Takes() || target.Held:
			pause("Moves to %s pause, because it is not fit to take them.", target.Name)
		case p.matrix.NoRoute(u.Primary, u.Target):
			pause("Moves from %s to %s pause, because there is no route between them.", p.state.Name(u.Primary), target.Name)
		case sized && spare <= 0:
			pause("Moves to %s pause, because its disk is %d%% full.", target.Name, p.settings.FullPercent)
		case !p.state.Node(u.Primary).Down:
			p.spend(u, u.Target)
		}
	}
	p.pausedSince = pausedSince

	for _, u := range paused {
		d, target := p.leaving[u.Leaving], p.state.Node(u.Target)
		if d == nil && u.Cause == placement.MoveRebalance {
			d = &departure{due: true, why: "an operator asked for balance"}
		}
		if d == nil || !d.due || !p.sends(u) {
			continue
		}
		if !p.receives(u, target) {
			if d.Node == nil {
				r := p.add(u, placement.ActionCancelMove, "", "The rebalance gives up its moves to %s, which is not fit to take them.", target.Name)
				r.Cancel = append(r.Cancel, u.Ref())
			}
			continue
		}
		p.taken[u.ID] = true // its target is fine, so it keeps it
		if p.sendSlot(u) && p.receiveSlot(target) {
			p.spend(u, u.Target)
			r := p.add(u, placement.ActionResumeMove, d.verdict, "Moves off %s go on from where they paused, because %s.", p.state.Name(u.Leaving), d.why)
			r.Resume = append(r.Resume, u.Ref())
		}
	}
}

// depart starts moves off one server, as far as the cooldown and the budget allow.
func (p *plan) depart(d *departure) {
	if p.allocator == nil {
		p.allocator = p.state.NewAllocator(p.hints())
	}
	automatic := d.cause == placement.MoveEvacuate || d.cause == placement.MoveRebuild
	var cooling, homeless, silent int
	var longest time.Duration
	for _, u := range p.state.Held(d.ID) {
		// A move that runs is left to finish, unless it would not end the unit's time on one copy and this one would.
		restores := u.Degraded && u.Secondary == d.ID && u.Leaving != d.ID && (d.Down || d.DiskLost)
		if u.Target == d.ID || p.taken[u.ID] || u.Target != 0 && !u.Paused && !restores {
			continue
		}
		if !p.sends(u) {
			silent++
			continue
		}
		if left := p.state.Cooling(u, p.stamp(p.now)); automatic && left > 0 {
			cooling++
			longest = max(longest, left)
			continue
		}
		if !p.sendSlot(u) || automatic && p.state.Node(u.Primary).Held {
			continue
		}
		// The target is chosen without regard to the caps, and then waited
		// for: or else busy partners would scatter units over the whole fleet.
		target := p.allocator.Partner(u.Other(d.ID), func(n *placement.Node) bool { return n.ID != d.ID && p.receives(u, n) })
		if target == 0 {
			homeless++
			continue
		}
		if !p.receiveSlot(p.state.Node(target)) {
			continue
		}
		p.spend(u, target)
		r := p.add(u, placement.ActionStartMove, d.verdict, "Units move off %s, because %s.", d.Name, d.why)
		r.Start = append(r.Start, placement.Move{Ref: u.Ref(), Target: target, Leaving: d.ID, Cause: d.cause})
		r.Evidence = append(r.Evidence, fmt.Sprintf("Unit %d of %s goes from %s to %s, which has room for it.",
			u.ID.Index(), p.state.Volume(u.ID.Volume()).Name, p.state.Name(u.Primary), p.state.Name(target)))
		if automatic {
			r.Alternatives = []string{"Leaving them: they would depend on a detour or on one copy for as long as the fault lasts."}
		}
	}
	if cooling > 0 {
		p.note("%s cannot leave %s for up to %s, having moved lately: `causeway node drain %[2]s` moves them at once.", words.Count(cooling, "unit"), d.Name, longest.Round(time.Second))
	}
	if homeless > 0 {
		p.note("%s cannot leave %s, because no working server in a suitable rack has room below %d%%: add one, or free some space.",
			words.Count(homeless, "unit"), d.Name, p.settings.FullPercent)
	}
	if silent > 0 {
		p.note("%s cannot leave %s until a current copy is back to send the data.", words.Count(silent, "unit"), d.Name)
	}
}
