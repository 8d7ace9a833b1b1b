package policy

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// An accepted loss ends a deputy's term. So none is offered while the dropped copy may yet take writes from the log,
// now or once it and the deputy are back. That ends when the copy says so, or an operator gives up either disk.

// reliefAdvice words the waits of units whose primaries cannot serve. It lasts for one look at the units.
type reliefAdvice struct {
	*Planner
	groups waitGroups
	// atHand says whether a server could serve.
	atHand func(cluster.NodeID) bool
	// primaryIsAhead says whether the old disk on which a unit's primary runs has more than the stale copy.
	primaryIsAhead func(*placement.Unit) bool
	// hasOldCopy says whether that disk has any copy of the unit.
	hasOldCopy func(*placement.Unit) bool
}

// add reports false, and adds nothing, unless the unit's log may serve. trouble says why the primary does not, and remedy what would mend that.
func (a reliefAdvice) add(u *placement.Unit, trouble, remedy string) bool {
	return a.addForOldDisk(u, trouble, remedy) || a.addForDropped(u, trouble, remedy)
}

// addForOldDisk takes a primary that has yet to add the log to its old disk. A dropped copy that can take the log gets the advice first.
func (a reliefAdvice) addForOldDisk(u *placement.Unit, trouble, remedy string) bool {
	log, primary := a.state.LogToTake(u, u.Primary), a.state.Node(u.Primary)
	if log == nil || !a.hasOldCopy(u) || log == u.Deputy && a.tookAll(u, u.Primary) {
		return false
	}
	if a.state.LogToTake(u, u.Secondary) != nil && !a.tookAll(u, u.Secondary) {
		return false
	}
	keeper, advice := a.state.Node(log.Server), "Wait while %[1]s takes what the log on %[2]s has. Then %[4]s, or accept the copy that is offered."
	if !a.inTouch(keeper, primary.ID) {
		advice = "The log on %[2]s may have some of those writes, and is out of reach: %[4]s, or bring back %[2]s. " +
			"Only if %[2]s's disk is gone for good, `causeway node disk-lost %[2]s` gives those writes up."
	}
	a.groups.add(u, Wait{Server: primary.ID, For: keeper.ID, Relief: true}, "%[3]s. "+advice, primary.Name, keeper.Name, trouble, remedy)
	return true
}

// tookAll reports whether a server has said that its copy can take no more from the unit's log.
func (a reliefAdvice) tookAll(u *placement.Unit, taker cluster.NodeID) bool {
	_, found := slices.BinarySearch(a.said(a.state.Node(taker)).LogsTaken, u.ID)
	return found
}

func (a reliefAdvice) addForDropped(u *placement.Unit, trouble, remedy string) bool {
	log := a.state.LogToTake(u, u.Secondary)
	if log == nil {
		return false
	}
	primary, dropped, deputy := a.state.Node(u.Primary), a.state.Node(u.Secondary), a.state.Node(log.Server)
	add := func(w Wait, advice string) {
		w.Server, w.Relief = dropped.ID, true
		a.groups.add(u, w, "%[4]s. "+advice, primary.Name, dropped.Name, deputy.Name, trouble, remedy)
	}
	tookAll := a.tookAll(u, dropped.ID)
	isReadOnly := deputy.Failed && a.said(deputy).DiskFailed // its log may still be read, and counts as if it had restarted
	logged := "Its deputy %[3]s has logged the writes that %[2]s lacks"
	if log.MayBeShort {
		logged = "Its former deputy %[3]s may have logged writes that %[2]s lacks"
	}
	switch hasRestarted := deputy.Joined != log.Joined || isReadOnly; {
	case !a.atHand(dropped.ID):
		add(Wait{For: dropped.ID}, logged+": %[5]s, or bring back %[2]s and keep %[3]s running. "+
			"Only if %[2]s's disk is gone for good, `causeway node disk-lost %[2]s` gives those writes up.")
	case !a.inTouch(deputy, dropped.ID) && !isReadOnly:
		add(Wait{For: deputy.ID}, logged+", and is out of reach: %[5]s, or bring back %[3]s. "+
			"Only if %[3]s's disk is gone for good, `causeway node disk-lost %[3]s` gives those writes up.")
	case log.MayBeShort && !tookAll:
		add(Wait{For: deputy.ID}, "Wait while %[2]s takes what the log of the former deputy %[3]s has. "+
			"Then %[5]s, or accept the copy that is offered.")
	case log.MayBeShort || u.LostInRestore(), tookAll && a.primaryIsAhead(u):
		return false // the log gives no relief
	case hasRestarted && !log.PrimaryGivenUp:
		add(Wait{For: primary.ID, Absent: a.Absent(primary), GiveUp: true}, "Its deputy %[3]s has restarted, or its disk has stopped: %[5]s, "+
			"or run `causeway node disk-lost %[1]s`, and %[2]s takes the writes that it lacks from the deputy's log.")
	case primary.Unheard && !log.PrimaryGivenUp && a.state.Level() >= 9:
		add(Wait{For: primary.ID, Absent: a.Absent(primary), GiveUp: true}, "Most managers have restarted, and have not heard %[1]s since: %[5]s, "+
			"or run `causeway node disk-lost %[1]s`, and %[2]s takes the writes that it lacks from the log of the deputy %[3]s.")
	case tookAll:
		add(Wait{For: primary.ID, Offer: dropped.ID}, "%[2]s has taken what it can from the log of the deputy %[3]s, and has not taken over: %[5]s, "+
			"or accept %[2]s's copy, which may lack writes and older data.")
	default:
		add(Wait{For: deputy.ID}, "Wait while %[2]s takes the writes that it lacks from the log of the deputy %[3]s, which loses nothing. "+
			"If the unit still waits then, %[5]s, or accept %[2]s's stale copy, which is refused until then.")
	}
	return true
}

// AwaitsUnreachedDeputy reports whether a unit's only current copy has restarted, and cannot reach the log that it waits for.
func (b *Planner) AwaitsUnreachedDeputy(u *placement.Unit) bool {
	forDeputy := func(w wire.Wait) bool { return w.Unit == u.ID && u.DeputyIs(w.For) }
	unreached := u.HasDeputy() && !b.inTouch(b.state.Node(u.Deputy.Server), u.Primary)
	return unreached && slices.ContainsFunc(b.said(b.state.Node(u.Primary)).Waits, forDeputy)
}

// addForDeputy adds a unit whose only current copy has restarted, and has yet to take its deputy's log.
func (b *Planner) addForDeputy(g waitGroups, u *placement.Unit, primary *placement.Node) {
	switch deputy := b.state.Node(u.Deputy.Server); {
	case b.addForAbsent(g, u, deputy):
	case b.inTouch(deputy, primary.ID):
		g.addWhileHeard(u, primary, deputy)
	default:
		g.add(u, Wait{Server: primary.ID, For: deputy.ID},
			"%s has restarted, and waits for its deputy %s to confirm that its disk is not old: repair the links or the disk of %[2]s. "+
				"Only if that disk is gone for good, `causeway node disk-lost %[2]s` goes on without its log.",
			primary.Name, deputy.Name)
	}
}

// addForDroppedCopy takes a primary that restarted just as its other copy left or returned.
func (b *Planner) addForDroppedCopy(g waitGroups, u *placement.Unit, primary *placement.Node) {
	switch dropped := b.state.Node(u.Secondary); {
	case b.addForAbsent(g, u, dropped):
	case b.inTouch(dropped, primary.ID):
		g.addWhileHeard(u, primary, dropped)
	default:
		g.add(u, Wait{Server: primary.ID, For: dropped.ID},
			"%s has restarted, and waits to compare its copies with %s's: repair the links or the disk of %[2]s, or go on without it by `causeway node disk-lost %[2]s`.",
			primary.Name, dropped.Name)
	}
}
