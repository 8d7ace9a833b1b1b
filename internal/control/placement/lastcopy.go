package placement

import (
	"slices"

	"causeway/internal/cluster"
)

// Why a move never deletes the last good copy.
//
// FinishMove can commit long after it was asked for, and the target may have lost
// its disk meanwhile. That does no harm if another current copy stays. So when a unit
// is on one copy, the target takes a stale copy's place, and the primary leaves in a later move.
//
// A target in the primary's own rack cannot be its partner. It becomes the only
// current copy, and the primary's is set aside as a spare until two are current again.

// replaceLeaving gives a move's target its place. It runs inside edit.
func (t *txn) replaceLeaving(u *Unit, lacks bool) {
	if u.Degraded && u.Leaving == u.Primary && !t.before(4) {
		if t.Node(u.Target).Rack == t.Node(u.Primary).Rack {
			u.Quarantined = append(slices.Clone(u.Quarantined), cluster.QuarantinedCopy{Server: u.Primary, Incomplete: u.Incomplete, Spare: true,
				LostAt: t.presentLostAt(u, u.Primary)})
		} else {
			u.Leaving = u.Copies()[u.CopyCount()-1]
		}
	}
	u.noteLacks(lacks)
	t.keepSource(u, lacks)
	primaryLeaves := u.Leaving == u.Primary
	u.Replace(u.Leaving, u.Target)
	if !primaryLeaves {
		t.freeSpares(u, lacks)
	}
}

// freeSpares is called once a second copy is current, which makes the spares needless. But if it
// lacks blocks that the primary could not read, a spare may be the last to have them.
func (t *txn) freeSpares(u *Unit, lacks bool) {
	u.noteLacks(lacks)
	t.freeLogs(u, lacks)
	var rest []cluster.QuarantinedCopy
	for _, a := range u.Quarantined {
		if !a.Spare {
			rest = append(rest, a)
		} else if lacks && !t.before(5) {
			u.dropSource(a.Server)
			u.Sources = append(u.Sources, a.Server)
		}
	}
	u.Quarantined = rest
}

// keepSpares leaves the spares to an operator, who has accepted a copy that may lack what they have.
func (u *Unit) keepSpares() {
	u.Quarantined = slices.Clone(u.Quarantined)
	for i := range u.Quarantined {
		u.Quarantined[i].Spare = false
	}
}

// Spares returns the servers that keep a spare of the unit, the newest first.
func (u *Unit) Spares() (ids []cluster.NodeID) {
	for _, a := range slices.Backward(u.Quarantined) {
		if a.Spare {
			ids = append(ids, a.Server)
		}
	}
	return ids
}

// SpareHasLogged reports whether a server's copy, at some head, is a spare that has every write of a closed log.
// The move that made it a spare ended after that log's term, and raised the floor. A restore may have lowered the floor since.
func (s *State) SpareHasLogged(u *Unit, server cluster.NodeID, head cluster.Head, log *cluster.Deputy) bool {
	return slices.Contains(u.Spares(), server) && log.MayBeShort && log.Named > s.p.Restored && head.Compare(u.Floor) >= 0
}
