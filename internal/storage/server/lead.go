package server

import (
	"slices"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// handoverWait is how long a new primary lets the old one finish its writes.
// If it does, the heads are equal and the swap needs no resync.
const handoverWait = 50 * time.Millisecond

// lead brings the primary's followers into line with the unit's record.
func (u *unit) lead() {
	if !u.leading {
		if u.following != nil && !u.rec.Degraded {
			if u.handoverBy.IsZero() {
				u.handoverBy = time.Now().Add(handoverWait)
			}
			if !u.due(u.handoverBy) {
				return
			}
		}
		u.stopFollowing()
		u.leading, u.ready, u.handoverBy = true, u.submitted, time.Time{}
		u.beginSpell()
	}
	for _, f := range slices.Clone(u.followers) {
		u.review(f)
	}
	if u.rec.Degraded {
		u.goAlone()
	} else {
		u.alone, u.changed = false, nil
		u.pair()
	}
	for _, id := range [...]cluster.NodeID{u.rec.Secondary, u.rec.Target} {
		if u.wantsCopyOn(id) && u.follower(id) == nil && u.serving() && u.due(u.learnAt) {
			u.startCopy(id)
		}
	}
	u.reviewMissing()
}

// review keeps, promotes or drops a follower.
func (u *unit) review(f *follower) {
	current := u.rec.Current(f.peer.id)
	switch {
	case current && f.required:
		u.partner, f.copy = f, nil
	case current || f.copy == nil:
		u.dropFollower(f)
	default:
		u.reviewLearner(f)
	}
}

// goAlone starts to use a degraded-write approval. It first moves the head
// into the approval's epoch, above any write that the stale copy had in flight.
func (u *unit) goAlone() {
	if u.alone || !u.trusted {
		return
	}
	if u.head.Epoch < u.rec.Epoch && u.order(store.Op{Kind: store.Write}) != wire.OK {
		u.watch()
		return
	}
	u.alone, u.changed = true, changeLog{}
	for _, w := range u.writes.all() {
		u.noteChange(w.hold.from, w.hold.to)
	}
}

// serving reports whether requests may start.
func (u *unit) serving() bool {
	return u.leading && u.rec.Primary == u.s.id && u.trusted && !u.stalled && u.durable >= u.ready &&
		(u.alone || u.partner != nil && u.partner.state == streaming)
}

// yield ends this server's time as primary. If the unit still has two current
// copies, the writes in flight finish first, so that their heads end up equal.
func (u *unit) yield() {
	u.handoverBy = time.Time{}
	u.refuseAll(&u.parked)
	if !u.leading {
		return
	}
	if u.rec.Degraded || u.rec.Lost {
		u.stopLeading()
		return
	}
	if u.writes.len() > 0 || u.reads.len() > 0 {
		u.watch()
		return
	}
	for _, f := range u.followers {
		if f.required && f.state == streaming {
			msg := wire.Marshal(wire.Close{Session: f.session, Record: u.signed})
			f.peer.main.Call(wire.KindClose, msg, buf.Buf{}, nil)
		}
	}
	u.stopLeading()
}

// stopLeading refuses everything that is unanswered. Its writes may or may not
// survive; their gateways re-send them, and the writer table sorts that out.
func (u *unit) stopLeading() {
	u.leading, u.alone, u.stalled, u.changed = false, false, false, nil
	u.shed()
	for u.writes.len() > 0 {
		u.ranges.release(&u.writes.pop().hold)
	}
	for len(u.followers) > 0 {
		u.dropFollower(u.followers[0])
	}
}

// advance answers the requests that every required copy has vouched for, and
// starts those that were parked.
func (u *unit) advance() {
	if !u.leading {
		return
	}
	// Without either, the record has just changed, and nothing can be vouched for.
	if u.alone || u.partner != nil {
		committed, confirmed := u.durable, u.tickets
		for _, f := range u.followers {
			if f.required {
				committed, confirmed = min(committed, f.acked), min(confirmed, f.confirmed)
			}
		}
		if u.horizonAt <= committed {
			u.fenced = u.writers.Horizon
		}
		for u.writes.len() > 0 && u.writes.peek().op <= committed {
			u.acknowledge(u.writes.pop())
		}
		for u.reads.len() > 0 && u.reads.peek().ticket <= confirmed {
			u.reads.pop().partDone()
		}
	}
	switch {
	case u.rec.Primary != u.s.id:
		u.yield()
	case len(u.parked) > 0 && u.serving():
		parked := u.parked
		u.parked, u.parkedFor = nil, 0
		for _, r := range parked {
			u.start(r)
		}
	}
}

func (u *unit) follower(id cluster.NodeID) *follower {
	for _, f := range u.followers {
		if f.peer.id == id {
			return f
		}
	}
	return nil
}
