package placement

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
)

// A closed log has acknowledged writes that only one copy may have. So the unit's record lists it from the entry that ends its
// deputy's term until two current copies lack no block, and the table of duties has it even while its keeper is away.
//
// Accepting the stale copy, or the primary's on an old disk, would give those writes up. So while the only current copy is gone, the record names the keeper as
// the deputy again. That approves nothing: the log gives no relief, and a primary that returns dismisses it.
//
// Only the leader's guards and advice read the list. No entry's outcome depends on it, since a stored state may be from before it was kept.

// keptClosed bounds Unit.Closed. The oldest go first: each relief since has put their writes on another copy.
const keptClosed = 8

// KeptLog is a log whose deputy's term is over. Its keeper may never have begun it.
type KeptLog struct {
	Server cluster.NodeID
	// Named is the epoch at which the term began.
	Named cluster.Epoch
	// OnlyRepairs is set once no stale copy could gain from the log.
	OnlyRepairs bool `cbor:",omitempty" json:",omitempty"`
}

// UnitLog is one unit's KeptLog.
type UnitLog struct {
	Ref
	KeptLog
}

func (l KeptLog) duty() Duty {
	if l.OnlyRepairs {
		return RepairLog
	}
	return ClosedLog
}

// ListsLog reports whether the record has the log of a term, live or closed.
func (u *Unit) ListsLog(named cluster.Epoch) bool {
	return u.HasDeputy() && u.Deputy.Named == named || slices.ContainsFunc(u.Closed, func(l KeptLog) bool { return l.Named == named })
}

// listLog keeps the list in the order of the terms. Like unlistLog and settleLogs, it runs while the unit is out of the index.
func (u *Unit) listLog(log KeptLog) {
	u.unlistLog(log.Named)
	u.Closed = append(u.Closed, log)
	slices.SortFunc(u.Closed, func(a, b KeptLog) int { return cmp.Compare(a.Named, b.Named) })
	u.Closed = u.Closed[max(0, len(u.Closed)-keptClosed):]
}

func (u *Unit) unlistLog(named cluster.Epoch) {
	if u.Closed = slices.DeleteFunc(slices.Clone(u.Closed), func(l KeptLog) bool { return l.Named == named }); len(u.Closed) == 0 {
		u.Closed = nil
	}
}

// settleLogs notes that the copy which lacked the logs' writes has been made current.
func (u *Unit) settleLogs() {
	u.Closed = slices.Clone(u.Closed)
	for i := range u.Closed {
		u.Closed[i].OnlyRepairs = true
	}
}

// reviewLogs ends every edit. A term that ends in a second current copy is left to freeLogs.
func (t *txn) reviewLogs(u, before *Unit) {
	if t.before(9) {
		return
	}
	if d := before.Deputy; d != nil && u.Degraded && !u.ListsLog(d.Named) {
		u.listLog(KeptLog{Server: d.Server, Named: d.Named})
	}
	if u.Primary == before.Secondary || u.Accepted != before.Accepted {
		u.settleLogs()
	}
}

// freeLogs runs inside the edit that makes a second copy current. If that lacks blocks, a log may be the last to have them.
func (t *txn) freeLogs(u *Unit, lacks bool) {
	if !lacks || t.before(9) {
		u.Closed = nil
		return
	}
	if u.HasDeputy() {
		u.listLog(KeptLog{Server: u.Deputy.Server, Named: u.Deputy.Named})
	}
	u.settleLogs()
}

// correctLogs takes the keepers' word on their logs. No server is sent the list, so that takes no epoch.
// But a stale copy is told of a log that was closed before the upgrade, so that it takes the log before its refill.
func (t *txn) correctLogs(shown, gone []UnitLog) {
	each := func(logs []UnitLog, correct func(*Unit, KeptLog)) {
		for _, log := range logs {
			if u := t.at(log.Ref); u != nil && t.Node(log.Server) != nil {
				t.index.count(u, -1)
				correct(u, log.KeptLog)
				t.index.count(u, 1)
			}
		}
	}
	each(shown, (*Unit).listLog)
	each(gone, func(u *Unit, log KeptLog) { u.unlistLog(log.Named) })
	for _, log := range slices.Backward(shown) { // a unit's newest wins its epoch
		u := t.at(log.Ref)
		if u != nil && u.ListsLog(log.Named) && !log.OnlyRepairs && log.Named > u.Accepted && !u.HasDeputy() && u.FormerDeputy == nil {
			t.edit(u, func() { u.FormerDeputy = &cluster.FormerDeputy{Server: log.Server, Named: log.Named} })
		}
	}
	t.close()
}

// createdIn returns the epoch that created a unit, or zero if it is not known. A log from before then is of a namesake.
// A restore gives its own epoch to the units that its backup lacks, though they and their logs are older.
func (s *State) createdIn(u *Unit) cluster.Epoch {
	isBorn := func(h cluster.RestoreHistory) bool { return h.First == u.Born }
	if u.Born == s.p.Restored || slices.ContainsFunc(s.p.RestoreHistories, isBorn) {
		return 0
	}
	return u.Born
}

// IsNewsOfLog reports whether the record of a unit on one copy should take a keeper's word on a log.
// A restore or an upgrade leaves logs that it misses, and only the keeper knows that a log has no acknowledged write.
func (s *State) IsNewsOfLog(u *Unit, shown KeptLog) bool {
	if u.ListsLog(shown.Named) {
		return shown.OnlyRepairs && slices.Contains(u.Closed, KeptLog{Server: shown.Server, Named: shown.Named})
	}
	isTooOld := len(u.Closed) == keptClosed && shown.Named < u.Closed[0].Named
	return u.Degraded && s.createdIn(u) < shown.Named && shown.Named < u.Epoch && !isTooOld
}

// primaryIsGone reports whether the log knows that a unit's only current copy cannot serve, or may lack what a closed log has.
func (s *State) primaryIsGone(u *Unit) bool {
	return u.Degraded && (s.Node(u.Primary).Down || u.MayLackLogged(u.Primary))
}

// isNewestLog reports whether no later log, and no accepted loss, has outdated the log of a term.
func (s *State) isNewestLog(u *Unit, named cluster.Epoch) bool {
	return named > max(s.createdIn(u), u.Accepted) && (!u.HasDeputy() || u.Deputy.MayBeShort && u.Deputy.Named < named)
}

// LogTakers returns the servers whose copies could gain from a log: the dropped one, and then a primary that is on an old disk.
func (u *Unit) LogTakers() []cluster.NodeID {
	return slices.DeleteFunc([]cluster.NodeID{u.Secondary, u.Primary}, func(id cluster.NodeID) bool {
		return !u.MayLackLogged(id) || u.QuarantinedOn(id) != nil
	})
}

// AwaitedLog returns the closed log that one of those must be offered before a loss is accepted, as an offer would name it.
// It is nil if there is none.
func (s *State) AwaitedLog(u *Unit, taker cluster.NodeID) *cluster.Deputy {
	givenUp := s.GivenUp()
	if len(u.Closed) == 0 || !s.primaryIsGone(u) || !slices.Contains(u.LogTakers(), taker) || givenUp(taker) {
		return nil
	}
	for _, log := range slices.Backward(u.Closed) {
		isOwn := log.Server == u.Primary || log.Server == u.Secondary
		if !log.OnlyRepairs && s.isNewestLog(u, log.Named) && !isOwn && !givenUp(log.Server) {
			return &cluster.Deputy{Server: log.Server, Named: log.Named, MayBeShort: true}
		}
	}
	return nil
}

// MayOfferLog reports whether a taker's copy can now be given the closed log that a server has kept since some epoch.
func (s *State) MayOfferLog(u *Unit, taker, keeper cluster.NodeID, named cluster.Epoch) bool {
	if !s.primaryIsGone(u) || !s.isNewestLog(u, named) || named >= u.Epoch || s.Level() < cluster.ClosedLogsLevel {
		return false
	}
	copyIsThere := !s.NotWorking()(taker) && slices.Contains(u.LogTakers(), taker)
	return copyIsThere && keeper != u.Primary && keeper != u.Secondary && !s.NotWorking()(keeper)
}

func (t *txn) offerLog(u *Unit, c *Change, named cluster.Epoch) {
	keeper := c.From
	isForPrimary := c.EitherCopy && t.MayOfferLog(u, u.Primary, keeper, named)
	if !t.before(9) && (isForPrimary || t.MayOfferLog(u, u.Secondary, keeper, named)) {
		t.edit(u, func() {
			u.Deputy = &cluster.Deputy{Server: keeper, Named: named, MayBeShort: true}
			u.unlistLog(named)
		})
	}
}

// KeptLogs returns the units whose closed logs a server keeps, unless an operator has given that server up.
func (s *State) KeptLogs(server cluster.NodeID) []*Unit {
	if s.GivenUp()(server) {
		return nil
	}
	return s.UnitsWith(server, AnyClosedLog)
}
