package gateway

import (
	"slices"
	"time"

	"causeway/internal/transport/timing"
)

// Some pieces wait for a server that the rest of their flow does not need: a clone's parent, the copy that may have a bad
// block, or the one that a write to their blocks waits for. Such a piece keeps nothing that the rest need.
//
// A client's own piece gives its turn back. A forwarded one has its turn and its room at its sender, so it ends at once, with
// wire.AwaitsCopy. The sender then frees those, and tries again. Such a try keeps nothing there, so it gets the gateway's whole turn.

// keepsSendersRoom reports whether a forwarded piece may count in its sender's flow.
func (p *piece) keepsSendersRoom() bool { return p.forwarded() && !p.again }

// yield gives a piece's turn back. It reports whether the piece must end with Busy too, so that its maker does the waiting.
func (d *dispatcher) yield(p *piece, now time.Time) (ends bool) {
	p.yielded = true
	if p.child == nil {
		d.admission.release(p)
		return p.keepsSendersRoom()
	}
	d.admission.releaseWithRest(p.child)
	givesNumberUp := p.child.yieldsNumber && now.Before(p.child.deadline)
	return p.keepsSendersRoom() || givesNumberUp || p.passesOver
}

// mustYield reviews a piece that is under way.
func (d *dispatcher) mustYield(p *piece, now time.Time) bool {
	return !p.yielded && (p.awaitsParent(now) || d.passesOverInVain(p) || d.findReread(p, now))
}

func (p *piece) awaitsParent(now time.Time) bool {
	return p.child != nil && (p.awaitsCopy || p.flow.isAway(now))
}

// isAway reports whether one of the last few reviews has found the flow's unit away.
func (f *flow) isAway(now time.Time) bool { return now.Sub(f.awayAt) < timing.Queue }

// endsAtOnce has a new call yield, if its parent is known to be away. A review would let only one window of them through in each tick.
func (d *dispatcher) endsAtOnce(p *piece) bool {
	if p.child == nil {
		return false
	}
	now := time.Now()
	return d.flows.of(p).isAway(now) && d.yield(p, now)
}

// noteAway finds out whether a piece's unit does not serve, and is not merely slow. No review sees the flow's queue,
// so the clones' calls in it yield now. It returns those that must end.
func (d *dispatcher) noteAway(p *piece, now time.Time) (ended []*piece) {
	f := p.flow
	if len(d.ancestry.clones) == 0 || f.awayAt.Equal(now) || !d.deadlines.hasNoRoute(p) || d.deadlines.works(f, now, 0) {
		return nil
	}
	if !f.isAway(now) {
		f.queue = slices.DeleteFunc(f.queue, func(queued *piece) bool {
			ends := queued.child != nil && !queued.yielded && d.yield(queued, now)
			if ends {
				ended = append(ended, queued)
			}
			return ends
		})
	}
	f.awayAt = now
	return ended
}
