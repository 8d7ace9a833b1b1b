package store

import (
	"slices"

	"causeway/internal/cluster"
)

// maxUnagreed bounds the writes that a unit remembers. To remember too few is safe.
const maxUnagreed = 1 << 15

// recentWrites lists a unit's writes after the head from, in order. It reaches back at least to the last that every
// copy was known to have. So after any failure, both copies can say which blocks they have written since they last agreed.
type recentWrites struct {
	from   cluster.Head
	writes []recentWrite
}

type recentWrite struct {
	head           cluster.Head
	offset, length int64
	before, after  Version // of the chunk at offset
}

// blocksIn returns the blocks of a chunk that the write changed.
func (w *recentWrite) blocksIn(chunk int64) Mask {
	from, to := max(w.offset, chunk*chunkSize), min(w.offset+w.length, (chunk+1)*chunkSize)
	if from >= to {
		return Mask{}
	}
	return Span(BlockIn(from), int((to-from)/blockSize))
}

// upTo returns the list if it ends at a head. Otherwise a resync has set that head, and no earlier write is known.
func (l recentWrites) upTo(head cluster.Head) recentWrites {
	if l.end() != head {
		return recentWrites{from: head}
	}
	return l
}

// headAfter returns the head after the list's first n writes.
func (l recentWrites) headAfter(n int) cluster.Head {
	if n == 0 {
		return l.from
	}
	return l.writes[n-1].head
}

// add takes a record that moves the head on, with the head and the version that it replaces.
func (l *recentWrites) add(r *record, last cluster.Head, before Version) {
	if r.Head == (cluster.Head{}) { // it is part of a resync
		return
	}
	*l = l.upTo(last)
	l.writes = append(l.writes, recentWrite{r.Head, r.Offset, r.Length, before, r.Version})
	keep := int(min(r.Unagreed, maxUnagreed)) + 1
	if drop := len(l.writes) - keep; drop >= keep { // so that each write is moved once
		l.from, l.writes = l.headAfter(drop), slices.Delete(l.writes, 0, drop)
		if cap(l.writes) > 64*keep {
			l.writes = slices.Clone(l.writes)
		}
	}
}

// clone leaves the list free to change.
func (l recentWrites) clone() recentWrites { return recentWrites{l.from, slices.Clone(l.writes)} }

func (l recentWrites) end() cluster.Head { return l.headAfter(len(l.writes)) }

func appendRecent(b []byte, l recentWrites) []byte {
	b = appendNumbers(b, uint64(l.from.Epoch), l.from.Seq, uint64(len(l.writes)))
	for _, w := range l.writes {
		b = appendNumbers(b, uint64(w.head.Epoch), w.head.Seq, uint64(w.offset), uint64(w.length), uint64(w.before), uint64(w.after))
	}
	return b
}

func (d *decoder) recent() recentWrites {
	l := recentWrites{from: d.head()}
	for range d.count() {
		l.writes = append(l.writes, recentWrite{d.head(), int64(d.atMost(cluster.LayeredSize)), int64(d.atMost(cluster.MaxUnitSize)), Version(d.number()), Version(d.number())})
	}
	return l
}

// Unwritten returns the blocks of a chunk that are as they were at some version. It goes back from the chunk's present version,
// through the recent writes that led to it. It returns none if they lead elsewhere, as after a change that is not among them.
func (s *Store) Unwritten(id cluster.UnitID, chunk int64, since Version) (blocks Mask) {
	s.index.inspect(id, func(u *unit) { blocks = u.recent.unwritten(chunk, s.index.get(id, chunk).version, since) })
	return blocks
}

func (l recentWrites) unwritten(chunk int64, at, since Version) Mask {
	same := fullMask
	for _, w := range slices.Backward(l.writes) {
		if at == since || at == 0 {
			break
		}
		if written := w.blocksIn(chunk); w.after == at && !written.Empty() {
			at, same = w.before, same.Without(written)
		}
	}
	if at != since || at == 0 {
		return Mask{}
	}
	return same
}

// LastVersions returns the versions of a unit's last changes, oldest first, up to its head. A change that has none gives zero.
func (s *Store) LastVersions(id cluster.UnitID) (versions []Version) {
	s.index.inspect(id, func(u *unit) {
		for _, w := range slices.Backward(u.recent.upTo(u.head).writes) {
			if w.head.Seq+uint64(len(versions)) != u.head.Seq {
				break
			}
			versions = append(versions, w.after)
		}
	})
	slices.Reverse(versions)
	return versions
}
