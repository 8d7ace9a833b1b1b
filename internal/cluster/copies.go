package cluster

import "slices"

// A unit's copies are one list: Primary, Secondary, and then Further. The current ones come first, and among the stale
// ones the last to have been current comes first. The first two have fields of their own because every stored record has those.
// So for any number of copies, Degraded means that exactly one is current, and otherwise Secondary is current too.
//
// Rules read the list through the methods here, and change it only through them. Each change is the log's, and takes a new epoch.

// The number of copies that a unit may have.
const MinCopies, MaxCopies = 2, 3

// Copies lists the servers of the current and stale copies. It leaves out a move's target, and copies that are merely retained.
func (u *Unit) Copies() []NodeID { return slices.Concat([]NodeID{u.Primary, u.Secondary}, u.Further) }

// CopyCount is the length of Copies.
func (u *Unit) CopyCount() int { return MinCopies + len(u.Further) }

// HasCopy reports whether a server is among Copies.
func (u *Unit) HasCopy(id NodeID) bool {
	return id == u.Primary || id == u.Secondary || slices.Contains(u.Further, id)
}

// OtherCopies is Copies without one server's.
func (u *Unit) OtherCopies(id NodeID) []NodeID { return without(u.Copies(), id) }

// CurrentCount is the length of CurrentCopies.
func (u *Unit) CurrentCount() int {
	if u.Degraded {
		return 1
	}
	return MinCopies + u.FurtherCurrent
}

// CurrentCopies lists the copies that every write needs, the primary first. A Lost unit lists the one that it waits for.
func (u *Unit) CurrentCopies() []NodeID { return slices.Clip(u.Copies()[:u.CurrentCount()]) }

// StaleCopies lists those that must catch up.
func (u *Unit) StaleCopies() []NodeID { return u.Copies()[u.CurrentCount():] }

// AllCurrent reports whether no copy is stale.
func (u *Unit) AllCurrent() bool { return u.CurrentCount() == u.CopyCount() }

// CanSpareOne reports whether two copies would still be current if one were dropped.
func (u *Unit) CanSpareOne() bool { return u.CurrentCount() > MinCopies }

// SetCopies replaces the list. It needs a current copy, and MinCopies in all.
func (u *Unit) SetCopies(current, stale []NodeID) {
	all := slices.Concat(current, stale)
	u.Primary, u.Secondary, u.Further = all[0], all[1], nil
	if len(all) > MinCopies {
		u.Further = all[MinCopies:]
	}
	u.Degraded, u.FurtherCurrent = len(current) == 1, max(len(current)-MinCopies, 0)
}

// Promote makes a current copy the primary. The old primary comes next.
func (u *Unit) Promote(id NodeID) { u.SetCopies(first(id, u.CurrentCopies()), u.StaleCopies()) }

// Drop makes one of several current copies stale. If it was the primary, the next one leads.
// If that leaves one, the record is the approval to write alone.
func (u *Unit) Drop(id NodeID) {
	u.SetCopies(without(u.CurrentCopies(), id), first(id, u.StaleCopies()))
}

// Rejoin makes a stale copy current.
func (u *Unit) Rejoin(id NodeID) {
	u.SetCopies(append(u.CurrentCopies(), id), without(u.StaleCopies(), id))
}

// Replace puts a copy that has caught up in the place of another, current or stale. If that was the primary, it leads.
// With none leaving, the unit gains a copy.
func (u *Unit) Replace(leaving, target NodeID) {
	current := append(without(u.CurrentCopies(), leaving), target)
	if leaving == u.Primary {
		current = first(target, current)
	}
	u.SetCopies(current, without(u.StaleCopies(), leaving))
}

// RemoveCopy takes one of more than MinCopies off the list. It must be stale, or one that the unit can spare.
func (u *Unit) RemoveCopy(id NodeID) {
	u.SetCopies(without(u.CurrentCopies(), id), without(u.StaleCopies(), id))
}

// without and first take a list that is theirs to change.
func without(ids []NodeID, id NodeID) []NodeID {
	return slices.DeleteFunc(ids, func(other NodeID) bool { return other == id })
}

func first(id NodeID, ids []NodeID) []NodeID { return slices.Insert(without(ids, id), 0, id) }
