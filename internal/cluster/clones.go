package cluster

// MaxAncestors bounds the volumes that one read of a clone may have to ask besides.
const MaxAncestors = 4

// Parent is the snapshot that has whatever a clone has not written. The two have one layout.
type Parent struct {
	Volume   VolumeID
	Snapshot SnapshotID
}

// InheritedBy returns a unit's Inherited.
func (v *Volume) InheritedBy(unit int) int64 {
	return (v.Layout().Below(unit, v.Inherited) + BlockSize - 1) / BlockSize * BlockSize
}
