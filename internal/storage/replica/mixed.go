package replica

import (
	"slices"

	"causeway/internal/cluster"
)

// Why a resync that does not end costs a copy none of its snapshots.
//
// A copy that was whole when its filling began is mixed until its catch-up point. By the order of columns.go each of its blocks is
// its own or newer, and each snapshot that it had reads as ever. So it is as good as a stale copy at every moment, also
// if an operator accepted it just before. It only must not claim the other snapshots. Its table therefore has their
// layers as merging: those count for the volume, and no read of such a snapshot is served. The catch-up point brings the true table.
//
// A mixed copy has no head, like any that is being filled, and is told from those by keeping its terms.
// Once it has lost them, only a catch-up point gives it any.

// Pasts is the part of a store that remembers what its copies have been.
type Pasts interface {
	Terms(cluster.UnitID) cluster.Terms
	Reached(cluster.UnitID) cluster.Head
}

// Mixed reports whether a store's copy is mixed.
func Mixed(s Pasts, id cluster.UnitID, head cluster.Head) bool {
	return head == cluster.Head{} && s.Reached(id) != cluster.Head{} && len(s.Terms(id)) > 0
}

// WholeUpTo returns a copy's head, or for a mixed copy the one that it had before its refill or its salvage began.
func WholeUpTo(s Pasts, id cluster.UnitID, head cluster.Head) cluster.Head {
	if Mixed(s, id, head) {
		return s.Reached(id)
	}
	return head
}

func (l *local) wholeUpTo() cluster.Head { return WholeUpTo(l.Store, l.rec.ID, l.head) }

// claimable returns one of the primary's tables, or the learner's own, as the learner may have it before its catch-up point.
func (l *Learner) claimable(table cluster.LayerTable) *cluster.LayerTable {
	if !l.mixed {
		return &table
	}
	table.Layers = slices.Clone(table.Layers)
	for i, layer := range table.Layers {
		table.Layers[i].Merging = layer.Merging || !slices.Contains(l.wholeLayers, layer)
	}
	return &table
}
