package cluster

import "math"

// MaxHead returns the higher of two heads.
func MaxHead(a, b Head) Head {
	if a.Compare(b) < 0 {
		return b
	}
	return a
}

// Counts reports whether word that the unit's copies once reached a head can be held
// against them. A head from before an accepted loss cannot, nor one from a later epoch than the record.
func (u *Unit) Counts(h Head) bool { return h.Epoch >= u.Accepted && h.Epoch <= u.Epoch }

// Raises reports whether such a head counts, and is above Floor.
func (u *Unit) Raises(h Head) bool { return u.Counts(h) && h.Compare(u.Floor) > 0 }

// ForkedFloor returns a Floor that no disk reaches. It is for copies that were put back and
// took writes before they were found out, so that only an operator can choose what to lose.
func (u *Unit) ForkedFloor() Head { return Head{Epoch: u.Epoch, Seq: math.MaxUint64} }

// Forked reports whether the unit has such a Floor.
func (u *Unit) Forked() bool { return u.Floor.Seq == math.MaxUint64 }
