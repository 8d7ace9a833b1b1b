package gateway

import (
	"maps"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

const (
	// A flow has at most this much under way. The rest waits in the gateway, where
	// it is in nobody's way: links are in order of arrival, and a primary compares
	// each request with all of the unit's others.
	flowPieces, flowBytes = 256, 8 << 20
	// longestWait, after its deadline, ends a piece that is under way however
	// well its flow moves. One read can hang on a disk that serves all others.
	longestWait = 105 * time.Second
	sweepEvery  = time.Minute
	// After this many attempts a piece is looking for a route, and not waiting its turn.
	manyAttempts = 8
	// answerSpans is the most time of movement that one answer is credited with.
	answerSpans = 500 * time.Millisecond
)

// flow is one unit's reads, or its writes. The dispatcher's lock guards it.
//
// A deadline is for requests that have no route, and not for those that wait
// their turn. So it runs only while the flow stands still. A flow moves when one
// of its pieces is answered, and while a primary is at work on one.
type flow struct {
	pieces int
	bytes  int64
	queue  []*piece // in order of arrival; empty unless pieces > 0
	// forwarded pieces are not among those. They never queue, so they could keep the flow full for ever.
	forwarded int
	// answered is set by an answer. A review, which has the time, turns it into until.
	answered bool
	// until is when the deadlines of the flow's pieces may pass, at the earliest.
	until time.Time
	// earned replaces until for a piece that has had manyAttempts, or whose peer has long been silent, and is
	// never later. Such a piece has no route, and one that works for an instant must not restart its whole
	// deadline. So earned advances only by twice the time for which answers came.
	earned, movedAt time.Time
}

// turn is what the reviews have seen of one piece.
type turn struct {
	flow *flow
	// When a review first saw the piece under way, and first saw this attempt.
	since, attemptSince time.Time
	attempt             int
	// taken is the total time that the piece has spent with a primary that answers pings, as of the review at seenAt.
	taken  time.Duration
	seenAt time.Time
}

// flows holds those that have been used lately.
type flows struct {
	units   map[cluster.UnitID]*[2]flow
	sweptAt time.Time
}

func (p *piece) size() int64 {
	if p.io.Op == wire.Read {
		return p.io.Length
	}
	return int64(len(p.body.B))
}

func (p *piece) timeout() time.Duration { return p.deadline.Sub(p.began) }

// overtakenFor returns how long after this attempt began the flow was last answered.
func (p *piece) overtakenFor() time.Duration {
	if w := &p.turn; !w.since.IsZero() && w.attempt == p.attempt {
		return w.flow.movedAt.Sub(w.attemptSince)
	}
	return 0
}

func (f *flow) full() bool { return f.pieces >= flowPieces || f.bytes >= flowBytes }

func (f *flow) count(p *piece, n int) {
	if p.forwarded {
		f.forwarded += n
		return
	}
	f.pieces += n
	f.bytes += int64(n) * p.size()
}

// enter reports whether the piece may go now. If not, it has been queued.
// A forwarded piece has had its turn in its sender's flow.
func (fs *flows) enter(p *piece) bool {
	pair := fs.units[p.io.Unit]
	if pair == nil {
		pair = new([2]flow)
		fs.units[p.io.Unit] = pair
	}
	f := &pair[0]
	if p.io.Op.Writes() {
		f = &pair[1]
	}
	p.turn.flow = f
	if !f.full() || p.forwarded {
		f.count(p, 1)
		return true
	}
	f.queue = append(f.queue, p)
	return false
}

func (f *flow) pop() *piece {
	p := f.queue[0]
	f.queue[0], f.queue = nil, f.queue[1:]
	return p
}

// overdue reports whether a slow piece that is under way must now fail. Under overload it waits for as
// long as its flow keeps moving, and fails one deadline after the flow stops.
func (d *dispatcher) overdue(p *piece, now time.Time) bool {
	w, f, timeout := &p.turn, p.turn.flow, p.timeout()
	if w.since.IsZero() {
		w.since, w.attemptSince = now, now
	}
	if w.attempt != p.attempt || p.to.peer == nil || p.to.peer.Silent() >= twoHopsAfter {
		w.attemptSince, w.attempt = now, p.attempt
	}
	held := now.Sub(w.attemptSince)
	if p.to.kind == wire.KindIO {
		w.taken += min(held, now.Sub(w.seenAt))
	}
	if w.seenAt = now; f.answered {
		f.moved(now, timeout)
	}
	working := d.router.working(p, held, now)
	f.until, f.earned = later(f.until, working), later(f.earned, working)
	switch {
	case now.Sub(w.since) > timeout+longestWait:
		return true
	case p.to.kind == wire.KindForward && held >= timeout*9/10:
		return false // that gateway knows better, and gives the piece back if its own deadline passes
	case p.attempt >= manyAttempts, p.to.peer != nil && p.to.peer.Silent() >= timeout/3:
		return now.After(p.deadline) && now.After(f.earned)
	}
	return now.After(p.deadline) && now.After(f.until)
}

// moved takes note of the answers since the last review.
func (f *flow) moved(now time.Time, timeout time.Duration) {
	inHand := max(f.earned.Sub(now), 0) + 2*min(now.Sub(f.movedAt), answerSpans)
	f.answered, f.movedAt, f.until = false, now, now.Add(timeout)
	f.earned = now.Add(min(inHand, timeout))
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// expire takes the overdue pieces out of the queue, or all of them.
func (f *flow) expire(now time.Time, all bool) (ended []*piece) {
	for len(f.queue) > 0 && (all || now.After(f.earned) && now.After(f.queue[0].deadline)) {
		ended = append(ended, f.pop())
	}
	return ended
}

// leave takes a finished piece out of its flow, and starts those that were queued behind
// it. One that cannot be routed is left for the next review to end.
func (d *dispatcher) leave(p *piece) {
	f := p.turn.flow
	for f.count(p, -1); len(f.queue) > 0 && !f.full(); {
		next := f.pop()
		f.count(next, 1)
		next.at, d.pieces = len(d.pieces), append(d.pieces, next)
		if to, code := d.router.route(next); code == wire.OK {
			d.send(next, to)
		}
	}
}

// sweep now and then forgets the flows that are idle. One that has just been
// answered stays, since its writer may be about to release writes that it held.
func (fs *flows) sweep(now time.Time) {
	if now.Sub(fs.sweptAt) < sweepEvery {
		return
	}
	fs.sweptAt = now
	maps.DeleteFunc(fs.units, func(_ cluster.UnitID, pair *[2]flow) bool {
		idle := true
		for i := range pair {
			if f := &pair[i]; f.pieces+f.forwarded > 0 || now.Before(f.until) {
				idle = false
			} else if f.answered {
				idle, f.answered, f.until = false, false, now.Add(time.Second)
			}
		}
		return idle
	})
}
