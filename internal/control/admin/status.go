package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
	"causeway/internal/control/policy"
	"causeway/internal/control/verdict"
)

// peerWait is how long a status waits for a silent manager.
const peerWait = 200 * time.Millisecond

// ReleaseManagersCommand is the Command of each Wait for a manager.
const ReleaseManagersCommand = "causeway managers release"

func (s *Service) status(ctx context.Context, c Call, _ none) (Status, error) {
	if !c.stale {
		s.learnQuarantinedData(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, peerWait)
	defer cancel()
	peers := s.manager.Peers(ctx)
	status := s.summarise(c.stale)
	for _, p := range peers {
		state := "follower"
		switch {
		case p.Status == nil:
			state = "silent"
		case p.Status.Stalled != "":
			state = "stalled"
			status.Notes = append(status.Notes, fmt.Sprintf("Manager %s %s.", p.Name, p.Status.Stalled))
		case p.Learner:
			state = "learner"
		case p.Status.Waiting != "":
			state = "waiting"
			wait := Wait{Node: p.Name, Reason: fmt.Sprintf("Manager %s does not vote: %s.", p.Name, p.Status.Waiting)}
			if !p.Status.OtherLog {
				wait.Command = ReleaseManagersCommand
			}
			status.Waits = append(status.Waits, wait)
		case p.Status.Leading:
			state = "leader"
		}
		status.Managers = append(status.Managers, Manager{p.Name, p.Addr, state})
	}
	status.noteRecoveryOfManagers()
	slices.SortFunc(status.Managers, func(a, b Manager) int { return compareNames(a.Name, b.Name) })
	if c.unchecked {
		return status.bare(), nil
	}
	return status, nil
}

// summarise returns all of a Status that this manager knows without asking the others.
func (s *Service) summarise(stale bool) (status Status) {
	undecided := s.manager.Status().Undecided
	var archives archiveView
	s.manager.Inspect(func(me manager.Evidence) {
		e := evidence{me, stale}
		judged, totals, switches := e.judgement(), e.State.Totals(), e.State.Switches()
		if undecided {
			judged.Service = policy.ServiceWithoutDecisions(e.State)
		}
		twoOfThree := e.State.CountTwoOfThree()
		status = Status{
			Epoch: e.State.Epoch(), AnsweredBy: s.name, Stale: stale, Rebuilding: e.rebuilding(judged),
			Units: UnitCounts{Total: judged.Units.Units, Degraded: judged.Units.Degraded + twoOfThree, TwoOfThree: twoOfThree, OneInReach: judged.OneInReach,
				Moving: judged.Units.Moving, Paused: judged.Units.Paused, Unavailable: judged.Unavailable, Unknown: judged.Unknown, Comparing: judged.Comparing,
				JustDropped: e.State.CountJustDropped(time.Now())},
			Outages: each(judged.Outages, func(o policy.Outage) Outage { return Outage{o.Units, o.Unknown, o.Sentence} }),
			Volumes: judged.Units.Volumes, BytesMoved: totals.BytesMoved, BytesResynced: totals.BytesResynced,
			Verdicts: each(judged.Verdicts, e.describeVerdict), Settling: each(judged.Pending, e.describeSettling),
			Waits: each(judged.Waits, e.describeWait), PendingFences: e.pendingFences(judged.Fences),
			Copies: describeCopies(e, judged.Moves), CopyCount: len(judged.Moves), OneCopy: e.oneCopy(),
			Notes:       list(slices.Concat(judged.Notes, e.State.RackWarnings(), e.State.MachineWarnings())),
			Maintenance: switches.Maintenance, MovesPaused: switches.MovesPaused, Rebalancing: switches.Rebalancing,
			ApprovedRacks: list(switches.ApprovedRacks), Managers: []Manager{},
		}
		status.Cluster = cluster.FormatID(e.State.Cluster())
		status.noteRecovery(judged.Waits)
		status.countNodes(e)
		status.countMachines(e)
		status.noteTrash(e.State)
		status.noteSnapshots(e.State, s.manager)
		status.noteBackups(e.State)
		status.noteFileSystems(e)
		status.countMissing(e)
		status.noteLosses(e.State, s.knownQuarantinedData())
		status.noteUnknownShards(me)
		status.judgeServing(e.Traffic())
		archives = s.viewArchives(me, 0)
	})
	status.noteArchives(archives.describeAll())
	if sentence := s.manager.Restoring(); sentence != "" {
		status.Waits = append(status.Waits, Wait{Node: s.name, Units: status.Units.Total, Reason: sentence, Command: "causeway managers finish-restore"})
	}
	status.Incidents = s.countIncidents()
	if !stale {
		status.Leader = s.name
	}
	return status
}

// judgement returns the leader's view, or as much of it as the log alone tells.
func (e evidence) judgement() policy.Status {
	if e.Planner != nil && !e.stale {
		return e.Planner.Status()
	}
	return policy.Status{Units: e.State.Counts(), Service: policy.ServiceWithoutLeader(e.State),
		Verdicts: each(e.State.Verdicts(), func(v placement.Standing) policy.Verdict { return policy.Verdict{Standing: v} })}
}

func (e evidence) serviceByUnit() policy.Service {
	if e.Planner != nil && !e.stale {
		return e.Planner.ServiceByUnit()
	}
	return policy.ServiceWithoutLeader(e.State)
}

func (e evidence) serviceOf(id cluster.VolumeID) policy.Service {
	if e.Planner != nil && !e.stale {
		return e.Planner.ServiceOf(id)
	}
	return policy.ServiceWithoutLeader(e.State)
}

func (e evidence) rebuilding(judged policy.Status) bool { return !e.stale && !judged.Ready }

func (s *Status) countNodes(e evidence) {
	s.Attention, s.FencedGateways = []Node{}, []string{}
	for _, n := range describeNodes(e) {
		counts := &s.Gateways
		if n.Role == cluster.Server {
			counts = &s.Servers
		}
		counts.Total++
		counts.Reporting += one(n.Reporting)
		s.Used += n.Used
		s.Capacity += n.Capacity
		s.UseUnknown = s.UseUnknown || n.UseUnknown
		if n.State != stateUp {
			s.Attention = append(s.Attention, n)
		}
		if e.State.Named(n.Name).Fenced != 0 {
			s.FencedGateways = append(s.FencedGateways, n.Name)
		}
	}
}

func (e evidence) describeFault(v cluster.Verdict) Fault {
	f := Fault{Kind: v.Kind, Servers: sortedNames(e.State, v.Servers), Gateways: sortedNames(e.State, v.Gateways), Rack: v.Rack}
	servers, gateways := words.Some(f.Servers, len(f.Servers)), words.Some(f.Gateways, len(f.Gateways))
	if len(v.Servers) == 1 {
		servers += " (" + whereabouts(e.State.Node(v.Servers[0])) + ")"
	}
	switch refused := e.refusedCredentials(slices.Concat(v.Servers, v.Gateways)); {
	case len(refused) > 0:
		f.Suspect = words.Some(refused, len(refused)) + ": see `causeway credential renew`"
	case v.Kind == cluster.VerdictLink:
		f.Suspect = fmt.Sprintf("the route or a filter between %s and %s", servers, gateways)
	case v.Kind == cluster.VerdictServer:
		f.Suspect = "the network card, cable, switch port or firewall of " + servers
	case v.Kind == cluster.VerdictGateway:
		f.Suspect = "the network card, cable, switch port or firewall of " + gateways
	case v.Kind == cluster.VerdictDown:
		f.Suspect = "the process, power or network of " + servers + gateways
	case v.Kind == cluster.VerdictSlow && len(v.Gateways) > 0:
		f.Suspect = "the machine or the network card of " + gateways + ", or another program that uses it"
	case v.Kind == cluster.VerdictSlow:
		f.Suspect = "the disk or the network card of " + servers + ", or another program that uses it"
	case v.Rack != "":
		f.Suspect = "the switch or uplink of rack " + v.Rack
	default:
		f.Suspect = fmt.Sprintf("a switch, uplink or filter between %s (%s) and %s (%s)",
			words.Count(len(f.Servers), "server"), servers, words.Count(len(f.Gateways), "gateway"), gateways)
	}
	return f
}

// refusedCredentials describes those with which some nodes last reported, and that no node takes any more.
func (e evidence) refusedCredentials(nodes []cluster.NodeID) (refused []string) {
	for _, id := range nodes {
		switch last, _ := e.Matrix.Latest(id); {
		case last == nil:
		case e.State.Revoked().Covers(last.Credential):
			refused = append(refused, "the revoked credential of "+e.State.Name(id))
		case last.Expires != 0 && last.Expires <= time.Now().Unix():
			refused = append(refused, "the expired credential of "+e.State.Name(id))
		}
	}
	return refused
}

func (e evidence) describeVerdict(v policy.Verdict) Verdict {
	return Verdict{Fault: e.describeFault(v.Verdict), Epoch: v.Epoch, Since: time.Unix(0, v.Wall).UTC(), Reason: v.Reason,
		Volumes: first(v.Volumes), VolumeCount: len(v.Volumes), MovesInSeconds: v.MovesIn.Seconds(), Held: e.describeHold(v.Verdict)}
}

func (e evidence) describeHold(v cluster.Verdict) string {
	if v.Kind != cluster.VerdictAmbiguous || len(v.Servers) == 0 {
		return ""
	}
	return fmt.Sprintf("No gateway is fenced for these cuts, and no data moves to %s, or away for them unless you approve the rack.",
		words.Ranges(e.State.Names(v.Servers)))
}

func (e evidence) describeSettling(p verdict.Pending) Settling {
	return Settling{e.describeFault(p.Verdict), p.Left.Seconds(), e.State.Settings().Window.Seconds()}
}

func (e evidence) describeWait(w policy.Wait) Wait {
	wait := Wait{Node: e.State.Name(w.Server), For: e.State.Name(w.For), Units: len(w.Units), Reason: w.Sentence}
	if w.Absent || w.GiveUp {
		wait.Command = "causeway node disk-lost " + wait.For
	} else if w.Gateway {
		wait.Command = "causeway node remove " + wait.For
	} else if w.Manager != "" {
		wait.For, wait.Command = w.Manager, ReleaseManagersCommand
	} else if w.Offer != 0 {
		wait.Command = "causeway node accept-loss " + e.State.Name(w.Offer)
	}
	return wait
}

func (e evidence) pendingFences(fences []policy.Fence) []PendingFence {
	pending := []PendingFence{}
	for _, f := range fences {
		if f.Pending == 0 {
			continue
		}
		var behind []cluster.NodeID
		for _, n := range e.State.Nodes() {
			if report, _ := e.Matrix.Latest(n.ID); e.State.Load(n.ID).Copies > 0 && (report == nil || report.Applied < f.Epoch) {
				behind = append(behind, n.ID)
			}
		}
		pending = append(pending, PendingFence{e.State.Name(f.Gateway), f.Epoch, f.Pending, sortedNames(e.State, behind)})
	}
	return pending
}

func (e evidence) oneCopy() []OneCopy {
	units := slices.DeleteFunc(e.State.Degraded(), func(u *placement.Unit) bool { return u.Lost })
	return each(first(units), func(u *placement.Unit) OneCopy {
		return OneCopy{volumeName(e.State, u.ID), u.ID.Index(), e.State.Name(u.Primary), e.State.List(u.StaleCopies()),
			describeUnit(e.State, &u.Unit).SecondDisk()}
	})
}
