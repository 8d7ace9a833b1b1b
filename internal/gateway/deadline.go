package gateway

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// A deadline is for requests that have no route, and not for those that wait their turn. So a piece outlives its
// deadline, by up to timing.LongestWait, while any of these holds:
//
//   - Its peer is heard from and has not refused it, and no piece of its flow has failed since it began. To be sent elsewhere is no refusal.
//   - This node's port or its peer's has a long queue, which explains any silence, and stalls the peer's own writes.
//   - It has been refused, but the servers have not yet had time to tell a slow disk from a hung one. Such refusals never count.
//   - Its flow has credit, for the time that it has spent on serving requests.
//   - Its peer has credit, for the time that it has spent on serving them slowly.

// debtShare is the part of a deadline that service must last before it gives credit. An overload lasts as long as
// the waits that it causes. A route that comes and goes, or an outage that ends, brings only a few seconds of answers.
const debtShare = 3

// A peer that holds a piece for provingStalls times stallAfter is serving, since one that had stopped would have refused it.
const provingStalls = cluster.StallsAtMost + 1

// credit is a balance that grows during service and shrinks at all other times, both at the pace of the clock.
// It lies between a debt and one whole deadline, or the time to prove service again if that is longer. It was or will be zero at until.
type credit struct{ until, earnedAt time.Time }

func (c credit) lasts(now time.Time) bool { return !now.After(c.until) }

// earn takes service that has lasted until now. Service at the same time as other service counts once.
func (c *credit) earn(now time.Time, served, deadline, stallAfter time.Duration) {
	served = min(served, now.Sub(c.earnedAt))
	before := max(c.until.Sub(now.Add(-served)), -deadline/debtShare)
	c.until, c.earnedAt = later(c.until, now.Add(min(before+served, mostCredit(deadline, stallAfter)))), now
}

func mostCredit(deadline, stallAfter time.Duration) time.Duration {
	return max(deadline, (provingStalls+1)*stallAfter)
}

// deadlines applies the rule. The dispatcher's lock guards it.
type deadlines struct {
	// stallAfter is the cluster's setting: how long a copy may stand still before its primary refuses requests.
	stallAfter time.Duration
	// behind has the credit of peers whose answers have taken longer than that. A disk that is far behind can look stopped
	// again and again, and so refuse a unit's requests for a long time while it works through the others'.
	behind map[*link.Peer]credit
	// portIsFull is as of this review.
	portIsFull bool
}

// watch is what the reviews have seen of a piece that is under way. One that is answered before a review reads no clock.
type watch struct {
	since time.Time
	// peer is the last to have had the piece. heldSince is when it was first seen to have this attempt and to be heard from, or zero.
	peer      *link.Peer
	heldSince time.Time
}

// answered credits a piece's flow, and perhaps its peer, with the time that its answer took.
func (ds *deadlines) answered(p *piece) {
	p.flow.answers++
	p.flow.refused, p.flow.copyAway = false, p.flow.copyAway && !p.awaitsCopy
	if p.watch.heldSince.IsZero() {
		return
	}
	now := time.Now()
	served := now.Sub(p.watch.heldSince)
	p.flow.movedAt = now
	p.flow.credit.earn(now, served, p.timeout(), ds.stallAfter)
	if served >= ds.stallAfter {
		c := ds.behind[p.watch.peer]
		c.earn(now, served, p.timeout(), ds.stallAfter)
		ds.behind[p.watch.peer] = c
	}
}

// follow brings a piece's watch up to date.
func (ds *deadlines) follow(p *piece, now time.Time) {
	w := &p.watch
	if w.since.IsZero() {
		w.since = now
	}
	switch {
	case p.to.peer == nil || p.to.peer.Silent() >= ds.stallAfter:
		w.heldSince = time.Time{}
	case w.heldSince.IsZero():
		w.peer, w.heldSince = p.to.peer, now
	case now.Sub(w.heldSince) >= provingStalls*ds.stallAfter:
		p.flow.credit.earn(now, now.Sub(w.heldSince), p.timeout(), ds.stallAfter)
	}
}

// overdue reviews a piece that is under way, and reports whether it must now fail.
func (ds *deadlines) overdue(p *piece, now time.Time) bool {
	ds.follow(p, now)
	if now.Before(p.deadline) {
		return false
	}
	return p.restsForCopy() || !ds.waitsItsTurn(p, now) || now.Sub(p.watch.since) > p.timeout()+timing.LongestWait
}

func (ds *deadlines) waitsItsTurn(p *piece, now time.Time) bool {
	flowServes := !p.forwarded && p.flow.credit.lasts(now) // a forwarded piece's sender counts its own flow's credit
	return ds.refusedTooSoon(p, now) || flowServes || ds.behind[p.watch.peer].lasts(now) || ds.inAQueue(p)
}

// mayWaitItsTurn holds wherever waitsItsTurn would, had the piece been given this shorter deadline. Its credit is
// measured by its own, so that cannot be used. Instead any service counts for as long as the most credit would last.
func (ds *deadlines) mayWaitItsTurn(p *piece, now time.Time, deadline time.Duration) bool {
	servedAt := later(p.flow.credit.earnedAt, ds.behind[p.watch.peer].earnedAt)
	return ds.refusedTooSoon(p, now) || now.Sub(servedAt) <= mostCredit(deadline, ds.stallAfter) || ds.inAQueue(p)
}

// A disk that turns slow in one step looks hung, and its requests are refused, until the servers have seen it finish something.
func (ds *deadlines) refusedTooSoon(p *piece, now time.Time) bool {
	return !p.forwarded && !p.refusedAt.IsZero() && now.Before(p.began.Add(cluster.StallsAtMost*ds.stallAfter))
}

// inAQueue reports whether a piece waits at its peer, or on the way there. Unlike credit, that ends when an outage begins.
func (ds *deadlines) inAQueue(p *piece) bool {
	learning := p.began.Add(cluster.StallsAtMost * ds.stallAfter)
	unrefused := !p.watch.heldSince.IsZero() && p.refusedAt.Before(learning) && !p.began.Before(p.flow.failedAt)
	return unrefused || ds.inTheNetworksQueue(p)
}

func (ds *deadlines) inTheNetworksQueue(p *piece) bool {
	if ds.portIsFull {
		return p.queuesAtFullPort()
	}
	return p.lane != nil && p.lane.BehindQueue()
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
