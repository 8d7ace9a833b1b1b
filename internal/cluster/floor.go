package cluster

// MaxHead returns the higher of two heads.
func MaxHead(a, b Head) Head {
	if a.Compare(b) < 0 {
		return b
	}
	return a
}

// Raises reports whether word that the unit's copies once reached a head says more
// than its Floor does. A head from before an accepted loss no longer counts, and
// one from a later epoch than the record cannot be judged by it.
func (u *Unit) Raises(h Head) bool {
	return h.Compare(u.Floor) > 0 && h.Epoch >= u.Accepted && h.Epoch <= u.Epoch
}
