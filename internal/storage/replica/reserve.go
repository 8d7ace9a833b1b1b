package replica

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// The first copy of three is dropped on little evidence, so it may well be sound. If a real fault then leaves one copy,
// that first one is the unit's reserve. It has been trailing (trailing.go), and needs little to be given its catch-up point. So the primary
// holds back its acknowledgements until it is, and a wrong drop puts no acknowledged write on one disk.
//
// While the reserve answers, a second copy is dropped on as little evidence as the first. That one may only have paused too.
// So until it has been silent for as long as probers would have waited, nothing is acknowledged on one disk, however far
// behind the reserve is. Whichever of the two catches up first ends the wait.
//
// Safety does not rest on the wait. The log has approved the single copy, and no failover can take these writes
// back. So they give up their ranges at once, as they must, since the filling reads the same blocks.

// reserveWait bounds the wait. There is none for a reserve that lacks more than could be sent in that time.
// A reserve that is only late has not failed, so the time for which it is overdue does not count, up to StallAfter in all.
const reserveWait = 8 * TickEvery

// reserveRate is the bytes a second that this counts on.
const reserveRate = 200 << 20

// reserve returns the stale copy that was dropped first, if there are two, and otherwise zero.
func (r *Record) reserve() cluster.NodeID {
	if len(r.Stale) < 2 {
		return 0
	}
	return r.Stale[1]
}

// expectSecondDrop runs as this copy asks for a quick drop.
func (p *primary) expectSecondDrop() {
	if !p.rec.hasSpare() {
		p.hastyUntil = p.now.Add(p.Host.Settings().StallAfter)
	}
}

// callUpReserve runs as the primary goes on alone.
func (p *primary) callUpReserve() {
	if id := p.rec.reserve(); id != 0 && p.wantsFilled(id) {
		p.reserveLeft, p.reserveUntil = reserveWait, p.now.Add(p.Host.Settings().StallAfter)
		p.out.push(Probe{id})
	}
}

// awaitsEvidence reports whether the copy that was dropped last, and without probers, may yet turn out to have merely paused.
func (p *primary) awaitsEvidence() bool {
	if !p.now.Before(p.hastyUntil) || !p.onOneDisk() || len(p.rec.Stale) == 0 {
		return false
	}
	id := p.rec.Stale[0]
	return p.wantsFilled(id) && !p.Host.Peer(id).Gone()
}

func (p *primary) callsReserve() bool { return p.reserveLeft > 0 && p.now.Before(p.reserveUntil) }

func (p *primary) tickReserve() {
	if p.awaitsEvidence() {
		p.out.push(Probe{p.rec.Stale[0]})
	}
	if p.awaitsReserve() && !p.Host.Peer(p.rec.reserve()).Overdue() {
		p.reserveLeft -= TickEvery
	}
}

// onOneDisk reports whether no other copy is sure to have the writes that are committed.
func (p *primary) onOneDisk() bool {
	caughtUp := func(f *follower) bool { return f.learner != nil && f.learner.caughtUp }
	return p.alone && !p.rec.HasDeputy() && !slices.ContainsFunc(p.followers, caughtUp)
}

func (p *primary) awaitsReserve() bool {
	id := p.rec.reserve()
	if id == 0 || !p.callsReserve() || !p.onOneDisk() || !p.wantsFilled(id) {
		return false
	}
	f, sendable := p.follower(id), float64(min(p.Host.Settings().CopyRateServer, reserveRate))*reserveWait.Seconds()
	farBehind := f != nil && f.learner != nil && float64(f.learner.need.GetCardinality()*cluster.ChunkSize) > sendable
	return !farBehind && !p.Host.Peer(id).Gone()
}

// answerWrites acknowledges the writes that are committed, unless they wait for the reserve.
func (c *clients) answerWrites() {
	p := c.primary
	if c.committed.Len() > 0 && (p.awaitsReserve() || p.awaitsEvidence()) {
		c.wantTick()
		return
	}
	for c.committed.Len() > 0 {
		q := c.committed.Pop()
		if q.NeverLanded {
			c.answer(q, wire.Displaced)
			continue
		}
		q.Alone, q.OnOneDisk = p.alone, p.onOneDisk()
		c.answer(q, wire.OK)
	}
}
