package gateway

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/buf"
	"causeway/internal/cluster"
	"causeway/internal/wire"
	"causeway/internal/writers"
)

const (
	// claimWindow is how many of a volume's units are claimed at a time.
	claimWindow = 64
	// claimWait is the longest that a writer's first write waits for its claims.
	claimWait = 20 * time.Millisecond
)

// writer numbers the writes of one client's connections to one volume.
//
// A write that its client has stopped waiting for, because it failed or its
// connection died, may still be on its way to the primary. It must not land on
// top of a later write. So at each such event the writer sets a barrier: later
// writes wait until all earlier ones have been answered or given up. They then
// carry a floor above the earlier ones, which the unit refuses from then on.
//
// A connection can also die unnoticed. So a write always waits for any earlier
// one to the same bytes that came on another connection.
type writer struct {
	dispatcher *dispatcher
	shared     bool
	displaced  atomic.Bool
	claimed    atomic.Bool
	ghosts     ghosts

	mu     sync.Mutex
	newest cluster.Generation
	units  map[cluster.UnitID]*sequence
}

// sequence is a writer's numbering for one unit.
type sequence struct {
	// generation changes only while no write is open, since it displaces the one before.
	generation cluster.Generation
	last       uint64
	open       []opened // in order
	only       *seat    // if set, every open write came on this connection
	// No write is numbered while one up to barrier is open.
	barrier uint64
	held    []write // in order; the zero write stands for a further barrier
}

// write is a piece, and the connection that it came on, if any.
type write struct {
	*piece
	by *seat
}

func (p write) arrival() arrival { return arrival{span{p.io.Offset, p.io.Offset + p.io.Length}, p.by} }

// opened is a write that is numbered and unfinished.
type opened struct {
	seq uint64
	arrival
}

// blocks reports whether a write, or a barrier, must wait for open ones.
func (s *sequence) blocks(p write) bool {
	if len(s.open) > 0 && (s.open[0].seq <= s.barrier || s.last+1-s.open[0].seq >= writers.Window) {
		return true
	} else if p.piece == nil || s.only == p.by {
		return false
	}
	here := p.arrival().span
	return slices.ContainsFunc(s.open, func(o opened) bool { return o.overlaps(here) && o.by != p.by })
}

func (s *sequence) setBarrier() {
	if len(s.held) == 0 {
		s.barrier = s.last
	} else if s.held[len(s.held)-1].piece != nil {
		s.held = append(s.held, write{})
	}
}

// setBarrier orders every write submitted so far before any that is submitted later.
func (w *writer) setBarrier() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.units {
		s.setBarrier()
	}
}

func (w *writer) generation() cluster.Generation {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.newest
}

// raise gives every write that is submitted later at least this generation.
func (w *writer) raise(g cluster.Generation) {
	w.mu.Lock()
	w.newest = max(w.newest, g)
	w.mu.Unlock()
	w.claimed.Store(false)
	w.setBarrier()
}

func (w *writer) submit(p write) {
	w.mu.Lock()
	s := w.units[p.io.Unit]
	if s == nil {
		s = &sequence{}
		w.units[p.io.Unit] = s
	}
	if len(s.held) > 0 || s.blocks(p) {
		s.held = append(s.held, p)
		w.mu.Unlock()
		return
	}
	w.number(s, p)
	w.mu.Unlock()
	w.dispatcher.submit(p.piece)
}

func (w *writer) number(s *sequence, p write) {
	if len(s.open) == 0 {
		s.generation, s.only = w.newest, p.by
	} else if s.only != p.by {
		s.only = nil
	}
	s.last++
	s.open = append(s.open, opened{s.last, p.arrival()})
	p.io.Writer = writers.Stamp{Generation: s.generation, Seq: s.last, Floor: s.open[0].seq, Shared: w.shared}
	done := p.done
	p.done = func(code wire.Code, header []byte, body buf.Buf) {
		released := w.finish(s, p.piece, code)
		done(code, header, body)
		for _, next := range released {
			w.dispatcher.submit(next)
		}
	}
}

// finish closes a write's number, and returns the held writes that may now go.
func (w *writer) finish(s *sequence, p *piece, code wire.Code) (released []*piece) {
	if code == wire.Displaced || code == wire.Superseded { // this write is open, so somebody else has used its generation
		w.displaced.Store(true)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if code != wire.OK {
		s.barrier = s.last
	}
	at, _ := slices.BinarySearchFunc(s.open, p.io.Writer.Seq, func(o opened, seq uint64) int { return cmp.Compare(o.seq, seq) })
	s.open = slices.Delete(s.open, at, at+1)
	for len(s.held) > 0 && !s.blocks(s.held[0]) {
		next := s.held[0]
		if s.held = s.held[1:]; next.piece == nil {
			s.barrier = s.last
			continue
		}
		w.number(s, next)
		released = append(released, next.piece)
	}
	return released
}

// claim takes a whole volume over from older writers, with an empty write to
// each unit. Safety does not need it, since a unit changes hands at the first
// write that reaches it. It makes an older writer fail everywhere at once.
// It calls done when the units have answered, or after claimWait.
func (w *writer) claim(v *cluster.Volume, patience time.Duration, done func()) {
	done = sync.OnceFunc(done)
	timer := time.AfterFunc(claimWait, done)
	units := int64(v.Units())
	var started, finished atomic.Int64
	var next func()
	next = func() {
		index := started.Add(1) - 1
		if index >= units {
			return
		}
		now := time.Now()
		w.submit(write{piece: &piece{
			io:    wire.IO{Op: wire.Write, Unit: cluster.UnitOf(v.ID, int(index))},
			began: now, deadline: now.Add(patience),
			done: func(wire.Code, []byte, buf.Buf) {
				if finished.Add(1) == units {
					timer.Stop()
					done()
				}
				next()
			},
		}})
	}
	for range claimWindow {
		next()
	}
}
