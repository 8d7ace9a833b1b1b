package gateway

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
)

// maxRepeats bounds how often one write is repeated, for a unit that refuses even the generations that the log gives.
const maxRepeats = 16

// numbering numbers a writer's writes. The numbers go on from one generation to the next.
//
// A write that has failed may still be on its way to the primary. It must not
// land on top of a later write. So a failure sets a barrier: later writes to
// that unit wait until all earlier ones have been answered or given up. They
// then carry a low-water mark above the earlier ones, which the unit refuses from then on.
//
// No two writes to the same bytes are ever open together: the later one waits. So a program behind attach may give one of its
// connections up, and carry on with the others. And a write that a fence has refused may be repeated under a new generation,
// though it may have landed in an attempt whose answer was lost: nothing of this writer's can come between the two.
//
// A unit calls a write superseded if its number is below a low-water mark of this writer, or has landed with another mark. No low-water mark
// passes an open write, and every attempt at one has the same mark. So if an open write is called so, another history of this process has written.
type numbering struct {
	dispatcher *dispatcher
	shared     bool
	// displaced takes a write that a fence has refused, which stays open. It calls resume once: with OK to have
	// a repeatable write repeated as if it had begun at that time, or else with the write's outcome.
	displaced func(p *piece, repeatable bool, resume func(wire.Code, time.Time))
	// rewound is called when a unit shows that this process was reverted to an earlier state, or cloned.
	rewound func()
	// sender has the writes that are yet to come here.
	sender sender

	mu                sync.Mutex
	generation, fence cluster.Generation
	overtaken         cluster.Generation // as in Writer
	units             map[cluster.UnitID]*sequence
}

// sequence is the numbering for one unit.
type sequence struct {
	last uint64
	open []opened // in order
	// No write is numbered while one up to barrier is open.
	barrier uint64
	// succeeded is the highest number that has.
	succeeded uint64
	held      []*piece // in order
	reads     []*heldRead
	// yielded are the writes that await an absent copy, and behind are the later ones that they hold up, in order. See yieldNumber.
	yielded, behind []*piece
}

// opened is a write that is numbered and unfinished.
type opened struct {
	seq      uint64 // the last of its numbers, which its stamp has
	first    uint64
	from, to int64
}

func (p *piece) overlaps(from, to int64) bool {
	return from < p.io.Offset+p.io.Length && p.io.Offset < to
}

// merge lets later held writes that are just like the first take its place, if no other write to its bytes comes between. All get
// the last one's outcome: as if the rest had landed an instant before. So a block that is written again and again costs two syncs, and not one for each.
//
// They also get its deadline. So they are merged only when a write has just shown that there is a route.
func (s *sequence) merge() {
	for i := 1; i < len(s.held); {
		switch first, p := s.held[0], s.held[i]; {
		case p.io == first.io && p.givenUp == first.givenUp:
			earlier, own := first.done, p.done
			p.done = func(code wire.Code, header []byte, body buf.Buf) {
				earlier(code, header, body)
				own(code, header, body)
			}
			copy(s.held[2:i+1], s.held[1:i])
			s.held = s.held[1:]
			s.held[0] = p
		case p.overlaps(first.io.Offset, first.io.Offset+first.io.Length):
			return
		default:
			i++
		}
	}
}

func (s *sequence) close(p *piece) {
	at, _ := slices.BinarySearchFunc(s.open, p.io.Writer.Seq, func(o opened, seq uint64) int { return cmp.Compare(o.seq, seq) })
	s.open = slices.Delete(s.open, at, at+1)
}

// blocks reports whether a write must wait for open ones.
func (s *sequence) blocks(p *piece) bool {
	if len(s.open) > 0 && (s.open[0].seq <= s.barrier || s.last+p.io.Numbers()-s.open[0].first >= writers.Window) {
		return true
	}
	return slices.ContainsFunc(s.open, func(o opened) bool { return p.overlaps(o.from, o.to) })
}

// use sets the generation that writes carry from now on, the fence that it relies on, and the last one that was overtaken.
func (n *numbering) use(generation, fence, overtaken cluster.Generation) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.generation, n.fence, n.overtaken = generation, fence, overtaken
}

func (n *numbering) submit(p *piece) {
	n.mu.Lock()
	s := n.units[p.io.Unit]
	if s == nil {
		s = &sequence{}
		n.units[p.io.Unit] = s
	}
	if len(s.held) == 0 && n.putBehind(s, p) {
		n.mu.Unlock()
		return
	}
	if len(s.held) > 0 || s.blocks(p) {
		s.held = append(s.held, p)
		n.mu.Unlock()
		return
	}
	n.number(s, p)
	n.mu.Unlock()
	n.dispatcher.submit(p)
}

// number stamps a write, which comes with the generation under which its connection opened. If that has been overtaken, the write
// is given up unsent: the present generation would carry it past the fence that it was too far back in line to meet.
func (n *numbering) number(s *sequence, p *piece) {
	if n.overtaken != 0 && p.io.Writer.Generation <= n.overtaken {
		p.givenUp = new(atomic.Bool)
		p.givenUp.Store(true)
	}
	first := s.last + 1
	s.last += p.io.Numbers()
	s.open = append(s.open, opened{seq: s.last, first: first, from: p.io.Offset, to: p.io.Offset + p.io.Length})
	p.io.Writer = writers.Stamp{Generation: n.generation, Seq: s.last, LowWater: s.open[0].first, Mark: markOf(p), Shared: n.shared}
	p.io.Fence = n.fence
	n.await(s, p, p.done, maxRepeats)
}

// await takes the outcome of one attempt at a write.
func (n *numbering) await(s *sequence, p *piece, done outcome, repeats int) {
	p.yieldsNumber = (p.io.Offset|p.io.Length)%cluster.BlockSize != 0 // only one with edges
	p.done = func(code wire.Code, header []byte, _ buf.Buf) {
		switch awaitsCopy := code == wire.Busy && p.yieldsNumber && time.Now().Before(p.deadline); {
		case awaitsCopy && n.shared:
			n.void(s, p, done, repeats)
		case awaitsCopy:
			n.yieldNumber(s, p, done)
		default:
			n.conclude(s, p, done, code, header, repeats)
		}
	}
}

// conclude ends a write, unless it has met a fence and may be repeated.
func (n *numbering) conclude(s *sequence, p *piece, done outcome, code wire.Code, header []byte, repeats int) {
	switch {
	case code == wire.Displaced:
		// If it has landed on a shared volume, another client may have written there since. If not, it is like a write that has yet to be sent.
		safe := !n.shared || string(header) == wire.NeverLanded
		n.displaced(p, safe && repeats > 0, func(code wire.Code, began time.Time) { n.resume(s, p, done, code, began, repeats-1) })
	case code == wire.Superseded && !p.givenUp.Load(): // so it is a unit's word
		n.rewound()
		n.finish(s, p, done, wire.Denied, nil)
	default:
		n.finish(s, p, done, code, header)
	}
}

// resume ends a displaced write, or sends it once more under the present generation.
func (n *numbering) resume(s *sequence, p *piece, done outcome, code wire.Code, began time.Time, repeats int) {
	if code != wire.OK {
		n.finish(s, p, done, code, nil)
		return
	}
	again := p.anew()
	again.terms = p.lasting(began, p.timeout())
	n.await(s, again, done, repeats)
	n.mu.Lock()
	again.io.Writer.Generation, again.io.Fence = n.generation, n.fence
	n.mu.Unlock()
	n.dispatcher.submit(again)
}

// finish closes a write's number, reports its outcome, and starts the held writes that may now go.
func (n *numbering) finish(s *sequence, p *piece, done outcome, code wire.Code, header []byte) {
	n.mu.Lock()
	if code != wire.OK {
		s.barrier = s.last
	} else {
		s.succeeded = max(s.succeeded, p.io.Writer.Seq)
	}
	s.close(p)
	var expired []*piece
	for code == wire.TimedOut && len(s.held) > 0 && time.Now().After(s.held[0].deadline) { // they have waited for the same route
		expired, s.held = append(expired, s.held[0]), s.held[1:]
	}
	if code == wire.TimedOut && p.yieldsNumber {
		s.suspect(p)
	}
	released := n.releaseReads(s)
	released = append(released, n.release(s, code == wire.OK)...)
	n.mu.Unlock()
	done(code, header, buf.Buf{})
	for _, next := range expired {
		next.done(wire.TimedOut, nil, buf.Buf{})
	}
	for _, next := range released {
		n.dispatcher.submit(next)
	}
}

// release numbers the held writes that may now go. The caller holds the lock, and submits them once it has let go.
func (n *numbering) release(s *sequence, merge bool) (released []*piece) {
	for len(s.held) > 0 {
		if n.putBehind(s, s.held[0]) {
			s.held = s.held[1:]
			continue
		}
		if s.blocks(s.held[0]) {
			break
		}
		if p := s.held[0]; p.stage == readsFirst {
			p.stage, s.held, s.yielded = unsubmitted, s.held[1:], append(s.yielded, p)
			released = append(released, n.readEdges(s, p, edges(&p.io)))
			continue
		}
		if merge {
			s.merge()
		}
		next := s.held[0]
		s.held = s.held[1:]
		n.number(s, next)
		released = append(released, next)
	}
	return released
}
