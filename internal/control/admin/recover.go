package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
	"causeway/internal/control/policy"
)

// After a power cut, a restarted copy waits for every node that may know of a later write. Recovery ends that wait with the
// log's usual commands, so it has their safety argument and their risk, and no more:
//
//   - An absent gateway is removed, and joins again at its next start.
//   - An absent server's disk is declared lost. Its copies are quarantined, never overwritten (placement/declared.go), and
//     its partners must still reach every floor and receipt that is left. If it returns with later writes, those units stop.
//
// So an acknowledged write can be missed only if a disk was reverted, or a machine was cloned. Doubts are the signs of that which
// the running nodes can show. Their absence proves nothing, which is why recovery is an operator's decision.

var (
	opAbsentees = op[none, Absentees]{"absentees", question}
	opRecover   = op[recovery, Done]{"recover", command}
)

// RecoverCommand goes on without the Absentees.
const RecoverCommand = "causeway recover"

// Absentees are the absent nodes that the cluster waits for after a restart.
type Absentees struct {
	Managers []string `json:"managers"`
	// Gateways and Servers are unknown, and empty, while the answer is Leaderless.
	Gateways   []string `json:"gateways"`
	Servers    []string `json:"servers"`
	Leaderless bool     `json:"leaderless"`
	// Machines has the servers of each machine that has several, all of them among the Servers.
	Machines map[string][]string `json:"machines"`
	// Reporting counts the servers and gateways that are back.
	Reporting int `json:"reporting"`
	// Waiting counts the units that wait for the absent nodes, and Unavailable all that are not known to be served.
	Waiting     int `json:"waiting"`
	Unavailable int `json:"unavailable"`
	// Stranded lists the Servers' units that have no current copy on a working server, nor a copy and a deputy's log. They stay unavailable.
	Stranded        []cluster.UnitID `json:"stranded"`
	StrandedVolumes []string         `json:"stranded_volumes"`
	// StrandedArchives have too few shards without the servers that are absent.
	StrandedArchives []string `json:"stranded_archives"`
	// Doubts are the reasons, if any, to think that this was no plain power cut, or that it is not over.
	Doubts []string `json:"doubts"`
}

// Names lists the absent nodes of every role.
func (a Absentees) Names() []string { return slices.Concat(a.Managers, a.Gateways, a.Servers) }

// recovery is what an operator was shown, and agreed to.
type recovery struct {
	Gateways []string         `json:"gateways"`
	Servers  []string         `json:"servers"`
	Stranded []cluster.UnitID `json:"stranded"`
	Doubts   []string         `json:"doubts"`
}

func (s *Service) absentees(ctx context.Context, c Call, _ none) (Absentees, error) {
	if c.unchecked || s.manager.Restoring() != "" {
		return Absentees{}, &errRestoring
	}
	a := Absentees{Gateways: []string{}, Servers: []string{}, Leaderless: c.stale, Machines: map[string][]string{},
		Stranded: []cluster.UnitID{}, StrandedVolumes: []string{}, StrandedArchives: []string{}, Doubts: []string{}}
	var awaited policy.Absentees
	var survivors map[cluster.NodeID][]cluster.UnitID
	s.manager.Inspect(func(e manager.Evidence) {
		a.Unavailable = evidence{e, c.stale}.judgement().Unavailable
		if a.Leaderless = a.Leaderless || e.Planner == nil; !a.Leaderless {
			awaited = e.Planner.Absentees()
			a.describeNodes(e, awaited)
			survivors = survivingCopies(e, awaited.Units)
		}
	})
	a.describeManagers(s.manager.Peers(ctx), awaited.Managers)
	a.Doubts = append(a.Doubts, s.doubtDisks(ctx, survivors)...)
	return a, ctx.Err()
}

func (a *Absentees) describeNodes(e manager.Evidence, awaited policy.Absentees) {
	a.Waiting = len(awaited.Units)
	a.Gateways, a.Servers = list(sortedNames(e.State, awaited.Gateways)), list(sortedNames(e.State, awaited.Servers))
	total, back := map[cluster.Role]int{}, map[cluster.Role]int{}
	onMachine := map[string]int{}
	for _, n := range e.State.Nodes() {
		if !n.Removed {
			total[n.Role]++
			back[n.Role] += one(e.Matrix.Fresh(n.ID))
			onMachine[n.Machine().Name] += one(n.Role == cluster.Server)
		}
	}
	a.Reporting = back[cluster.Server] + back[cluster.Gateway]
	for _, archive := range e.State.EndangeredArchives(absentServers(e)...) {
		a.StrandedArchives = append(a.StrandedArchives, e.State.ExportOf(archive))
	}
	if a.Waiting == 0 {
		return
	}
	for _, role := range []cluster.Role{cluster.Server, cluster.Gateway} {
		a.doubtUnlessMost(role, back[role], total[role])
	}
	for _, name := range a.Servers {
		machine := e.State.Named(name).Machine().Name
		a.Machines[machine] = append(a.Machines[machine], name)
	}
	maps.DeleteFunc(a.Machines, func(machine string, absent []string) bool { return len(absent) < max(2, onMachine[machine]) })
	a.Stranded = each(stranded(e.State, awaited.Servers...), func(u *placement.Unit) cluster.UnitID { return u.ID })
	a.doubtOldDisks(e, awaited)
	a.StrandedVolumes = slices.Compact(each(a.Stranded, func(u cluster.UnitID) string { return volumeLabel(e.State, u) }))
}

// doubtUnlessMost asks for a majority of each role. An only copy leaves its receipts with most managers or most gateways,
// so any majority has one of them. With fewer servers, most of the power is still off.
func (a *Absentees) doubtUnlessMost(role cluster.Role, back, total int) {
	if 2*back <= total && back < total {
		a.Doubts = append(a.Doubts, fmt.Sprintf("no majority of the %ss is back, only %d of %d: start more", role, back, total))
	}
}

// describeManagers names the silent managers, if a manager or a server waits for them.
func (a *Absentees) describeManagers(peers []manager.Peer, awaitedByServers []string) {
	var silent, withoutLog []string
	managersWait := false
	for _, p := range peers {
		if p.Status == nil {
			silent = append(silent, p.Name)
			continue
		}
		managersWait = managersWait || a.Leaderless && p.Status.Waiting != "" && !p.Status.OtherLog
		if a.Leaderless && p.Status.LogLost && !p.Learner {
			withoutLog = append(withoutLog, p.Name)
		}
	}
	serversWait := slices.ContainsFunc(silent, func(name string) bool { return slices.Contains(awaitedByServers, name) })
	if a.Managers = []string{}; len(silent) == 0 || !managersWait && !serversWait {
		return
	}
	a.Managers = slices.SortedFunc(slices.Values(silent), compareNames)
	a.doubtUnlessMost(cluster.Manager, len(peers)-len(silent), len(peers))
	if len(withoutLog) > 0 {
		a.Doubts = append(a.Doubts, fmt.Sprintf("the log on %s is empty or damaged, so only an absent manager may have the last decisions", someOf(withoutLog)))
	}
}

// stranded returns the units that no copy could serve without some servers, even with a deputy's log.
func stranded(state *placement.State, servers ...cluster.NodeID) []*placement.Unit {
	gone := state.NotWorking(servers...)
	return slices.DeleteFunc(state.Endangered(servers...), func(u *placement.Unit) bool { return u.LeftWithout(gone) == placement.LogLeft })
}

func absentServers(e manager.Evidence) (ids []cluster.NodeID) {
	for _, n := range e.State.Nodes() {
		if n.Role == cluster.Server && !n.Removed && e.Planner.Absent(n) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// doubtOldDisks counts the servers that have joined on an old or empty disk since the absent nodes were last heard.
// Such a Join drops the server's copies, so doubtDisks does not ask them.
func (a *Absentees) doubtOldDisks(e manager.Evidence, awaited policy.Absentees) {
	var heard []cluster.Epoch
	for _, id := range slices.Concat(awaited.Servers, awaited.Gateways) {
		if applied := e.Planner.Applied(e.State.Node(id)); applied != 0 {
			heard = append(heard, applied)
		}
	}
	since := e.State.GapEnd()
	if len(heard) > 0 {
		since = max(since, slices.Min(heard))
	}
	var old []string
	for _, d := range e.State.Decisions(since) {
		if d.Action == placement.ActionOldDisk {
			old = append(old, d.Servers...)
		}
	}
	if old = slices.Compact(slices.SortedFunc(slices.Values(old), compareNames)); len(old) > 0 {
		a.Doubts = append(a.Doubts, fmt.Sprintf("%s came back on an old or empty disk, so others may have too: bring back the absent nodes", someOf(old)))
	}
}

// survivingCopies lists, for each server that is present, its current copies of some units.
func survivingCopies(e manager.Evidence, units []cluster.UnitID) map[cluster.NodeID][]cluster.UnitID {
	copies := map[cluster.NodeID][]cluster.UnitID{}
	for _, id := range units {
		for _, server := range e.State.Unit(id).CurrentCopies() {
			if !e.Planner.Absent(e.State.Node(server)) {
				copies[server] = append(copies[server], id)
			}
		}
	}
	return copies
}

// doubtDisks asks the copies that would serve how far they have come. A disk is reverted whole, so one copy that is
// below its floor casts doubt on all that server's others, though no floor may show what they lack.
func (s *Service) doubtDisks(ctx context.Context, copies map[cluster.NodeID][]cluster.UnitID) (doubts []string) {
	floors := map[cluster.UnitID]cluster.Head{} // from before the question, since a floor may rise meanwhile
	s.manager.View(func(state *placement.State) {
		for _, units := range copies {
			for _, id := range units {
				if u := state.Unit(id); u != nil {
					floors[id] = u.Floor
				}
			}
		}
	})
	held := s.manager.HoldingsOfEach(ctx, copies)
	var old, silent []cluster.NodeID
	for server, units := range copies {
		belowFloor := func(id cluster.UnitID) bool { return held[server][id].Head.Compare(floors[id]) < 0 }
		if held[server] == nil {
			silent = append(silent, server)
		} else if slices.ContainsFunc(units, belowFloor) {
			old = append(old, server)
		}
	}
	s.manager.View(func(state *placement.State) {
		if len(old) > 0 {
			doubts = append(doubts, fmt.Sprintf("the disk of %s lacks writes that the log knows of, so it was reverted, and may lack others: "+
				"bring back its newer disk, or the absent nodes", someOf(sortedNames(state, old))))
		}
		if len(silent) > 0 {
			doubts = append(doubts, fmt.Sprintf("%s did not say what its copies hold: try again in a moment", someOf(sortedNames(state, silent))))
		}
	})
	return doubts
}

// recoverWithout gives up the gateways and servers one by one. Only its last entry has the call's ID, so a repeat of a call that was cut short does the rest.
func (s *Service) recoverWithout(ctx context.Context, c Call, agreed recovery) (Done, error) {
	if len(agreed.Gateways)+len(agreed.Servers) == 0 {
		return Done{}, errorf(Invalid, "%s names nothing to act on: see docs/api.md", c.Op)
	}
	return s.actOnce(ctx, c, func() error {
		now, err := s.absentees(ctx, c, none{})
		if err != nil {
			return err
		}
		names := s.notGivenUp(slices.Concat(agreed.Servers, agreed.Gateways))
		if err := agreed.covers(names, now); err != nil {
			return fmt.Errorf("%w, so nothing was done: run the command again", err)
		}
		stranded := setOf(agreed.Stranded)
		for i, name := range names {
			if err := s.giveUpAbsent(ctx, c, name, stranded); err != nil {
				return fmt.Errorf("%w; that is after giving up %s: run the command again", err, words.Count(i, "node"))
			}
		}
		return nil
	})
}

func (s *Service) notGivenUp(names []string) []string {
	s.manager.View(func(state *placement.State) {
		names = slices.DeleteFunc(names, func(name string) bool {
			n := state.Named(name)
			return n == nil || n.DiskLost && !n.Failed
		})
	})
	return names
}

// covers refuses to give up some nodes unless the operator has seen all that is now to be said against that.
func (agreed recovery) covers(names []string, now Absentees) error {
	absent, stranded := setOf(slices.Concat(now.Gateways, now.Servers)), setOf(agreed.Stranded)
	for _, name := range names {
		if !absent[name] {
			return fmt.Errorf("%s is back, or no unit waits for it any more", name)
		}
	}
	if slices.ContainsFunc(now.Stranded, func(u cluster.UnitID) bool { return !stranded[u] }) {
		return errMoreStranded
	}
	return agreed.coversDoubts(now)
}

func (agreed recovery) coversDoubts(now Absentees) error {
	for _, doubt := range now.Doubts {
		if !slices.Contains(agreed.Doubts, doubt) {
			return fmt.Errorf("there is a doubt that was not listed (%s)", doubt)
		}
	}
	return nil
}

var errMoreStranded = errorf(Refused, "more units lack a current copy on a working server than were listed")

// giveUpAbsent commits the removal of a gateway, or the loss of a server's disk, if that node is still absent.
func (s *Service) giveUpAbsent(ctx context.Context, c Call, name string, agreed map[cluster.UnitID]bool) (err error) {
	var cmd placement.Command
	s.manager.Inspect(func(e manager.Evidence) {
		switch n := e.State.Named(name); {
		case e.Planner == nil:
			err = manager.ErrNotLeader
		case n == nil || !e.Planner.Absent(n):
			err = fmt.Errorf("%s is no longer absent", name)
		case n.Role == cluster.Gateway:
			cmd.Remove = name
		default:
			cmd.DiskLost, cmd.Confirmed = name, &placement.Confirmed{KeepCopies: true, OnlyAbsent: e.State.Level() >= 9}
			cmd.Confirmed.Units = each(e.State.Endangered(n.ID), (*placement.Unit).Ref)
			if slices.ContainsFunc(stranded(e.State, n.ID), func(u *placement.Unit) bool { return !agreed[u.ID] }) {
				err = errMoreStranded
			}
			cmd.Confirmed.Left = leftToTheirServers(e, n.ID)
		}
	})
	if err == nil {
		c.ID, c.Key = 0, 0
		_, err = s.commit(ctx, c, cmd)
	}
	return err
}

// leftToTheirServers returns a server's units whose current copies are all absent.
func leftToTheirServers(e manager.Evidence, server cluster.NodeID) (left []cluster.UnitID) {
	isPresent := func(id cluster.NodeID) bool { return !e.Planner.Absent(e.State.Node(id)) }
	for _, u := range e.State.UnitsWith(server, placement.CurrentCopy) {
		if !u.Degraded && !slices.ContainsFunc(u.CurrentCopies(), isPresent) {
			left = append(left, u.ID)
		}
	}
	slices.Sort(left)
	return left
}

// noteRecovery offers the one command that does the work of the waits' own.
func (s *Status) noteRecovery(waits []policy.Wait) {
	if slices.ContainsFunc(waits, policy.Wait.ForAbsentNode) {
		s.Notes = append(s.Notes, recoveryNote)
	}
}

func (s *Status) noteRecoveryOfManagers() {
	anyIs := func(state string) bool {
		return slices.ContainsFunc(s.Managers, func(m Manager) bool { return m.State == state })
	}
	if s.Stale && anyIs("waiting") && anyIs("silent") {
		s.Notes = append(s.Notes, recoveryNote)
	}
}

const recoveryNote = "The cluster waits for nodes that have not come back after a restart. Start them, or go on without them all: `" + RecoverCommand + "`."

func setOf[T comparable](items []T) map[T]bool {
	set := make(map[T]bool, len(items))
	for _, item := range items {
		set[item] = true
	}
	return set
}
