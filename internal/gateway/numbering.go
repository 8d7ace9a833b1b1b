package gateway

import (
	"cmp"
	"slices"
	"sync"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
)

// numbering numbers the writes of one generation.
//
// A write that has failed may still be on its way to the primary. It must not
// land on top of a later write. So a failure sets a barrier: later writes to
// that unit wait until all earlier ones have been answered or given up. They
// then carry a low-water mark above the earlier ones, which the unit refuses from then on.
//
// A program behind attach may give one of its connections up, and carry on with
// the others. So a write also waits for any earlier one to the same bytes that
// came on another connection.
type numbering struct {
	dispatcher *dispatcher
	generation cluster.Generation
	shared     bool

	mu    sync.Mutex
	units map[cluster.UnitID]*sequence
}

// sequence is the numbering for one unit.
type sequence struct {
	last uint64
	open []opened // in order
	only *export  // if set, every open write came on this connection
	// No write is numbered while one up to barrier is open.
	barrier uint64
	held    []write // in order
}

// write is a piece, and the connection that it came on.
type write struct {
	*piece
	by *export
}

// opened is a write that is numbered and unfinished.
type opened struct {
	seq      uint64
	from, to int64
	by       *export
}

// blocks reports whether a write must wait for open ones.
func (s *sequence) blocks(p write) bool {
	if len(s.open) > 0 && (s.open[0].seq <= s.barrier || s.last+1-s.open[0].seq >= writers.Window) {
		return true
	}
	return s.only != p.by && slices.ContainsFunc(s.open, func(o opened) bool {
		return o.by != p.by && o.from < p.io.Offset+p.io.Length && p.io.Offset < o.to
	})
}

func (n *numbering) submit(p write) {
	n.mu.Lock()
	s := n.units[p.io.Unit]
	if s == nil {
		s = &sequence{}
		n.units[p.io.Unit] = s
	}
	if len(s.held) > 0 || s.blocks(p) {
		s.held = append(s.held, p)
		n.mu.Unlock()
		return
	}
	n.number(s, p)
	n.mu.Unlock()
	n.dispatcher.submit(p.piece)
}

func (n *numbering) number(s *sequence, p write) {
	if len(s.open) == 0 {
		s.only = p.by
	} else if s.only != p.by {
		s.only = nil
	}
	s.last++
	s.open = append(s.open, opened{s.last, p.io.Offset, p.io.Offset + p.io.Length, p.by})
	p.io.Writer = writers.Stamp{Generation: n.generation, Seq: s.last, LowWater: s.open[0].seq, Shared: n.shared}
	done := p.done
	p.done = func(code wire.Code, header []byte, body buf.Buf) {
		released := n.finish(s, p.piece, code)
		done(code, header, body)
		for _, next := range released {
			n.dispatcher.submit(next)
		}
	}
}

// finish closes a write's number, and returns the held writes that may now go.
func (n *numbering) finish(s *sequence, p *piece, code wire.Code) (released []*piece) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if code != wire.OK {
		s.barrier = s.last
	}
	at, _ := slices.BinarySearchFunc(s.open, p.io.Writer.Seq, func(o opened, seq uint64) int { return cmp.Compare(o.seq, seq) })
	s.open = slices.Delete(s.open, at, at+1)
	for len(s.held) > 0 && !s.blocks(s.held[0]) {
		next := s.held[0]
		s.held = s.held[1:]
		n.number(s, next)
		released = append(released, next.piece)
	}
	return released
}
