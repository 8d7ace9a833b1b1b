package replica

import (
	"slices"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/storage/store"
)

// A fence shuts out a volume's earlier writers. It reaches a unit in two ways.
//
// The log sends it to every server, which from then on refuses those writers.
// That is quick, but a server may be cut off from the log.
//
// Safety rests on the second way. Each request of a later writer names the fence,
// and is answered only once the fence is in the writer table of every required
// copy. It takes its place in the unit's order like a write. So a fenced writer's
// write is either before it, where the later writer sees it, or refused, whichever
// copy is primary by then. Units that nobody touches cost nothing.
//
// A release waits until the servers of the current copies have heard the first way. Another copy can
// become current, and then the primary, with no word from a manager. So its catch-up point carries the fence too.

// fence returns the newest fence that the log has sent, to this server or to one that filled this copy.
func (e *env) fence() *cluster.Fence {
	if sent := e.Host.Fence(e.rec.ID.Volume()); sent.Horizon >= e.passedFence.Horizon {
		return sent
	}
	return &e.passedFence
}

// CatchUpPointSent reports whether a learner has been given its catch-up point, and may yet be counted. That catch-up point may lack the newest fence.
func (r *Replica) CatchUpPointSent() bool {
	return slices.ContainsFunc(r.primary.followers, func(f *follower) bool { return f.required && f.learner != nil })
}

// passFence reports whether an admitted request may go on now. If not, it has been refused or parked.
func (c *clients) passFence(q *Request) bool {
	if q.IO.Fence > c.local.writers.Horizon {
		fence := c.fence()
		if fence.Horizon < q.IO.Fence && !c.rec.Shared { // it spares nobody, so its horizon says it all
			fence = &cluster.Fence{Horizon: q.IO.Fence}
		}
		if fence.Horizon < q.IO.Fence || c.primary.orderFence(fence) != wire.OK {
			c.answer(q, wire.Busy)
			return false
		}
	}
	if q.IO.Fence > c.primary.fenced && !q.IO.Op.Writes() { // a write is acknowledged after the fence anyway
		c.park(q)
		return false
	}
	return true
}

// roomForWriter makes sure that the writer table can take a generation without forgetting a live one.
func (p *primary) roomForWriter(g cluster.Generation) bool {
	table := &p.local.writers
	if table.Crowds(g) && p.fence().Horizon > table.Horizon {
		_ = p.orderFence(p.fence()) // if that fails, there is still no space
	}
	return !table.Crowds(g)
}

func (p *primary) orderFence(fence *cluster.Fence) wire.Code {
	ordered := &wire.OrderedFence{Fence: *fence, KeepsNumbers: p.rec.Shared}
	return p.orderState(store.Op{Writers: p.local.writersBehind(ordered)}, wire.ApplyFence, ordered)
}

func (l *local) writersBehind(f *wire.OrderedFence) *writers.Table {
	if f.KeepsNumbers {
		return new(l.writers.BehindKeeping(&f.Fence))
	}
	return new(l.writers.Behind(&f.Fence))
}

// fateOfFenced puts the fence that refuses a write into the table, if it is not there, and looks the write up.
// The finding is final once all that has been ordered is on every required copy: each later primary then has the same numbers.
func (p *primary) fateOfFenced(io *wire.IO) writers.Fate {
	if !p.rec.Shared {
		return writers.Unknown
	}
	if p.local.writers.Rule(io.Writer) != writers.Displaced {
		_ = p.orderFence(p.fence()) // if that fails, the fate is unknown
	}
	return p.local.writers.Fate(io.Writer, io.Numbers())
}

// orderState gives a change of no data the next place in the unit's order, here and on the followers that have a head.
func (p *primary) orderState(op store.Op, kind wire.ApplyOp, detail any) wire.Code {
	before := p.local.head
	op.Kind, op.Head, op.Unagreed = store.SetState, p.nextHead(), p.unagreed()
	if code := p.submitOrdered(&op); code != wire.OK {
		return code
	}
	p.lastOrdered = p.local.submitted
	msg := wire.Apply{Op: kind, Head: op.Head, Unagreed: op.Unagreed, Detail: wire.Marshal(detail)}
	p.local.remember(before, &msg, buf.Buf{})
	for _, f := range p.followers {
		// A learner that is being filled gets the table with its catch-up point, and the pending replicas after it.
		if f.state == streaming && (f.required || f.learner.replays) {
			f.send(&msg, buf.Buf{}, p.lastOrdered, nil)
		}
	}
	return wire.OK
}
