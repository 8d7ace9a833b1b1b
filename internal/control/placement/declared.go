package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Why declaring a silent server's disk lost destroys nothing.
//
// After a power cut, the partners of a server that stays away cannot show that
// their own disks are whole, so they wait. The declaration ends that wait, but not
// the other checks: each partner must still reach the unit's Floor and every
// gateway's receipt before it serves. What those can miss is on the silent
// server's disk, if anywhere. So its current copies are set aside, where no
// resync overwrites them and no move deletes them.

// quarantineDeclared leaves a unit to its other current copies.
func (t *txn) quarantineDeclared(u *Unit, id cluster.NodeID) {
	t.edit(u, func() {
		u.Quarantined = append(slices.Clone(u.Quarantined), cluster.QuarantinedCopy{Server: id, Incomplete: u.Incomplete, Declared: true,
			LostAt: t.presentLostAt(u, id)})
		u.Drop(id)
	})
}

// forgettable reports whether a server's copy is set aside only in case its disk turns up, and the unit
// has done without it: the others have passed every check, and no loss has been accepted since.
func (s *State) forgettable(u *Unit, id cluster.NodeID, format byte) bool {
	return u.QuarantinedOn(id).Declared && format < 5 || s.doneWithout(u, id) || format >= 7 && s.guardedOnLostDisk(u, id)
}

func (s *State) doneWithout(u *Unit, id cluster.NodeID) bool {
	return u.QuarantinedOn(id).Declared && !u.inDoubt() && u.Accepted <= s.Node(id).Declared
}

// Undecided counts the quarantined copies on a server, and that keep it from being removed until an operator has chosen.
func (s *State) Undecided(id cluster.NodeID) int {
	return len(slices.DeleteFunc(s.UnitsWith(id, QuarantinedCopy), func(u *Unit) bool { return s.doneWithout(u, id) }))
}

// forgetDeclared takes such copies out of the records once the declaration seems true: the server is removed, or is back
// on an empty disk. That lets nobody delete them. If the disk turns up after all, they are strays, and are set aside again.
func (t *txn) forgetDeclared(n *Node) {
	for _, u := range t.QuarantinedUnits(n.ID) {
		if t.forgettable(u, n.ID, t.cmd.format) {
			t.edit(u, func() {
				if !t.before(5) && !u.QuarantinedOn(n.ID).Stale {
					u.await(n.Name, n.Declared)
				}
				u.Quarantined = withoutServer(u.Quarantined, n.ID)
			})
		}
	}
}

// keepDeclared runs inside the edit that accepts a loss. The unit has not done without those copies, so no
// later declaration makes them forgettable. Their heads no longer count.
func (t *txn) keepDeclared(u *Unit) {
	if t.before(5) {
		return
	}
	u.Quarantined, u.Awaited = slices.Clone(u.Quarantined), nil
	for i := range u.Quarantined {
		u.Quarantined[i].Declared = false
	}
}

// await runs inside edit.
func (u *Unit) await(server string, declared cluster.Epoch) {
	others := slices.DeleteFunc(slices.Clone(u.Awaited), func(a cluster.Awaited) bool { return a.Server == server && a.Declared <= declared })
	u.Awaited = append(others, cluster.Awaited{Server: server, Declared: declared})
}

// awaits reports whether a stray may be a copy that the unit went on without, having never compared heads with it.
func (u *Unit) awaits(server string, written cluster.Epoch) bool {
	return written != 0 && slices.ContainsFunc(u.Awaited, func(a cluster.Awaited) bool { return a.Server == server && written < a.Declared })
}

// noteReturned runs inside edit, or a restore. The disk has turned up, so its copy is an operator's to
// give up, and the unit's primary learns how far it had come (replica/returned.go).
func (t *txn) noteReturned(u *Unit, id cluster.NodeID, claim wire.Claim) {
	u.Quarantined = slices.Clone(u.Quarantined)
	quarantined := u.QuarantinedOn(id)
	quarantined.Declared = false
	furthest := claim.Head.Compare(quarantined.Head) >= 0 // another disk of the server may have shown more
	if furthest && !quarantined.Stale && !t.Node(id).BackEarly {
		quarantined.Head, quarantined.Since, quarantined.Shown = claim.Head, claim.Since, t.p.Epoch
	}
}

// markBackEarly runs at the upgrade. An earlier release left Declared set when the disk turned up, showed the copy to the
// operator, and served on, perhaps for months. Such a copy stays set aside, but it is no news, and stops no unit.
func (t *txn) markBackEarly() {
	for _, n := range t.p.Nodes {
		n.BackEarly = !n.DiskLost && slices.ContainsFunc(t.QuarantinedUnits(n.ID), func(u *Unit) bool { return u.QuarantinedOn(n.ID).Declared })
	}
}
