package placement

import (
	"slices"

	"causeway/internal/cluster"
)

// An operator's word that a disk is lost holds only until that disk turns up. The node's record has it.
//
// A unit with a deputy repeats it for its primary and its deputy, for two reasons. A relief must be a compare-and-swap on what
// the copy relied on. And a server that is back on a new disk is no longer given up, while the disk that had the unit still is.

// giveUpDisk puts the word in those units' records.
func (t *txn) giveUpDisk(n *Node) {
	for _, u := range slices.Concat(t.UnitsWith(n.ID, DeputyLog), t.UnitsWith(n.ID, Holding)) {
		t.editDeputy(u, func(d *cluster.Deputy) {
			d.GivenUp, d.PrimaryGivenUp = d.GivenUp || d.Server == n.ID, d.PrimaryGivenUp || u.Primary == n.ID
		})
	}
}

// takeBackGivenUp runs after a server's Join has been applied to its copies. sameDisk says that its disk knows of its last start.
func (t *txn) takeBackGivenUp(n *Node, sameDisk bool) {
	if t.before(9) {
		return
	}
	for _, u := range t.UnitsWith(n.ID, DeputyLog|CurrentCopy) {
		t.editDeputy(u, func(d *cluster.Deputy) {
			d.GivenUp = d.GivenUp && (d.Server != n.ID || !sameDisk)
			d.PrimaryGivenUp = d.PrimaryGivenUp && u.Lost
		})
	}
}

// migrateGivenUp runs at level 9. Earlier entries told no server of a declaration, and took none back.
func (t *txn) migrateGivenUp() {
	for _, n := range t.servers() {
		if n.DeclaredLost() {
			t.touchNode(n)
		}
	}
	for _, u := range t.Degraded() {
		t.editDeputy(u, func(d *cluster.Deputy) { d.PrimaryGivenUp = d.PrimaryGivenUp && u.Lost })
	}
}

// editDeputy takes an epoch only if the unit has a deputy, and the change makes a difference.
func (t *txn) editDeputy(u *Unit, change func(*cluster.Deputy)) {
	if !u.HasDeputy() {
		return
	}
	d := *u.Deputy
	if change(&d); d != *u.Deputy {
		t.edit(u, func() { u.Deputy = &d })
	}
}

// MayOnlyBeCutOff reports whether the cluster went on without a server that has not started since, and nobody has said that its disk is bad.
// That is after `recover`, or a declaration that left some of its copies current (leavesUnit).
func (s *State) MayOnlyBeCutOff(n *Node) bool {
	byRecover := n.DiskLost && n.OnlyAbsent && n.Declared > s.p.Restored
	return !n.Removed && n.Declared > n.Joined && (n.Failed || byRecover)
}

// findDisk ends that for a server which was only cut off, as its restart would. Its process has reported a working disk since.
func (t *txn) findDisk(n *Node) {
	t.touchNode(n)
	n.DiskLost, n.Failed = false, false
	for _, u := range t.UnitsWith(n.ID, StaleCopy) {
		if u.Lost && u.Primary == n.ID && u.LostBoot == n.Boot {
			t.edit(u, func() { u.Lost, u.Lacking = false, true }) // it must reach the floor first, as after a Join
		}
	}
	t.takeBackGivenUp(n, true)
}

// MayHaveForked returns a server that may be why a unit has a Forked floor with no disk reverted, or zero. It is the last to have
// been given up and to have returned. If it was the unit's deputy, its log may end in writes that were never acknowledged.
// No record names a former deputy, so only advice rests on this.
func (s *State) MayHaveForked(u *Unit) (server cluster.NodeID) {
	if !u.Forked() {
		return 0
	}
	latest := max(u.Born, u.Accepted)
	for _, n := range s.p.Nodes {
		if n.Declared > latest && n.ID != u.Primary && !n.Removed && !n.Down {
			server, latest = n.ID, n.Declared
		}
	}
	return server
}
