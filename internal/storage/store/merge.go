package store

import (
	"fmt"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
)

// A merge empties the layer of a deleted snapshot into the one below, a chunk at a time. Every snapshot that is left
// has both layers or neither, so it reads the same after each op below, and a crash between two needs no recovery.
//
// Either the upper chunk's blocks are copied down, and it is removed. Or the blocks that it does not hide are copied up,
// and it is relinked in the lower one's place. The way that copies less is taken. A chunk that was written
// whole, or for the first time, copies nothing and needs no space.

// Merge is the plan for one chunk. It holds for as long as no other op changes the chunk in either layer.
type Merge struct {
	mergeWay
	other mergeWay

	unit         cluster.UnitID
	upper, lower int64 // offsets
	// lost has the blocks that only an absent chunk of layer 0 shows to be lost.
	lost Mask
	// blank means that the upper chunk zeroes all of the lower one, and that nothing is below that.
	blank bool
	// overParent means that something is below layer 0.
	overParent bool
}

// mergeWay is what a merge copies, if it goes one way.
type mergeWay struct {
	// Copy is the blocks to copy. The caller reads the range Read, which has them all.
	Copy Mask
	Read Run

	from   int64 // the offset of their chunk
	zeroed Mask  // of that chunk, to go with Copy
}

// PlanMerge plans for a chunk, by its number in a layer that is merging.
// Up to lostEnd, a chunk that layer 0 lacks is lost, and not zeros.
func (s *Store) PlanMerge(id cluster.UnitID, number, lostEnd int64) (Merge, error) {
	s.index.mu.RLock()
	defer s.index.mu.RUnlock()
	u := s.index.units[id]
	layers := u.layers()
	for i, l := range layers {
		if l.Merging && InLayer(l.Number, number) == number && number >= 0 && u.get(number).version != 0 {
			return planMerge(id, u, number, InLayer(layers[:i].Top(), number), lostEnd), nil
		}
	}
	return Merge{}, fmt.Errorf("%w: no merging layer of unit %v has chunk %d", ErrInvalid, id, number)
}

func planMerge(id cluster.UnitID, u *unit, above, below, lostEnd int64) Merge {
	upper, lower := u.get(above), u.get(below)
	m := Merge{unit: id, upper: above * chunkSize, lower: below * chunkSize, overParent: u.overParent(below)}
	showing := lower.blocks.Without(upper.covered())
	m.blank = LayerOf(below) == 0 && !m.overParent && showing.Empty() && upper.blocks.Empty() && lostEnd == 0
	if lower.version == 0 && m.lower < lostEnd {
		m.lost = Span(0, int(min(lostEnd-m.lower, chunkSize)/blockSize)).Without(upper.covered())
	}
	m.mergeWay = copying(m.lower, showing, lower.zeroed.Without(upper.covered()))
	m.other = copying(m.upper, upper.blocks, upper.zeroed)
	if showing.Count() > upper.blocks.Count() {
		m.Reverse()
	}
	return m
}

func copying(from int64, blocks, zeroed Mask) mergeWay {
	first, end := blocks.Bounds()
	return mergeWay{blocks, Run{from + int64(first)*blockSize, (end - first) * blockSize}, from, zeroed}
}

// Reverse has the merge go the other way.
func (m *Merge) Reverse() { m.mergeWay, m.other = m.other, m.mergeWay }

// Into returns the number of the chunk that takes Copy.
func (m *Merge) Into() int64 { return m.other.from / chunkSize }

// Ops returns the ops to submit in order, each with a new Version and Head. They borrow data,
// which is what was read. Those of Copy that are in lost stay unreadable.
func (m *Merge) Ops(data buf.Buf, lost Mask) (ops []Op) {
	remove := func(at int64) Op { return Op{Kind: Zero, Unit: m.unit, Offset: at, Length: chunkSize} }
	if m.blank {
		return []Op{remove(m.lower), remove(m.upper)}
	}
	to, last := m.lower, remove(m.upper)
	if m.from == m.lower {
		layer, _ := cluster.SplitOffset(m.lower)
		to, last = m.upper, Op{Kind: Relink, Unit: m.unit, Offset: m.upper, To: layer}
	}
	zero := func(blocks Mask, leaves Remains) {
		for first, n := range blocks.Runs() {
			ops = append(ops, Op{Kind: Zero, Unit: m.unit, Offset: to + int64(first)*blockSize, Length: int64(n) * blockSize, Leaves: leaves})
		}
	}
	if to < cluster.MaxUnitSize && !m.overParent { // nothing is below
		zero(m.zeroed, Holes)
	} else {
		zero(m.zeroed, Zeroed)
	}
	zero(m.Copy.And(lost).Or(m.lost), Lost)
	for first, n := range m.Copy.Without(lost).Runs() {
		at := (first - BlockIn(m.Read.Offset)) * blockSize
		run := data.Slice(at, at+n*blockSize)
		ops = append(ops, Op{Kind: Write, Unit: m.unit, Offset: to + int64(first)*blockSize, Data: run})
	}
	return append(ops, last)
}

// target returns the number of the chunk that a Relink replaces.
func (r *record) target() int64 { return InLayer(r.To, r.chunk()) }

// relink takes a Relink. To all that reasons by versions and heads, it is a write of the whole target. So blocks
// that are missing are now missing as of this record: an older copy has other content under the target's number.
func (x *index) relink(u *unit, r *record, free func(slot)) {
	from, to := r.chunk(), r.target()
	written := record{Op: Op{Offset: to * chunkSize, Length: chunkSize, Version: r.Version, Head: r.Head, Unagreed: r.Unagreed}}
	u.recent.add(&written, u.head, u.get(to).version)
	u.setHead(r.Head)
	c := u.get(from)
	if c.version != 0 {
		c.version = r.Version
	}
	u.missing.set(to, Missing{Blocks: u.missing.chunks[from].Blocks, Since: r.Head, Version: r.Version})
	u.missing.set(from, Missing{})
	x.replace(u, to, c, free)
	x.set(u, from, chunk{})
	if !c.blocks.Empty() {
		u.noteMerge(from, to, fullMask)
	}
}
