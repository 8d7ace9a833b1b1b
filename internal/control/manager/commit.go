package manager

import (
	"context"
	"slices"

	"causeway/internal/base/wait"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/control/policy"
	"causeway/internal/transport/timing"
)

// entryClaims bounds the units in one entry, which every manager applies without a break. That takes about 5 ms.
// One request may have more.
const entryClaims = 1024

// admitted is a change that the leader lets through.
type admitted struct {
	placement.Change
	// reactions go into the same entry, first. A Degrade may have the verdict on the partner, and then those on the rest of its rack.
	reactions []*placement.Reaction
}

type committed struct {
	wire.Changed
	err error
}

type commitTicket = ticket[admitted, committed]

// commit has a change committed, together with all the others that wait.
func (l *leader) commit(ctx context.Context, a admitted) (wire.Changed, error) {
	c, answered := l.commits.ask(ctx, a)
	if !answered {
		return wire.Changed{}, wire.Busy
	}
	return c.Changed, c.err
}

// gatherRejoins has the rejoins of one interval share an entry. No client waits for them, and a fleet is told of them no oftener.
func (l *leader) gatherRejoins(ctx context.Context) {
	var nodes int
	l.View(func(s *placement.State) { nodes = len(s.Nodes()) })
	interval := min(announceSpread(nodes), policy.Tick)
	wait.Sleep(ctx, interval-l.now()%interval)
}

// commitWaiting commits one entry of the changes whose askers still wait. However many servers ask when a rack dies,
// the log has one confirmation and one entry in hand at a time, so they do not hold up its heartbeats.
func (l *leader) commitWaiting() {
	// Without a quorum an entry would lie uncommitted, and might take effect under a later cut that it does not suit.
	// So it would while the managers' disks hang, which a confirmation does not show.
	var err error
	if l.committing.sinceConfirmed() > timing.Tick { // in a burst this halves the log's round trips
		err = l.log.Confirm(l.ctx, l.term)
	}
	if err == nil {
		err = l.awaitCommit(l.ctx)
	}
	next, later := l.commits.take(), []*commitTicket(nil)
	if len(next) == 0 {
		return
	}
	var result placement.Result
	if err == nil {
		next, later = fillEntry(next)
		l.commits.putBack(later)
		result, err = l.propose(l.ctx, entryOf(next))
	}
	for i, t := range next {
		switch {
		case err != nil:
			t.answer <- committed{err: err}
		case result.Err != nil:
			t.answer <- committed{err: wire.Busy}
		default:
			t.answer <- committed{Changed: result.Changed[i]}
		}
	}
}

// fillEntry chooses the changes for the next entry. A lost or returning rack brings 40,000 claims that no client
// waits for, so those get only the room that others leave. Both lists keep their order.
func fillEntry(waiting []*commitTicket) (next, later []*commitTicket) {
	chosen, claims := make([]bool, len(waiting)), 0
	for _, canWait := range []bool{false, true} {
		for i, t := range waiting {
			if claims < entryClaims && t.request.canWait() == canWait {
				chosen[i], claims = true, claims+len(t.request.Claims)
			}
		}
	}
	for i, t := range waiting {
		if chosen[i] {
			next = append(next, t)
		} else {
			later = append(later, t)
		}
	}
	return next, later
}

func (a *admitted) canWait() bool {
	return a.Kind == wire.Rejoin || a.Kind.EndsDeferral() || len(a.Claims) > 0 && a.Claims[0].Defer
}

func entryOf(changes []*commitTicket) *placement.Command {
	c := &placement.Command{}
	var added []*placement.Reaction
	for _, t := range changes {
		c.Changes = append(c.Changes, t.request.Change)
		for _, r := range t.request.reactions {
			if !slices.Contains(added, r) {
				added, c.Reactions = append(added, r), append(c.Reactions, *r)
			}
		}
	}
	return c
}
