package replica

import (
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// A clone's unit knows nothing of its parent but how far that reaches. It says which blocks no layer covers, and
// the gateway reads those from the parent's snapshot. That never changes, so the read takes effect when this unit answers.
//
// A Fill covers such blocks in layer 0 with what they already read as. So it changes no read, of any snapshot, and may be
// repeated or come late. Nothing uncovers a block of layer 0 again, so a unit that has been filled whole needs its parent no more.

// Inherited returns the parent's blocks among those that a request touches, within one chunk.
func (r *Replica) Inherited(q *Request) store.Mask { return r.local.inheritedIn(q) }

func (l *local) inheritedIn(q *Request) store.Mask {
	from, to := q.Range()
	return l.inherited(q.IO.Snapshot, from, to)
}

func (l *local) inherited(snapshot cluster.SnapshotID, from, to int64) store.Mask {
	if from >= l.layers.Inherited {
		return store.Mask{}
	}
	chunk := from / cluster.ChunkSize
	covered, _, _ := l.Store.Written(l.rec.ID, 0, snapshot, chunk) // ReadDone refuses a snapshot that has gone meanwhile
	return store.Inherited(l.layers.Inherited, chunk, covered).And(blocksOf(from, to))
}

// fill runs once a Fill has its range to itself. If an op is refused, the range stays held for those before it.
func (c *clients) fill(q *Request) {
	d := fillingZeros
	if len(q.Data.B) > 0 {
		d = storing
	}
	code, ask := c.primary.checkSpace(q, d)
	if ask {
		c.askForSpace(q)
		return
	}
	if code == wire.OK {
		code = c.primary.orderEach(c.local.fillOps(q))
	}
	if code != wire.OK {
		c.answer(q, code)
	}
	c.awaitCommit(q)
}

// fillOps passes over lost chunks, since those may have been written.
func (l *local) fillOps(q *Request) (ops []store.Op) {
	for from, to := q.Range(); from < to; {
		start := from - from%cluster.ChunkSize
		blocks := l.inherited(cluster.Bottom, from, min(to, start+cluster.ChunkSize))
		from = start + cluster.ChunkSize
		if l.lost(start) {
			continue
		}
		for first, n := range blocks.Runs() {
			offset, length := start+int64(first)*cluster.BlockSize, int64(n)*cluster.BlockSize
			if len(q.Data.B) == 0 {
				ops = appendZeroing(ops, offset, length)
				continue
			}
			at := int(offset - q.IO.Offset)
			ops = append(ops, store.Op{Kind: store.Write, Offset: offset, Data: q.Data.Slice(at, at+int(length))})
		}
	}
	return ops
}

// appendZeroing joins adjacent whole chunks.
func appendZeroing(ops []store.Op, offset, length int64) []store.Op {
	if last := len(ops) - 1; last >= 0 && length == cluster.ChunkSize {
		if op := &ops[last]; op.Length >= cluster.ChunkSize && op.Offset+op.Length == offset {
			op.Length += length
			return ops
		}
	}
	return append(ops, store.Op{Kind: store.Zero, Offset: offset, Length: length, Leaves: store.Zeroed})
}
