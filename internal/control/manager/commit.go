package manager

import (
	"context"
	"slices"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// entryClaims bounds the units in one entry, which every manager applies without a break.
const entryClaims = 8192

// admitted is a change that the leader lets through.
type admitted struct {
	placement.Change
	// down, if set, is the verdict on the partner. It goes into the same entry.
	down *placement.Reaction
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

// commitWaiting commits the changes whose askers still wait. However many servers ask when a rack dies,
// the log has one confirmation and one entry in hand at a time, so they do not hold up its heartbeats.
func (l *leader) commitWaiting() {
	// Without a quorum an entry would lie uncommitted, and might take effect under a later cut that it does not suit.
	// So it would while the managers' disks hang, which a confirmation does not show.
	err := l.log.Confirm(l.ctx, l.term)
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
	var verdicts []*placement.Reaction
	for i, claims := 0, 0; i < len(waiting) && claims < entryClaims; i++ {
		a := waiting[i].request
		claims += len(a.Claims)
		c.Changes = append(c.Changes, a.Change)
		if a.down != nil && !slices.Contains(verdicts, a.down) {
			verdicts, c.Reactions = append(verdicts, a.down), append(c.Reactions, *a.down)
		}
	}
	return c
}
