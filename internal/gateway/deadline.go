package gateway

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// A deadline is for requests that have no route, and not for those that wait their turn.
//
// A piece fails at its deadline only if it has been refused, has waited behind one that failed, or its peer is silent.
// Time that its flow, or a peer that is behind, spends on serving requests puts that off by twice as much, up to one deadline from now.
//
// Twice, so that steady service builds up a whole deadline in hand, while a route that works for an instant earns only an instant.

// credit is the time that service has earned.
type credit struct{ until, earnedAt time.Time }

// earn takes service that has lasted until now. Service at the same time as other service counts once.
func (c *credit) earn(now time.Time, served, limit time.Duration) {
	inHand := max(c.until.Sub(now), 0)
	c.until = now.Add(max(inHand, min(inHand+2*min(served, now.Sub(c.earnedAt)), limit)))
	c.earnedAt = now
}

// deadlines applies the rule. The dispatcher's lock guards it.
type deadlines struct {
	// stallAfter is the cluster's setting: how long a copy may stand still before its primary refuses requests.
	stallAfter time.Duration
	// behind has the credit of peers whose answers have taken longer than that. A disk that is far behind can look stopped
	// again and again, and so refuse a unit's requests for a long time while it works through the others'.
	behind map[*link.Peer]credit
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
	if p.watch.heldSince.IsZero() {
		return
	}
	now := time.Now()
	served := now.Sub(p.watch.heldSince)
	p.flow.movedAt = now
	p.flow.credit.earn(now, served, p.timeout())
	if served >= ds.stallAfter {
		c := ds.behind[p.watch.peer]
		if now.Sub(c.earnedAt) > p.timeout() { // one outage that ends shows no backlog, so its answers only start the count
			c.earnedAt = now
		}
		c.earn(now, served, p.timeout())
		ds.behind[p.watch.peer] = c
	}
}

// overdue reports whether a piece that is under way must now fail.
func (ds *deadlines) overdue(p *piece, now time.Time) bool {
	w := &p.watch
	if w.since.IsZero() {
		w.since = now
	}
	heard := p.to.peer != nil && p.to.peer.Silent() < ds.stallAfter
	switch {
	case !heard:
		w.heldSince = time.Time{}
	case w.heldSince.IsZero():
		w.peer, w.heldSince = p.to.peer, now
	case now.Sub(w.heldSince) >= (cluster.StallsAtMost+1)*ds.stallAfter: // one that had stopped would have refused it by now
		p.flow.credit.earn(now, now.Sub(w.heldSince), p.timeout())
	}
	switch {
	case now.Before(p.deadline):
		return false
	case now.Sub(w.since) > p.timeout()+timing.LongestWait:
		return true
	case heard && p.refusals == 0 && !p.began.Before(p.flow.failedAt), now.Before(ds.behind[w.peer].until):
		return false
	}
	return p.forwarded || now.After(p.flow.credit.until) // a forwarded piece's sender counts its own flow's credit
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
