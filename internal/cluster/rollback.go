package cluster

// Rollback is the log's decision, in an epoch, to discard all that came after a snapshot.
// In a unit's record, no Snapshot means that the unit came after it.
type Rollback struct {
	Epoch    Epoch
	Snapshot SnapshotID
	// Units, in a volume's record, is how many the snapshot has.
	Units int `cbor:",omitempty"`
}

// Of returns a unit's part in its volume's rollback.
func (r Rollback) Of(unit int) Rollback {
	if unit >= r.Units {
		return Rollback{Epoch: r.Epoch}
	}
	return Rollback{Epoch: r.Epoch, Snapshot: r.Snapshot}
}

// After returns the table that a unit's rollback leaves, and the layers that must first be emptied.
// No snapshot from before the rollback can begin in it.
func (t LayerTable) After(r Rollback) (_ LayerTable, emptied []LayerNumber) {
	if r.Snapshot == 0 {
		emptied = append(emptied, 0)
	}
	var kept Layers
	for _, l := range t.Layers {
		if l.Snapshot <= r.Snapshot {
			kept = append(kept, l)
		}
		if l.Snapshot >= r.Snapshot {
			emptied = append(emptied, l.Number)
		}
	}
	t.Layers, t.Newest, t.RolledBack = kept, max(t.Newest, SnapshotID(r.Epoch)), r.Epoch
	return t, emptied
}
