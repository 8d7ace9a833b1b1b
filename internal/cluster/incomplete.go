package cluster

import "cmp"

// LostEnd returns the offset up to which an absent chunk of the unit is an error. It is zero unless the unit is Incomplete.
func (u *Unit) LostEnd() int64 {
	if !u.Incomplete {
		return 0
	}
	return cmp.Or(u.InUse, u.Size)
}
