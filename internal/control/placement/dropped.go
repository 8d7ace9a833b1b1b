package placement

import (
	"slices"

	"causeway/internal/cluster"
)

// Why a server never deletes a copy by mistake.
//
// A record that does not name a server shows only that the log does not count on its copy. The log
// may never have known of it: the disk may have been away during a restore, or replaced and
// then repaired. So a server deletes a copy only if its volume was destroyed, or the unit's
// record has it in Dropped. Any other copy is a stray, and is set aside (strays.go).
//
// Only editDropping adds to that list. An entry that is lost costs room, and never data.

// keptDropped bounds Unit.Dropped.
const keptDropped = 8

// editDropping is edit for a decision that makes copies needless: whoever it takes out of the record may delete.
// While the unit is in doubt only an operator can say that, since a move's target may have more than the primary.
func (t *txn) editDropping(u *Unit, change func()) *Touched {
	return t.edit(u, func() {
		before := append(holdersOf(&u.Unit), u.Retained()...)
		change()
		if t.before(5) || u.inDoubt() && t.cmd.Discard == nil && t.cmd.GiveUp == nil {
			return
		}
		dropped := slices.Concat(u.Dropped, slices.DeleteFunc(distinct(before), u.Holds))
		u.Dropped = dropped[max(0, len(dropped)-keptDropped):]
	})
}

// inDoubt reports whether the log knows that the unit's copies may lack acknowledged writes.
func (u *Unit) inDoubt() bool { return u.Lost || u.Lacking }

// noteLacks takes back every permission if a new copy lacks blocks that could not be read for it.
// A server that has yet to act on one may be the last to have them.
func (u *Unit) noteLacks(lacks bool) {
	if lacks {
		u.Dropped = nil
	}
}

// reviewDropped takes back the permissions that an edit has outdated. Each rested on the copies that
// were left. If those are now in doubt, or have been passed over, an old copy may be the best there is.
func (u *Unit) reviewDropped(before *Unit) {
	var rest []cluster.NodeID
	if u.Accepted == before.Accepted && (!u.inDoubt() || before.inDoubt()) {
		for _, id := range u.Dropped {
			if !u.Holds(id) {
				rest = append(rest, id)
			}
		}
	}
	u.Dropped = rest
}

// DroppedOn returns the units that a server may delete, in the order of their IDs. It may have done so already.
func (s *State) DroppedOn(id cluster.NodeID) []*Unit { return s.index.server(id).dropped.sorted() }

// mayBeLastOn returns the units that a server may delete, but that have no working copy now.
// It deletes only on a primary's word, and the log is not told when, so it may have the last copy of each.
func (s *State) mayBeLastOn(n *Node) []*Unit {
	if n.DiskLost && !n.Failed {
		return nil
	}
	return slices.DeleteFunc(s.DroppedOn(n.ID), func(u *Unit) bool { return s.worksWithout(u, n.ID) })
}

// MayBeLast is mayBeLastOn for every server, in no order. It takes no time while all the servers work.
func (s *State) MayBeLast() map[cluster.NodeID][]cluster.UnitID {
	units := map[cluster.NodeID][]cluster.UnitID{}
	gone := func(n *Node) bool { return n.Down || n.DiskLost }
	if !slices.ContainsFunc(s.p.Nodes, gone) {
		return units
	}
	for _, n := range s.p.Nodes {
		for _, u := range s.index.server(n.ID).dropped {
			if gone(s.Node(u.Primary)) && !s.worksWithout(u, n.ID) {
				units[n.ID] = append(units[n.ID], u.ID)
			}
		}
	}
	return units
}
