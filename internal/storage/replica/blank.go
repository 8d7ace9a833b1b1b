package replica

import (
	"causeway/internal/cluster"
	"causeway/internal/storage/store"
)

// asTrim returns the op by which a learner stores a SetChunk. Before level 7 each takes a slot and its checksums, even if it only
// zeroes. Over a parent, a trim leaves the same chunk at the same version, and takes none.
func (l *local) asTrim(op store.Op) store.Op {
	blankOverParent := op.Version != 0 && op.Zeroed.Count() == store.ChunkBlocks && op.Offset%cluster.MaxUnitSize < l.layers.Inherited
	if !blankOverParent || l.Host.Level() >= 7 {
		return op
	}
	return store.Op{Kind: store.Zero, Offset: op.Offset, Length: cluster.ChunkSize, Leaves: store.Zeroed, Version: op.Version, Head: l.head, Copied: true}
}
