package cluster

import "math"

// MaxHead returns the higher of two heads.
func MaxHead(a, b Head) Head {
	if a.Compare(b) < 0 {
		return b
	}
	return a
}

// Counts reports whether a copy that is below this head must be on an old disk, given that the unit once reached
// it. That does not follow for a head from before an accepted loss, nor from a later epoch than the record's.
func (u *Unit) Counts(h Head) bool { return h.Epoch >= u.Accepted && h.Epoch <= u.Epoch }

// Raises reports whether such a head counts, and is above Floor.
func (u *Unit) Raises(h Head) bool { return u.Counts(h) && h.Compare(u.Floor) > 0 }

// ForkedFloor returns a Floor that no disk reaches, so that the unit waits for an operator. It
// is for copies that were reverted to an old state and then took new writes. Either history
// lacks some writes, so only a person can choose which to lose.
func (u *Unit) ForkedFloor() Head { return Head{Epoch: u.Epoch, Seq: math.MaxUint64} }

// Forked reports whether the unit has such a Floor.
func (u *Unit) Forked() bool { return u.Floor.Seq == math.MaxUint64 }

// Outrun returns a server whose disk has turned up with writes that keep the unit from being served, or zero.
func (u *Unit) Outrun() NodeID {
	for _, a := range u.Quarantined {
		if a.Head != (Head{}) && u.Counts(a.Head) && (u.Floor == a.Head || u.Forked()) {
			return a.Server
		}
	}
	return 0
}
