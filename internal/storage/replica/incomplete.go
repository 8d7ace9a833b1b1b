package replica

import (
	"maps"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/storage/store"
)

// Once an operator has accepted a copy that was empty or partly filled, nobody
// knows what its absent chunks held. So in an Incomplete unit an absent chunk
// reads as an error, not as zeros. That takes no space however large the unit is,
// and a resync or a move carries it over by sending nothing. Two rules keep it so:
//
//   - Before its first write, a chunk is made present with every lost block bad. Each
//     copy does that for itself. It changes nothing that a client can see, so
//     copies with equal heads are still equal if only one of them has done it.
//   - Zeroing leaves a chunk present, and all holes.
//
// All this is about layer 0. A block that a higher layer has is not lost: a copy is filled from the top layer down.

// allBadVersion is the version of every chunk that has only just been made present.
const allBadVersion = 1

type setChunk struct {
	op      opNumber
	present bool
}

// Incomplete reports whether the unit's absent chunks were lost.
func (r *Replica) Incomplete() bool { return r.local.rec.Incomplete }

// Lost reports whether the chunk at offset is one that an Incomplete unit has lost.
func (r *Replica) Lost(offset int64) bool { return r.local.lost(offset) }

func (l *local) lost(offset int64) bool { return offset < l.rec.LostEnd() && l.absent(offset) }

func (l *local) absent(offset int64) bool {
	version, _, err := l.Store.Chunk(l.rec.ID, offset/cluster.ChunkSize)
	return version == 0 && err == nil
}

// answerLost answers a request that needs what was lost, and reports whether it did.
// No write to an absent chunk can have been acknowledged, so it waits for none.
func (c *clients) answerLost(q *Request) bool {
	switch {
	case !c.rec.Incomplete, q.IO.Op == wire.Map && q.IO.Snapshot == cluster.Bottom: // that one only says where to Fill
		return false
	case q.IO.Op == wire.Map && c.comparesAfterLoss(q): // the layers since the loss have every change
		return false
	case q.IO.Op == wire.Map: // a hole would promise zeros
		q.Extents = []wire.Extent{{Length: q.IO.Length, Dirty: true}}
		c.answer(q, wire.OK)
	case (!q.IO.Op.Writes() || q.partial()) && c.local.lost(q.IO.Offset) && !c.inHigherLayers(q):
		c.answer(q, wire.Corrupt)
	default:
		return false
	}
	return true
}

// comparesAfterLoss reports whether a Map asks what has changed since a snapshot that was not lost.
func (c *clients) comparesAfterLoss(q *Request) bool {
	since, _ := wire.ParseSince(q.Data.B)
	return since != 0 && !c.rec.LostSnapshot(since)
}

// inHigherLayers reports whether those have every block that a request reads. Layer 0 lacks its chunk.
func (c *clients) inHigherLayers(q *Request) bool {
	from, to := q.Range()
	needed := blocksOf(from, to)
	if q.IO.Op.Writes() {
		needed = c.neededEdges(q)
	}
	covered, _, err := c.Store.Written(c.rec.ID, 0, q.IO.Snapshot, from/cluster.ChunkSize)
	return err == nil && needed.Without(covered).Empty()
}

// makePresent runs before each op of an Incomplete unit is submitted.
func (l *local) makePresent(op *store.Op) wire.Code {
	changes := op.Kind == store.Zero || op.Kind == store.Write && len(op.Data.B) > 0
	if !changes || op.Offset >= cluster.MaxUnitSize {
		return wire.OK
	}
	chunk := op.Offset / cluster.ChunkSize
	last := l.setChunks[chunk]
	if last.op > l.durable && last.present || last.op <= l.durable && !l.absent(op.Offset) {
		return wire.OK
	}
	start := chunk * cluster.ChunkSize
	bad := blocksOf(start, min(max(l.rec.LostEnd(), start), start+cluster.ChunkSize))
	return l.submit(&store.Op{Kind: store.SetChunk, Offset: start, Version: allBadVersion, Bad: bad}, then{})
}

// noteSetChunk runs after each op has been submitted.
func (l *local) noteSetChunk(op *store.Op) {
	const sweepEvery = 1024
	if op.Kind != store.SetChunk || !l.rec.Incomplete {
		return
	}
	if l.setChunks == nil {
		l.setChunks = map[int64]setChunk{}
	}
	l.setChunks[op.Offset/cluster.ChunkSize] = setChunk{l.submitted, op.Version != 0}
	if len(l.setChunks)%sweepEvery == 0 {
		maps.DeleteFunc(l.setChunks, func(_ int64, s setChunk) bool { return s.op <= l.durable })
	}
}

// zeroByHalves orders the zeroing of whole chunks so that they stay present. Each half has a number of
// its own, so a repeat after a failover passes over those that landed, and finishes the job.
func (p *primary) zeroByHalves(whole *store.Op) wire.Code {
	stamp, halves := whole.Writer, uint64(whole.Length/wire.HalfChunk)
	if stamp.Seq-stamp.LowWater < halves-1 {
		return wire.Invalid
	}
	for half := stamp; half.Seq+halves > stamp.Seq+1; { // only a half that has this write's mark may be passed over
		if half.Seq--; p.local.writers.Rule(half) == writers.Superseded {
			return wire.Superseded
		}
	}
	stamp.Seq -= halves
	for at := whole.Offset; at < whole.Offset+whole.Length; at += wire.HalfChunk {
		stamp.Seq++
		if p.local.writers.Rule(stamp) != writers.Fresh {
			continue
		}
		if code := p.order(&store.Op{Kind: store.Zero, Offset: at, Length: wire.HalfChunk, Leaves: whole.Leaves, Writer: stamp}); code != wire.OK {
			return code
		}
	}
	return wire.OK
}
