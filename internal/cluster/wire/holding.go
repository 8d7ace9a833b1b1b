package wire

import (
	"slices"

	"causeway/internal/cluster"
)

// List has a Holding name the snapshots of its copy's layers.
func (h *Holding) List(layers cluster.Layers) {
	h.Listed = true
	for _, l := range layers {
		if !l.Merging {
			h.Snapshots = append(h.Snapshots, l.Snapshot)
		}
	}
}

// MayHave is false only if the copy is known to lack a snapshot.
func (h *Holding) MayHave(id cluster.SnapshotID) bool {
	if h.Listed {
		return slices.Contains(h.Snapshots, id)
	}
	return id <= h.Snapshot
}
