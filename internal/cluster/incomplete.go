package cluster

import "cmp"

// LostEnd returns the offset up to which an absent chunk of the unit is an error. It is zero unless the unit is Incomplete.
func (u *Unit) LostEnd() int64 {
	if !u.Incomplete {
		return 0
	}
	return cmp.Or(u.InUse, u.Size)
}

// LostSnapshot reports whether a snapshot is from before the unit last lost chunks.
// Nothing says which of its layers' chunks were lost, so none of it is served.
func (u *Unit) LostSnapshot(id SnapshotID) bool {
	return u.Incomplete && id != 0 && Epoch(id) <= cmp.Or(u.LostAt, u.Accepted)
}
