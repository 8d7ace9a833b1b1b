package policy

import (
	"slices"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
)

// noteReplacedCopies names the servers that still have a replaced copy of a unit which has no working one.
// The log is not told when such a copy is deleted, so the servers are asked.
func (b *Planner) noteReplacedCopies() {
	suspected := b.state.MayBeLast()
	for _, n := range b.nodes(cluster.Server) {
		kept := slices.DeleteFunc(suspected[n.ID], func(id cluster.UnitID) bool { return b.measurement(n.ID).bytes[id] == 0 })
		if len(kept) > 0 {
			b.note("%s still has an older, replaced copy of %s with no current copy in reach: keep its disk. If the current ones are gone for good, `causeway node disk-lost` on their servers quarantines it, and it can then be accepted.",
				n.Name, words.Count(len(kept), "unit"))
		}
	}
}
