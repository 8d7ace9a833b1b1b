package store

import (
	"slices"

	"causeway/internal/cluster"
)

// SnapshotUsage is what a unit keeps for one snapshot, in bytes.
type SnapshotUsage struct {
	// Held is what the snapshot has, and its layer hides from all that came later. Own is the part that no earlier one has.
	Held, Own int64
}

// SnapshotSpace returns the space of each of a unit's snapshots. It locks the index for one region of one
// layer at a time, so that no write waits long. While the unit changes, its figures are therefore estimates.
func (s *Store) SnapshotSpace(id cluster.UnitID) map[cluster.SnapshotID]SnapshotUsage {
	var layers cluster.Layers
	overwritten := map[int64]bool{} // the first chunk of each such region, in layer 0
	s.index.inspect(id, func(u *unit) {
		layers = slices.Concat(cluster.Layers{{}}, u.layers())
		for n := range u.regions {
			if first := n * RegionChunks; LayerOf(first) != 0 {
				overwritten[InLayer(0, first)] = true
			}
		}
	})
	usages := map[cluster.SnapshotID]SnapshotUsage{}
	for first := range overwritten {
		var showing, below [RegionChunks]Mask // the stored blocks of all the layers so far, and of the last
		for _, l := range layers {
			var stored [RegionChunks]Mask
			room := usages[l.Snapshot]
			s.eachInRegion(id, InLayer(l.Number, first), func(i uint16, c chunk) {
				room.Held += int64(showing[i].And(c.covered()).Count()) * blockSize
				room.Own += int64(below[i].And(c.covered()).Count()) * blockSize
				showing[i], stored[i] = showing[i].Without(c.covered()).Or(c.blocks), c.blocks
			})
			usages[l.Snapshot], below = room, stored
		}
	}
	delete(usages, 0)
	return usages
}

func (s *Store) eachInRegion(id cluster.UnitID, first int64, visit func(index uint16, c chunk)) {
	s.index.inspect(id, func(u *unit) {
		if r := u.regions[first/RegionChunks]; r != nil {
			for e := range r.each(0, RegionChunks) {
				visit(e.index, r.expand(e))
			}
		}
	})
}
