package replica

import (
	"causeway/internal/cluster"
	"causeway/internal/storage/store"
)

// The log makes a clone, or rolls a volume back, with one entry that changes each unit's record. A primary whose layer table
// lags that record serves nothing until it has caught up, with ordinary ops. The last of them replaces the table, and the
// others may be repeated, so a successor just begins again. A request names the last rollback that its gateway knows
// (wire.IO.Swapped), and a copy with an older record refuses it. So to every client the rollback happens with that entry.

// conforming is what clients keeps for that.
type conforming struct {
	// whole is a hold on all of the unit, or nil. Once it has been granted, it lasts until wholeUntil is committed.
	whole      *Hold
	wholeUntil opNumber
	// rolledBack is the head after that op if it ends a rollback, and otherwise zero.
	rolledBack cluster.Head
}

// conforms reports whether the layer table has all that the record asks for.
func (l *local) conforms() bool { return l.layers.Inherited >= l.rec.Inherited && !l.owesRollback() }

func (l *local) owesRollback() bool { return cluster.Epoch(l.layers.Newest) < l.rec.Rollback.Epoch }

func (c *clients) conformed() bool { return c.whole == nil && c.local.conforms() }

// mayChangeLayers reports whether a snapshot may be cut or deleted.
func (c *clients) mayChangeLayers() bool { return c.primary.serving() && c.conformed() }

func (c *clients) beginConforming() {
	if c.whole == nil && !c.local.conforms() && c.primary.serving() {
		c.whole = &Hold{to: cluster.MaxUnitSize, kind: merging}
		c.ranges.acquire(c.whole)
	}
}

// conform runs once the hold is granted. If an op is refused, it all begins again at the next tick.
func (c *clients) conform() {
	c.wantTick()
	if !c.primary.serving() {
		c.endConforming()
		return
	}
	rollsBack := c.local.owesRollback()
	_ = c.primary.orderEach(c.local.conformingOps())
	c.wholeUntil, c.rolledBack = c.primary.lastOrdered, cluster.Head{}
	if rollsBack {
		c.rolledBack = c.local.head
	}
}

func (l *local) conformingOps() (ops []store.Op) {
	table := l.layers
	table.Inherited = max(table.Inherited, l.rec.Inherited)
	if l.owesRollback() {
		table, ops = l.rolledBack(table)
	}
	return append(ops, store.Op{Kind: store.Write, Layers: &table})
}

// rolledBack returns a copy's table after the record's rollback, and the ops that must come before it.
func (l *local) rolledBack(table cluster.LayerTable) (_ cluster.LayerTable, emptying []store.Op) {
	table, emptied := table.After(l.rec.Rollback)
	length := (l.rec.Size + cluster.ChunkSize - 1) / cluster.ChunkSize * cluster.ChunkSize
	for _, layer := range emptied {
		emptying = append(emptying, store.Op{Kind: store.Zero, Offset: layer.At(0), Length: length})
	}
	return table, emptying
}

// settleConforming runs as more ops are committed.
func (c *clients) settleConforming(committed opNumber) {
	if c.whole != nil && c.whole.state == granted && c.wholeUntil <= committed {
		c.primary.acknowledge(c.rolledBack)
		c.endConforming()
	}
}

func (c *clients) endConforming() {
	if c.whole != nil {
		c.ranges.release(c.whole)
		c.whole = nil
	}
}
