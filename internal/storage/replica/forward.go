package replica

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/storage/store"
)

// Which of the ops that a primary orders go on to a learner before its catch-up point. None may break the order of columns.go.

// forwards reports whether an op should go to the learner. If not, its chunks will be copied instead.
func (l *Learner) forwards(op *store.Op) bool {
	switch {
	case l.replays:
		return l.forwardsAfterReplay(len(op.Data.B))
	case op.Layers != nil:
		return l.forwardsTable(op.Layers)
	case l.Realigning(): // the next comparison finds it
		return false
	case op.Kind == store.Relink:
		chunk := uint32(op.Offset / cluster.ChunkSize)
		l.miss(chunk) // the learner may lack the one that moves
		l.miss(store.InLayer(op.To, chunk))
		return false
	case op.Length >= cluster.ChunkSize && op.Leaves == store.Zeroed:
		return l.forwardsZeroing(op)
	case op.Length >= cluster.ChunkSize && op.Leaves == store.Holes:
		return l.forwardsRemoval(op)
	case op.Length == 0 && len(op.Data.B) == 0: // the catch-up point will carry the head and the writers
		return false
	}
	return l.forwardsBlocks(op)
}

// changeFor returns an op's change as the learner gets it. An unfinished copy has no head. A chunk that only reads alike must not
// take the primary's version: if the session ended before it was copied, the next comparison would call it equal.
func (l *Learner) changeFor(op *store.Op, msg wire.Apply) wire.Apply {
	if l.replays {
		return msg
	}
	msg.Head, msg.Writer = cluster.Head{}, writers.Stamp{}
	switch {
	case op.Layers != nil:
		describeLayers(&msg, &store.Op{Layers: l.claimable(*op.Layers)})
	case op.Length < cluster.ChunkSize && l.trimmed.Contains(uint32(op.Offset/cluster.ChunkSize)):
		msg.Version = uint64(l.p.Host.NewVersion())
	}
	return msg
}

// miss notes a change that the learner does not get.
func (l *Learner) miss(chunk uint32) {
	l.need.Add(chunk)
	l.trimmed.Remove(chunk)
}

// forwardsTable ends the session if the learner is not ready for a table. The next one realigns it.
func (l *Learner) forwardsTable(table *cluster.LayerTable) bool {
	was := l.lastTable
	l.lastTable = *table
	dropped := slices.DeleteFunc(slices.Clone(was.Layers), func(layer cluster.Layer) bool { return table.Layers.Index(layer.Snapshot) >= 0 })
	unready := l.needsAny(dropped, 0, cluster.MaxUnitSize)
	if l.Realigning() {
		unready = table.RolledBack != was.RolledBack
	}
	if unready {
		l.f.close()
		l.p.wantTick()
	}
	return !unready && !l.Realigning()
}

// forwardsBlocks takes an op within one chunk.
func (l *Learner) forwardsBlocks(op *store.Op) bool {
	chunk := uint32(op.Offset / cluster.ChunkSize)
	readsAlike := l.compared && !l.need.Contains(chunk) || l.trimmed.Contains(chunk)
	switch {
	case !readsAlike || l.needsAbove(int64(chunk)*cluster.ChunkSize, cluster.ChunkSize):
	case l.f.backlog < maxBacklog:
		l.spend(len(op.Data.B))
		return true
	default:
		l.noteOverflow()
	}
	l.miss(chunk)
	return false
}

// forwardsRemoval takes an op that deletes whole chunks. That is right whatever they held, unless a merge has moved their blocks.
func (l *Learner) forwardsRemoval(op *store.Op) bool {
	chunk := uint32(op.Offset / cluster.ChunkSize)
	below, _ := l.p.local.layers.Layers.Around(store.LayerOf(chunk))
	mayEndMerge := op.Length == cluster.ChunkSize && len(below) > 0
	if mayEndMerge && !l.p.local.owesRollback() && (!l.compared || len(l.neededIn(below, chunk)) > 0) {
		l.miss(chunk)
		return false
	}
	return true
}

// forwardsZeroing takes an op that has whole chunks read as zeros. What that leaves of a chunk depends on
// the layers below. So the chunk is also copied if the learner may differ in any of them.
func (l *Learner) forwardsZeroing(op *store.Op) bool {
	_, inUnit := cluster.SplitOffset(op.Offset)
	first, n := uint64(op.Offset/cluster.ChunkSize), uint64(op.Length/cluster.ChunkSize)
	if !l.compared || l.needsAbove(op.Offset, op.Length) {
		l.need.AddRange(first, first+n)
		l.trimmed.RemoveRange(first, first+n)
		return false
	}
	for _, layer := range l.p.local.layers.Layers.WithBottom() {
		from, differing := uint64(layer.Number.At(inUnit)/cluster.ChunkSize), roaring.New()
		differing.AddRange(from, from+n)
		differing.And(l.need)
		differing = roaring.AddOffset64(differing, int64(first)-int64(from))
		l.need.Or(differing)
		l.trimmed.Or(differing)
	}
	return true
}

// needsAbove reports whether the learner may lack what hides some whole chunks. Only merges and fills change any that are hidden.
func (l *Learner) needsAbove(offset, length int64) bool {
	layer, inUnit := cluster.SplitOffset(offset)
	layers := l.p.local.layers.Layers
	if layer == layers.Top() {
		return false
	}
	_, above := layers.Around(layer)
	return l.needsAny(above, inUnit, length)
}

// needsAny reports whether some layer has a needed chunk in a range of the unit.
func (l *Learner) needsAny(layers cluster.Layers, offset, length int64) bool {
	return slices.ContainsFunc(layers, func(layer cluster.Layer) bool {
		first := uint64(layer.Number.At(offset) / cluster.ChunkSize)
		return l.need.IntersectsWithInterval(first, first+uint64(length/cluster.ChunkSize))
	})
}
