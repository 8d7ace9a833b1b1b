package replica

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// A merge cannot end while a kept snapshot shows bad blocks of one chunk in both its layers: either way would free a slot
// that a disk may yet read. That layer then stays, and newer deletions pass it.
//
// The highest merging layer always goes first, as in an accepted copy. So a layer is removed only once none above it is
// merging, and it can gain no more chunks. An older deletion cannot pass, since that would break this order.

const passOverLevel cluster.Level = 9

// PrunePastStuck is Prune for a unit whose last merge has met bad blocks. It begins the next newer deletion, if there is one.
func (r *Replica) PrunePastStuck(ids []cluster.SnapshotID, waiter any) wire.Code {
	c, table := &r.clients, r.local.layers
	stuck := table.Layers.Merging()
	next := slices.IndexFunc(ids, func(id cluster.SnapshotID) bool { return id > stuck && !table.Deleted(id) })
	if stuck == 0 || next < 0 || !c.mayChangeLayers() || r.env.Host.Level() < passOverLevel {
		return r.Prune(ids, waiter)
	}
	code := r.orderUpkeep(waiter, store.Op{Kind: store.Write, Layers: new(table.Deleting(ids[next]))})
	c.settledAt = c.local.submitted
	return code
}
