package placement

import "causeway/internal/cluster"

// A closed log has acknowledged writes that the stale copy lacks, and accepting that copy would give them up. So while the only current
// copy is gone, the record names the log again. That approves nothing: the log gives no relief, and a primary that returns dismisses it.

// MayOfferLog reports whether a unit's stale copy should be given the closed log that a server has kept since some epoch.
func (s *State) MayOfferLog(u *Unit, keeper cluster.NodeID, named cluster.Epoch) bool {
	isNewest := !u.HasDeputy() || u.Deputy.MayBeShort && u.Deputy.Named < named
	if !u.Degraded || !isNewest || named <= max(u.Born, u.Accepted) || named >= u.Epoch || s.Level() < cluster.ClosedLogsLevel {
		return false
	}
	primaryIsGone := u.Lost || s.Node(u.Primary).Down
	copyIsThere := !s.NotWorking()(u.Secondary) && u.QuarantinedOn(u.Secondary) == nil
	return primaryIsGone && copyIsThere && keeper != u.Primary && keeper != u.Secondary && !s.NotWorking()(keeper)
}

func (t *txn) offerLog(u *Unit, keeper cluster.NodeID, named cluster.Epoch) {
	if !t.before(9) && t.MayOfferLog(u, keeper, named) {
		t.edit(u, func() { u.Deputy = &cluster.Deputy{Server: keeper, Named: named, MayBeShort: true} })
	}
}
