package placement

import (
	"slices"

	"causeway/internal/cluster"
)

// Why declaring a silent server's disk lost destroys nothing.
//
// After a power cut, the partners of a server that stays away cannot show that
// their own disks are whole, so they wait. The declaration ends that wait, but not
// the other checks: each partner must still reach the unit's Floor and every
// gateway's receipt before it serves. What those can miss is on the silent
// server's disk, if anywhere. So its current copies are set aside, where no
// resync overwrites them and no move deletes them.

// setAsideDeclared leaves a pair to its other copy.
func (t *txn) setAsideDeclared(u *Unit, id cluster.NodeID) {
	t.edit(u, func() {
		u.Aside = append(slices.Clone(u.Aside), cluster.Aside{Server: id, Incomplete: u.Incomplete, Declared: true})
		u.degradeOnto(u.Other(id))
	})
}

// forgettable reports whether a server's copy is set aside only in case its disk turns up, and the unit
// has done without it: the others have passed every check, and no loss has been accepted since.
func (t *txn) forgettable(u *Unit, id cluster.NodeID) bool {
	return u.AsideOn(id).Declared && (t.before(5) || !u.inDoubt() && u.Accepted <= t.Node(id).Declared)
}

// forgetDeclared takes such copies out of the records once the declaration seems true: the server is removed, or is back
// on an empty disk. That lets nobody delete them. If the disk turns up after all, they are strays, and are set aside again.
func (t *txn) forgetDeclared(n *Node) {
	for _, u := range t.SetAside(n.ID) {
		if t.forgettable(u, n.ID) {
			t.edit(u, func() { u.Aside = withoutServer(u.Aside, n.ID) })
		}
	}
}

// keepDeclared leaves them to an operator, since the server is back on a disk that has been in use.
func (t *txn) keepDeclared(n *Node) {
	for _, u := range t.SetAside(n.ID) {
		if u.AsideOn(n.ID).Declared {
			t.edit(u, func() {
				u.Aside = slices.Clone(u.Aside)
				u.AsideOn(n.ID).Declared = false
			})
		}
	}
}
