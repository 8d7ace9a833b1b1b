package replica

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/standing"
)

// This file gathers what has been seen of another copy, and package standing judges it.
// The server is asked only for what can matter, since some answers take its locks.

// standingOf judges a current copy that this one watches.
func (v *failover) standingOf(id cluster.NodeID) (standing.State, wire.Cause) {
	if v.Host.Node(id) == nil || slices.Contains(v.trust.behind, id) { // causeToDrop sees to those
		return standing.Current, 0
	}
	f, peer := v.primary.follower(id), v.Host.Peer(id)
	awaited := f != nil && f.owes(v.primary.lastRead) && (!f.opensIdly() || v.clients.areWaiting())
	if !v.isPrimary() {
		awaited = !v.due(v.silentUntil)
	}
	awaited = awaited || v.expectsWrites()
	c := standing.Counted{Spare: v.rec.hasSpare(), Behind: v.foundLate(id) || f != nil && f.lag.late && v.rec.hasSpare()}
	if c.Silent = awaited && peer.MayBeLost(); c.Silent || c.Behind {
		c.DeputyAnswers = v.deputyFor(id) != 0
	}
	return c.Judge()
}

// expectsWrites reports whether a client is likely to wait soon. All such units of a pair ask together, at the first sign of
// silence. If each waited for its own next write, each would cost the managers an entry, and its client all the steps of a drop.
func (e *env) expectsWrites() bool { return e.Host.WrittenLately() }

func (e *env) patience() standing.Patience {
	return standing.Patience{StallAfter: e.Host.Settings().StallAfter, Lag: e.Host.LagPatience()}
}

// standing judges a learner.
func (l *Learner) standing() standing.State {
	p, f := l.p, l.f
	seen := standing.Learner{Third: p.rec.third(f.id), HasDeputy: p.rec.HasDeputy(), Silence: l.silence, Stuck: f.stall.stuck}
	seen.OnTrial = l.isOnTrial()
	switch {
	case f.state == closed || f.restarted() || !p.wantsFilled(f.id):
		seen.Ended = true
	case f.required:
		seen.Phase, seen.Silent = standing.Required, l.overdue()
		seen.OutOfPatience, seen.HoldsTooLong = f.outOfPatience(), f.stall.awaitedFor >= p.holdLimit()
		seen.Suspect, seen.Lag = f.peer.Suspect(), f.stall.awaitedFor
		seen.Draining = seen.Suspect && l.draining()
	case l.trails:
		seen.Phase, seen.Silent = standing.Trailing, seen.Third && f.peer.Overdue()
		seen.Trailed, seen.Lag, seen.Outrun = l.trailed, l.lag(), !l.need.IsEmpty()
		seen.Unproven, seen.LastTook = len(l.flying) > 0 || l.clock < l.laggedUntil, l.tookByItself()
	}
	if !f.required && f.state == streaming {
		seen.BulkSilent = f.peer.BulkSilent()
	}
	return seen.Judge(p.patience())
}

// overdue reports whether clients wait for a silent learner, which the unit can spare.
func (l *Learner) overdue() bool {
	return l.p.rec.canSpare(l.f.id) && l.f.required && l.f.owes(l.p.lastRead) && l.f.peer.Overdue()
}
