package replica

import (
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// A volume may end inside a block, which no client can then cover. So that it can be written again once it is lost,
// a write of all its bytes within the volume does without its old content.
//
// This server may have yet to hear that the volume has grown. So content that can be read is still kept, and
// the server replaces any other only on the leader's word (server/ends.go). A parent has nothing beyond any end that its clone has had.

// CoversLastBlock reports whether a write does that. end is where the volume ends in its unit.
func CoversLastBlock(write *wire.IO, end int64) bool {
	inVolume := end % cluster.BlockSize
	return inVolume > 0 && write.Offset+write.Length == end && write.Length >= inVolume
}

// neededEdges returns the blocks without whose old content a write cannot be made.
func (c *clients) neededEdges(q *Request) store.Mask {
	edges := q.edges()
	if edges.Empty() {
		return edges
	}
	if end := c.Host.End(c.rec.ID); CoversLastBlock(&q.IO, end) {
		return edges.Without(store.Span(store.BlockIn(end-1), 1))
	}
	return edges
}
