package cluster

// MaxAncestors bounds the volumes that one read of a clone may have to ask besides.
const MaxAncestors = 4

// Parent is the snapshot that has whatever a clone has not written. The two have one layout.
type Parent struct {
	Volume   VolumeID
	Snapshot SnapshotID
}

// Flattening is the epoch in which a clone was freed from its parent. A copy from before that still needs it.
type Flattening struct {
	Epoch Epoch
	From  Parent
}

// InheritedBy returns a unit's Inherited.
func (v *Volume) InheritedBy(unit int) int64 {
	return (v.Layout().Below(unit, v.Inherited) + BlockSize - 1) / BlockSize * BlockSize
}
