package policy

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/control/verdict"
)

// Wait is a group of units that may not be served, and why.
type Wait struct {
	// Server has the copy, and For is the server that it waits for, or zero.
	Server, For cluster.NodeID
	// Offer is the server whose copy an operator had best accept, or zero if none would help.
	// Or, if set, is one whose copy may be the newer.
	Offer, Or cluster.NodeID
	// Absent means that For is gone, and that declaring its disk lost releases every unit.
	// Server is then the first of its partners that wait. Any of those may still be accepted.
	Absent bool
	// GiveUp means that declaring For's disk lost releases every unit, even if For is not Absent.
	GiveUp bool
	// Relief means that a deputy's log may serve. Any copy may be asked for, and the command then asks the dropped one about that log.
	Relief bool
	// Gateway means that For is a silent gateway, and that the units go on once it and the others in the sentence are removed.
	Gateway bool
	// Manager names a silent manager. The units go on once it is back, or `managers release` has excused it.
	Manager string
	// Comparing means that both copies are running and in touch. Idle units take turns to compare them, and one that a client comes to goes first.
	Comparing bool
	Units     []cluster.UnitID
	Sentence  string
}

// waitGroups holds waits by their sentences.
type waitGroups map[string]*Wait

func (g waitGroups) add(u *placement.Unit, w Wait, format string, args ...any) *Wait {
	w.Sentence = fmt.Sprintf(format, args...)
	if g[w.Sentence] == nil {
		g[w.Sentence] = &w
	}
	g[w.Sentence].Units = append(g[w.Sentence].Units, u.ID)
	return g[w.Sentence]
}

// Absent reports whether a server cannot compare its copies with its partners': it is silent, or its disk has failed.
func (b *Planner) Absent(n *placement.Node) bool { return !b.matrix.Fresh(n.ID) || n.Failed }

// survivor returns another current copy than a server's, and one that is present if any is.
func (b *Planner) survivor(u *placement.Unit, gone cluster.NodeID) cluster.NodeID {
	for _, id := range u.OtherCurrent(gone) {
		if !b.Absent(b.state.Node(id)) {
			return id
		}
	}
	return u.Other(gone)
}

// awaited returns the current copy that a restarted one waits for. It waits for them all, so an absent one comes first.
func (b *Planner) awaited(u *placement.Unit, server cluster.NodeID, w wire.Wait) cluster.NodeID {
	for _, id := range u.OtherCurrent(server) {
		if b.Absent(b.state.Node(id)) {
			return id
		}
	}
	if u.Current(w.For) {
		return w.For
	}
	return u.Other(server)
}

// addForAbsent puts all that wait for a server which is absent into one group, as one command releases them.
// It reports false if that server is not.
func (b *Planner) addForAbsent(g waitGroups, u *placement.Unit, absent *placement.Node) bool {
	if !b.Absent(absent) {
		return false
	}
	g.add(u, Wait{Server: b.survivor(u, absent.ID), For: absent.ID, Absent: true},
		"After a restart, the partners of %s wait for it to confirm that they lack no writes: bring it back, or go on without it. "+
			"That loses nothing unless other disks were reverted to an earlier state, and %[1]s's copies are quarantined in case they were.", absent.Name)
	return true
}

// addWhileHeard adds a wait that will end by itself, since what it waits for is reporting. No loss is worth accepting then.
func (g waitGroups) addWhileHeard(u *placement.Unit, server, awaited *placement.Node) {
	g.add(u, Wait{Server: server.ID, For: awaited.ID}, endsByItself, server.Name, awaited.Name)
}

// addWhileComparing is the same for a partner. It returns the group.
func (g waitGroups) addWhileComparing(u *placement.Unit, server, partner *placement.Node) *Wait {
	return g.add(u, Wait{Server: server.ID, For: partner.ID, Comparing: true}, endsByItself, server.Name, partner.Name)
}

const endsByItself = "After a restart, %s waits for %s, which is running and has yet to answer for every unit: this ends by itself."

// inTouch reports whether a server is there to compare its copies with a partner's.
func (b *Planner) inTouch(n *placement.Node, partner cluster.NodeID) bool {
	return !b.Absent(n) && !b.hung(n.ID) && !b.matrix.NoRoute(partner, n.ID) && !b.matrix.NoRoute(n.ID, partner)
}

// heardSinceDown reports whether a server is back, though its verdict still stands. A dead one's last report stays fresh
// for a while too, but the next is overdue by then. A new leader may get a report before it has looked at the verdict.
func (b *Planner) heardSinceDown(id cluster.NodeID) bool {
	_, at := b.matrix.Latest(id)
	f := b.standing(verdict.Key{Kind: cluster.VerdictDown, Server: id})
	return b.matrix.Fresh(id) && (b.now-at < 2*wire.ReportEvery || f != nil && at >= f.since)
}

// ledAndMayWait returns, in order, the units that a server leads. It leaves out the lost ones, and those that plainly can go on without it.
func (b *Planner) ledAndMayWait(in scope, server cluster.NodeID, out func(cluster.NodeID) bool) (units []*placement.Unit) {
	for u := range in.mayBeLedBy(b.state, server) {
		if u.Primary == server && !u.Lost && (u.Degraded || out(u.Secondary) || len(u.Quarantined) > 0) {
			units = append(units, u)
		}
	}
	slices.SortFunc(units, func(x, y *placement.Unit) int { return cmp.Compare(x.ID, y.ID) })
	return units
}

// waits groups the units that cannot be served by what they wait for.
func (b *Planner) waits() []Wait { return b.waitsIn(scope{}) }

// waitsIn may leave out the units that are not in a scope.
func (b *Planner) waitsIn(in scope) []Wait {
	groups, name := waitGroups{}, b.state.Name
	open := len(b.openGateways())
	out := func(id cluster.NodeID) bool { return b.state.Node(id).Down || open > 0 && len(b.cutOff[id]) >= open }
	hasDisk := func(id cluster.NodeID) bool { return !b.state.Node(id).DiskLost }
	atHand := func(id cluster.NodeID) bool { return !out(id) && hasDisk(id) }
	// stale returns the copy to fall back on: the last to have been current, of those at hand, or else of those that may return.
	stale := func(u *placement.Unit) cluster.NodeID {
		copies := u.OtherCopies(u.Primary)
		at := slices.IndexFunc(copies, atHand)
		if at < 0 {
			at = max(0, slices.IndexFunc(copies, hasDisk))
		}
		return copies[at]
	}
	staleCopyServes := func(u *placement.Unit) bool { return atHand(stale(u)) }
	heads := sync.OnceValue(b.lostHeads)
	primaryIsAhead := func(u *placement.Unit) bool { return !out(u.Primary) && heads().favourPrimary(u, stale(u)) }
	hasOldCopy := func(u *placement.Unit) bool { return !out(u.Primary) && heads().hasOldCopy(u) }
	relief := reliefAdvice{b, groups, atHand, primaryIsAhead, hasOldCopy}
	// A spare is newer than the stale copy, unless its disk is old, so it is the one to offer. It reports false if none is at hand.
	addForSpare := func(u *placement.Unit, or cluster.NodeID) bool {
		spares := slices.DeleteFunc(u.Spares(), func(id cluster.NodeID) bool { return !atHand(id) || b.isOldSpare(heads(), u, id, stale(u)) })
		if len(spares) > 0 {
			groups.add(u, Wait{Server: u.Primary, Offer: spares[0], Or: or},
				"The only current copy moved to %s, which is out of reach or lacks the disk that had it: bring that back, or accept the spare on %s, which lacks only the writes since the move.",
				name(u.Primary), name(spares[0]))
		}
		return len(spares) > 0
	}

	for _, n := range b.nodes(cluster.Server) {
		// A restarted rack has 30,000 units that compare their copies, and the planner waits while they are counted.
		// So what is found for one unit of a pair is used for the rest.
		comparing := map[cluster.NodeID]*Wait{}
		for _, w := range b.said(n).Waits {
			if !in.has(w.Unit) {
				continue
			}
			switch u := b.state.Unit(w.Unit); {
			case u == nil || !u.Current(n.ID) || u.Contested():
			case w.PendingReplica:
				b.addForPendingReplica(groups, u, n, b.state.Node(w.For))
			case w.For == n.ID:
				b.addForGateways(groups, u, n, b.said(n).Unanswered)
				groups.addForManagers(u, n, b.said(n).AwaitedManagers)
			case w.For == 0 && u.Outrun() != 0:
				groups.add(u, Wait{Server: n.ID, For: u.Outrun(), Offer: n.ID},
					"A disk of %s, which the cluster went on without, has turned up with writes that %s is not known to have. If no disk was reverted to an earlier state, any that it lacks were never acknowledged, "+
						"and accepting %[2]s's copy loses nothing. Otherwise compare the two first: `causeway node use-aside %[1]s` goes back to the one that turned up.", name(u.Outrun()), n.Name)
			case w.For == 0 && b.state.MayHaveForked(u) != 0:
				groups.add(u, Wait{Server: n.ID, Offer: n.ID},
					"%s has served without some writes that another node has shown, perhaps %s, which the cluster went on without. "+
						"If no disk was reverted and no machine cloned, those were in a deputy's log and never acknowledged, and accepting %[1]s's copy loses nothing. "+
						"Otherwise no disk has every write: start %[1]s on the disk that you want to keep, and accept the loss.", n.Name, name(b.state.MayHaveForked(u)))
			case w.For == 0 && u.Forked():
				groups.add(u, Wait{Server: n.ID, Offer: n.ID},
					"%s's disk was reverted to an earlier state, and served before that was found out, so no disk has every write: start it on the disk that you want to keep, and accept the loss.", n.Name)
			case w.For == 0 && addForSpare(u, n.ID):
			case w.For == 0 && relief.add(u, n.Name+" has the only current copy, but on a disk that lacks writes which others saw", "bring back its newer disk"):
			case w.For == 0 && primaryIsAhead(u):
				groups.add(u, Wait{Server: n.ID, Offer: n.ID, Or: stale(u)},
					"%s has the only current copy, but on a disk that lacks writes which others saw: bring back its newer disk, or accept that copy, which is ahead of %s's.",
					n.Name, name(stale(u)))
			case w.For == 0 && staleCopyServes(u):
				groups.add(u, Wait{Server: n.ID, Offer: stale(u), Or: n.ID},
					"%s has the only current copy, but on a disk that lacks writes which others saw: bring back its newer disk, or accept %s's stale copy, or %[1]s's if its disk dates from after %[2]s fell behind.",
					n.Name, name(stale(u)))
			case w.For == 0 && u.QuarantinedOn(stale(u)) != nil:
				groups.add(u, Wait{Server: n.ID, For: stale(u), Offer: n.ID},
					"%s has the only current copy, but on a disk that lacks writes which others saw: bring back its newer disk, or %s, whose copy is quarantined, or accept the loss.", n.Name, name(stale(u)))
			case w.For == 0:
				groups.add(u, Wait{Server: n.ID, Offer: n.ID},
					"%s has the only current copy, but on a disk that lacks writes which others saw: bring back its newer disk, or accept the loss.", n.Name)
			case u.DeputyIs(w.For):
				b.addForDeputy(groups, u, n)
			case u.MayRelieve(w.For):
				b.addForDroppedCopy(groups, u, n)
			case u.Degraded:
			case comparing[w.For] != nil && u.CurrentCount() == cluster.MinCopies && u.Current(w.For):
				comparing[w.For].Units = append(comparing[w.For].Units, u.ID)
			case b.addForAbsent(groups, u, b.state.Node(b.awaited(u, n.ID, w))):
			case b.inTouch(b.state.Node(b.awaited(u, n.ID, w)), n.ID):
				partner := b.state.Node(b.awaited(u, n.ID, w))
				comparing[partner.ID] = groups.addWhileComparing(u, n, partner)
			default:
				groups.add(u, Wait{Server: n.ID, For: w.For, Offer: n.ID},
					"%s has restarted, and waits for %s to confirm that its disk is not old: bring %[2]s back, or accept %[1]s's copy.", n.Name, name(w.For))
			}
		}
		b.waitsForUnheard(groups, n, out)
		b.waitsForGateways(groups, n)
		if !out(n.ID) {
			continue
		}
		for _, u := range b.ledAndMayWait(in, n.ID, out) {
			switch w := (Wait{Server: stale(u), For: n.ID}); {
			case u.Degraded && n.Down && b.heardSinceDown(n.ID):
				// The verdict outlasts the fault by some seconds, in which no loss is worth accepting.
				groups.add(u, w, "%s has the only current copy, and is marked down but has just been heard from: look again in a few seconds.", n.Name)
			case addForSpare(u, stale(u)):
			case relief.add(u, n.Name+" has the only current copy and is out of reach", "bring "+n.Name+" back"):
			case u.Degraded && b.addForDeclared(groups, u, stale(u), staleCopyServes(u)):
			case u.Degraded && staleCopyServes(u):
				w.Offer = stale(u)
				groups.add(u, w, "%s has the only current copy and is out of reach: bring it back, or accept %s's stale copy, which lacks the writes since and, unless it was whole, older data too.", n.Name, name(stale(u)))
			case u.Degraded:
				groups.add(u, w, "%s has the only current copy and is out of reach, and %s's stale copy is not at hand: bring %[1]s back. "+
					"Only if %[1]s's disk is gone for good, `causeway node disk-lost %[1]s` gives it up.", n.Name, name(stale(u)))
			case !slices.ContainsFunc(u.CurrentCopies(), func(id cluster.NodeID) bool { return !out(id) }):
				current, which := slices.Sorted(slices.Values(u.CurrentCopies())), "Both copies"
				if u.CopyCount() > cluster.MinCopies {
					which = "All current copies"
				}
				groups.add(u, Wait{Server: current[0], For: current[1]}, "%s, on %s, are out of reach: bring them back.", which, b.state.List(current))
			}
		}
	}
	if b.state.Counts().Lost > 0 {
		for _, u := range b.state.Degraded() {
			lost := fmt.Sprintf("The only current copy was on a disk that %s no longer has: start it on that disk", name(u.Primary))
			if u.LostInRestore() {
				lost = "A restore found no copy that is known to have every write: if a disk that it did not see has one, restore again with that disk and accept its copy"
			}
			switch newest, declared := u.NewestQuarantined(), b.unweighed(u, stale(u)); {
			case !u.Lost:
			case u.Side != nil:
				groups.add(u, Wait{Server: u.Primary}, "An earlier release merged two restores that went on without each other's servers, so no copy is advised: "+
					"for all of a volume, run `causeway node accept-loss` on the servers of the side that you want.")
			case newest != 0 && !out(newest) && !b.state.Node(newest).DiskLost:
				groups.add(u, Wait{Server: u.Primary, Offer: newest, Or: stale(u)},
					"No copy is known to have every write, but the one that is quarantined on %s was written after the others: accept it.", name(newest))
			case addForSpare(u, stale(u)):
			case u.LostInRestore() && relief.add(u, "A restore found no copy that is known to have every write", "restore again with the disk that it did not see and accept its copy"):
			case !u.LostInRestore() && relief.add(u, "The only current copy was on a disk that "+name(u.Primary)+" no longer has", "start "+name(u.Primary)+" on that disk"):
			case b.addForDeclared(groups, u, stale(u), staleCopyServes(u)):
			case primaryIsAhead(u):
				groups.add(u, Wait{Server: u.Primary, Offer: u.Primary, Or: stale(u)},
					"%s, or accept the copy on its present disk, which is ahead of %s's.", lost, name(stale(u)))
			case staleCopyServes(u) && declared != 0:
				groups.add(u, Wait{Server: u.Primary, For: declared, Offer: stale(u)},
					"A disk of %s, which the cluster went on without, has turned up, and may have writes that %s lacks. "+
						"Compare the two: accept %[2]s's copy, and `causeway node use-aside %[1]s` goes to the other.", name(declared), name(stale(u)))
			case staleCopyServes(u) && u.LostInRestore():
				groups.add(u, Wait{Server: u.Primary, Offer: stale(u)}, "%s, or accept %s's copy, which may lack the latest writes and, unless it was whole, older data too.", lost, name(stale(u)))
			case staleCopyServes(u):
				groups.add(u, Wait{Server: u.Primary, Offer: stale(u)}, "%s, or accept %s's stale copy, which lacks the writes since and, unless it was whole, older data too.", lost, name(stale(u)))
			case !b.state.Node(stale(u)).DiskLost:
				groups.add(u, Wait{Server: u.Primary, For: stale(u)}, "%s, or bring back %s, which has a stale copy. "+
					"Only if %[2]s's disk is gone for good, `causeway node disk-lost %[2]s` gives it up.", lost, name(stale(u)))
			default:
				groups.add(u, Wait{Server: u.Primary}, "%s, or accept the loss on any working server, where what it lacks gives I/O errors.", lost)
			}
		}
	}
	var waits []Wait
	for _, sentence := range slices.Sorted(maps.Keys(groups)) {
		w := *groups[sentence]
		slices.Sort(w.Units)
		w.Units = slices.Compact(w.Units) // a unit may wait for the same server on two grounds
		waits = append(waits, w)
	}
	return waits
}

// Stuck returns the units that cannot be served until an operator accepts this server's copy. Pass them to State.Risks.
//
// While status offers the server's copy of any unit, those are the only ones. An operator who
// follows that advice must not also take its copies of units for which another's is better.
func (b *Planner) Stuck(server cluster.NodeID) []cluster.UnitID {
	var offered, possible []cluster.UnitID
	for _, w := range b.waits() {
		for _, id := range w.Units {
			// What is left of a lost unit on its primary may be newer than the stale
			// copy, and so may a quarantined copy. Any other server starts it afresh, so only if that copy is gone too.
			u := b.state.Unit(id)
			staleLeft := slices.ContainsFunc(u.StaleCopies(), func(id cluster.NodeID) bool { return !b.state.Node(id).DiskLost })
			lastResort := u.Lost && (server == u.Primary || u.QuarantinedOn(server) != nil || !staleLeft || u.Side != nil && u.Stale(server))
			// The stale copy that is offered may be half refilled, and the other whole.
			otherStale := u.Stale(server) && (u.Stale(w.Offer) || u.Stale(w.Or))
			ofRelief := w.Relief && (u.Stale(server) || server == u.Primary && u.Lacking)
			switch {
			case server == w.Offer:
				offered = append(offered, id)
			case server == w.Or || otherStale || ofRelief || w.Absent && u.Current(server) && server != w.For || w.Gateway && u.Current(server) || lastResort:
				possible = append(possible, id)
			}
		}
	}
	if len(offered) == 0 {
		offered = possible
	}
	slices.Sort(offered)
	return slices.Compact(offered)
}

// AwaitsChoice returns the units that wait since a server's disk has turned up with later writes, and the servers whose copies are offered for them.
func (b *Planner) AwaitsChoice(server cluster.NodeID) map[cluster.UnitID]cluster.NodeID {
	offers := map[cluster.UnitID]cluster.NodeID{}
	for _, w := range b.waits() {
		for _, id := range w.Units {
			if w.For == server && w.Offer != 0 && b.state.Unit(id).Outrun() == server {
				offers[id] = w.Offer
			}
		}
	}
	return offers
}
