package gateway

import (
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

// An owner's read that overlaps one of its open writes is not informed, and makes both rounds. But the primary would have it
// wait for that write anyway. So it waits here instead, and then needs no round. That only chooses when the read is submitted.

// awaitWriteFor ends the wait, since a unit may serve reads while its writes stand still.
const awaitWriteFor = 2 * timing.Tick

// heldRead is a read that waits for the writes which were open as it came.
type heldRead struct {
	p *piece
	// upTo is the sequence's last number at that time.
	upTo  uint64
	timer *time.Timer
}

// writesTo reports whether a write with a number up to upTo is open, in any of a read's blocks.
func (s *sequence) writesTo(offset, length int64, upTo uint64) bool {
	const within = cluster.BlockSize - 1
	from, to := offset&^within, (offset+length+within)&^within
	return slices.ContainsFunc(s.open, func(o opened) bool { return o.seq <= upTo && o.from < to && from < o.to })
}

// submitRead takes a read of the numbering's own client.
func (n *numbering) submitRead(p *piece) {
	if !n.holdRead(p) {
		n.dispatcher.submit(p)
	}
}

func (n *numbering) holdRead(p *piece) (held bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	s := n.units[p.io.Unit]
	if s == nil || !s.writesTo(p.io.Offset, p.io.Length, s.last) {
		return false
	}
	h := &heldRead{p: p, upTo: s.last}
	s.reads = append(s.reads, h)
	h.timer = time.AfterFunc(awaitWriteFor, func() {
		n.mu.Lock()
		at := slices.Index(s.reads, h)
		if at >= 0 {
			s.reads = slices.Delete(s.reads, at, at+1)
		}
		n.mu.Unlock()
		if at >= 0 {
			n.dispatcher.submit(p)
		}
	})
	return true
}

// releaseReads needs the lock. It returns the reads whose writes have ended, which the caller submits. They are accounted
// for now, before the next write to their blocks is numbered: that one may overtake them, as it may any read.
func (n *numbering) releaseReads(s *sequence) (released []*piece) {
	s.reads = slices.DeleteFunc(s.reads, func(h *heldRead) bool {
		if s.writesTo(h.p.io.Offset, h.p.io.Length, h.upTo) {
			return false
		}
		h.timer.Stop()
		h.p.insight.accounted = n.accountsIn(s, &h.p.io)
		released = append(released, h.p)
		return true
	})
	return released
}
