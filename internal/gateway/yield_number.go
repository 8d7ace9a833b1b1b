package gateway

import (
	"slices"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A write to part of a bad block must wait while the copy that may have the rest is away. If it stayed open, the unit's other
// writes would soon wait too: at a barrier, at the end of the window, or behind the next write to the same bytes.
//
// So it gives its number up, as a write that fails does, and takes a new one once the block can be read. That is safe for the reason
// that a displaced write may be repeated. Later writes to its bytes stay behind it, and the barrier keeps its first number from
// landing on top of them. On a shared volume another client's write could come between the two, so there its number is voided first.

// void sends an empty write with a waiting write's number, and another mark. A unit lets only one of the two land. So if the empty
// one is acknowledged, the waiting one has never landed and never will, and may take a new number. If not, it keeps this one.
func (n *numbering) void(s *sequence, p *piece, done outcome, repeats int) {
	empty := p.anew()
	empty.io, empty.body = wire.IO{Op: wire.Write, Unit: p.io.Unit, Writer: p.io.Writer, Fence: p.io.Fence}, buf.Buf{}
	empty.io.Writer.Mark++
	empty.done = func(code wire.Code, header []byte, _ buf.Buf) {
		switch code {
		case wire.OK:
			n.yieldNumber(s, p, done)
		case wire.Superseded:
			again := p.anew()
			n.await(s, again, done, repeats)
			again.yieldsNumber = false
			n.dispatcher.submit(again)
		default:
			n.conclude(s, p, done, code, header, repeats)
		}
	}
	n.dispatcher.admission.release(p)
	n.dispatcher.submit(empty)
}

// anew returns a write's piece as it was before it was sent.
func (p *piece) anew() *piece {
	again := newPiece(p.io, p.terms)
	again.body = p.body
	return again
}

// yieldNumber takes a write that has been told to await a copy.
func (n *numbering) yieldNumber(s *sequence, p *piece, done outcome) {
	again := p.anew()
	again.done = done
	n.dispatcher.admission.release(p)
	n.mu.Lock()
	s.barrier = s.last
	s.close(p)
	s.yielded = append(s.yielded, again)
	released := n.release(s, false)
	n.mu.Unlock()
	for _, next := range released {
		n.dispatcher.submit(next)
	}
	n.dispatcher.submit(n.readEdges(s, again, edges(&p.io)))
}

// edges returns an offset in each block that a write covers only in part.
func edges(io *wire.IO) (offsets []int64) {
	if io.Offset%cluster.BlockSize != 0 {
		offsets = append(offsets, io.Offset)
	}
	if end := io.Offset + io.Length; end%cluster.BlockSize != 0 {
		offsets = append(offsets, end-1)
	}
	return offsets
}

// readEdges returns the first of the reads that wait for the copy in a write's place, one byte at each offset in turn.
func (n *numbering) readEdges(s *sequence, p *piece, offsets []int64) *piece {
	read := newPiece(wire.IO{Op: wire.Read, Unit: p.io.Unit, Offset: offsets[0], Length: 1}, p.terms)
	read.done = func(code wire.Code, _ []byte, _ buf.Buf) {
		if code == wire.OK && len(offsets) > 1 {
			n.dispatcher.submit(n.readEdges(s, p, offsets[1:]))
		} else {
			n.comeBack(s, p, code, offsets[0])
		}
	}
	return read
}

// stillBad takes the news that the block at an offset could not be read in time. The writes behind that need it too would
// each be refused in turn, and hold the line meanwhile. So the overdue ones are taken out to fail, and the others will stand aside unsent.
func (s *sequence) stillBad(offset int64) (overdue []*piece) {
	now := time.Now()
	for _, p := range needing(s.behind, offset) {
		if now.Before(p.deadline) {
			p.stage = readsFirst
		} else {
			overdue = append(overdue, p)
		}
	}
	taken := 0 // overdue is in the same order
	s.behind = slices.DeleteFunc(s.behind, func(p *piece) bool {
		if taken == len(overdue) || p != overdue[taken] {
			return false
		}
		taken++
		return true
	})
	return overdue
}

// suspect takes a write that has timed out. It may have been sent too late to hear that it must await a copy, and so may
// the next, for as long as they keep coming. So those in line that need the same blocks will stand aside unsent.
func (s *sequence) suspect(failed *piece) {
	for _, offset := range edges(&failed.io) {
		for _, p := range needing(s.held, offset) {
			p.stage = readsFirst
		}
	}
}

// needing returns the writes in a line that need the block at an offset as it is now. Those behind one that covers it do not.
func needing(line []*piece, offset int64) (found []*piece) {
	from := offset - offset%cluster.BlockSize
	inBlock := func(edge int64) bool { return edge/cluster.BlockSize == offset/cluster.BlockSize }
	for _, p := range line {
		if slices.ContainsFunc(edges(&p.io), inBlock) {
			found = append(found, p)
		} else if p.overlaps(from, from+cluster.BlockSize) {
			break
		}
	}
	return found
}

// comeBack has the write sent again, or fails it. Those that it held up go back to the head of the line,
// and step behind again if they must. No two writes that stand aside overlap, so the order of each byte's writes is kept.
func (n *numbering) comeBack(s *sequence, p *piece, code wire.Code, lastRead int64) {
	var overdue []*piece
	n.mu.Lock()
	if code == wire.TimedOut {
		overdue = s.stillBad(lastRead)
	}
	s.yielded = slices.DeleteFunc(s.yielded, func(other *piece) bool { return other == p })
	s.held, s.behind = append(s.behind, s.held...), nil
	if code == wire.OK {
		s.held = slices.Insert(s.held, 0, p)
	}
	released := n.release(s, false)
	n.mu.Unlock()
	if code != wire.OK {
		p.done(code, nil, buf.Buf{})
	}
	for _, next := range overdue {
		next.done(code, nil, buf.Buf{})
	}
	for _, next := range released {
		n.dispatcher.submit(next)
	}
}

// putBehind takes the next write in line, if it overlaps one that stands aside or is behind such a one.
func (n *numbering) putBehind(s *sequence, p *piece) bool {
	overlaps := func(other *piece) bool { return other.overlaps(p.io.Offset, p.io.Offset+p.io.Length) }
	if !slices.ContainsFunc(s.yielded, overlaps) && !slices.ContainsFunc(s.behind, overlaps) {
		return false
	}
	s.behind = append(s.behind, p)
	n.dispatcher.admission.release(p)
	return true
}
