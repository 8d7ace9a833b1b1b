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

// entryClaims bounds the units in one entry, which every manager applies without a break.
const entryClaims = 8192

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

// commitWaiting commits the changes whose askers still wait. However many servers ask when a rack dies,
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
	for waiting := l.commits.take(); len(waiting) > 0; {
		c := nextEntry(waiting)
		var result placement.Result
		if err == nil {
			result, err = l.propose(l.ctx, c)
		}
		for i, t := range waiting[:len(c.Changes)] {
			switch {
			case err != nil:
				t.answer <- committed{err: err}
			case result.Err != nil:
				t.answer <- committed{err: wire.Busy}
			default:
				t.answer <- committed{Changed: result.Changed[i]}
			}
		}
		waiting = waiting[len(c.Changes):]
	}
}

// nextEntry returns a command with the first of the changes, and as many more as fit.
func nextEntry(waiting []*ticket[admitted, committed]) *placement.Command {
	c := &placement.Command{}
	var added []*placement.Reaction
	for i, claims := 0, 0; i < len(waiting) && claims < entryClaims; i++ {
		a := waiting[i].request
		claims += len(a.Claims)
		c.Changes = append(c.Changes, a.Change)
		for _, r := range a.reactions {
			if !slices.Contains(added, r) {
				added, c.Reactions = append(added, r), append(c.Reactions, *r)
			}
		}
	}
	return c
}
