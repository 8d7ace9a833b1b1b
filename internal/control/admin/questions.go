package admin

import (
	"context"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/iqn"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
	"causeway/internal/control/policy"
	"causeway/internal/control/wording"
)

func (s *Service) handleQuestions() {
	handle(s, opStatus, s.status)
	s.handleMissing()
	handle(s, opAbsentees, s.absentees)
	handle(s, opIncidents, s.incidents)
	handle(s, opCapacity, s.capacity)
	handle(s, opTop, s.top)
	handle(s, opTraffic, s.traffic)
	handle(s, opUnreadyPartners, s.unreadyPartners)
	handle(s, opSilent, s.silentServers)
	inspect(s, opMatrix, describeMatrix)
	inspect(s, opNodes, func(e evidence, _ none) ([]Node, error) { return describeNodes(e), nil })
	handleLarge(s, opVolumes, s.listVolumes)
	handleLarge(s, opVolume, s.showVolume)
	handleLarge(s, opUsage, s.usage)
	handle(s, opUnfencedUnits, s.unfencedUnits)
	handleLarge(s, opPlacement, inspecting(s, listUnits))
	handleLarge(s, opNotableUnits, inspecting(s, listNotableUnits))
	view(s, opDecisions, listDecisions)
	inspect(s, opExplain, explainInFull)
	view(s, opSettings, listSettings)
	handle(s, opBackup, s.backup)
}

// backup holds the signing key, so it is never given on an old view: that may lack the caller's revocation.
func (s *Service) backup(_ context.Context, c Call, _ none) (b Backup, _ error) {
	switch {
	case c.stale:
		return b, manager.ErrNotLeader
	case s.manager.Restoring() != "":
		return b, errorf(Refused, "the managers are being restored, and their log is out of date: take a backup after `causeway managers finish-restore`")
	}
	b.Data, b.Epoch = s.manager.Backup()
	return b, nil
}

// view answers a question from the log's state. The answer is encoded after the lock is released.
func view[Args, Result any](s *Service, o op[Args, Result], f func(*placement.State, Args) (Result, error)) {
	handle(s, o, func(_ context.Context, _ Call, args Args) (result Result, err error) {
		s.manager.Survey(func(state *placement.State) { result, err = f(state, args) })
		return result, err
	})
}

// evidence is what a manager knows, and whether it failed to reach a leader.
type evidence struct {
	manager.Evidence
	stale bool
}

// inspect is view for a question that also needs the nodes' reports.
func inspect[Args, Result any](s *Service, o op[Args, Result], f func(evidence, Args) (Result, error)) {
	handle(s, o, inspecting(s, f))
}

func inspecting[Args, Result any](s *Service, f func(evidence, Args) (Result, error)) func(context.Context, Call, Args) (Result, error) {
	return func(_ context.Context, c Call, args Args) (result Result, err error) {
		s.manager.Inspect(func(e manager.Evidence) { result, err = f(evidence{e, c.stale}, args) })
		return result, err
	}
}

func findVolume(state *placement.State, name string) (cluster.Volume, error) {
	if v := state.VolumeNamed(name); v != nil {
		return *v, nil
	}
	return cluster.Volume{}, errorf(NotFound, "there is no volume %q: see `causeway volume list`", name)
}

func findServer(state *placement.State, name string) (cluster.NodeID, error) {
	if n := state.Named(name); n != nil && n.Role == cluster.Server {
		return n.ID, nil
	}
	return 0, errorf(NotFound, "there is no server %q: see `causeway node list`", name)
}

func volumeName(state *placement.State, u cluster.UnitID) string {
	if v := state.Volume(u.Volume()); v != nil {
		return v.Name
	}
	return ""
}

func listVolumes(e evidence, _ none) ([]Volume, error) {
	service := e.serviceByUnit()
	return each(e.State.Volumes(), func(v cluster.Volume) Volume { return describeVolume(e.State, v, service) }), nil
}

func showVolume(e evidence, n named) (Volume, error) {
	v, err := findVolume(e.State, n.Name)
	if err != nil {
		return Volume{}, err
	}
	return describeVolume(e.State, v, e.serviceOf(v.ID)), nil
}

func describeVolume(state *placement.State, v cluster.Volume, service policy.Service) Volume {
	counts := UnitCounts{Total: v.Units()}
	for _, u := range state.UnitsOf(v.ID) {
		copies := state.FewestCopies(u)
		counts.Degraded += one(copies < v.CopyCount())
		counts.TwoOfThree += one(copies < v.CopyCount() && copies > 1)
		counts.OneInReach += one(copies > 1 && service.HasOneInReach(u))
		counts.Moving += one(u.Target != 0 && !u.Paused)
		counts.Paused += one(u.Paused)
		unavailable, unknown := service.Of(u)
		counts.Unavailable += one(unavailable)
		counts.Unknown += one(unknown)
		counts.Full += one(service.Full(u))
		counts.Incomplete += one(state.LacksData(u))
	}
	return Volume{ID: v.ID, Name: v.Name, Size: v.Size, UnitSize: v.UnitSize, Striping: stripingOf(v.Stripe), Limits: limitsOf(&v),
		Parent: state.ParentName(v.Parent), Overruled: state.Overruled(&v),
		Shared: v.Shared, Copies: v.CopyCount(), Snapshots: len(state.SnapshotsOf(v.ID).IDs(cluster.SnapshotReady)),
		IQN: iqn.Target{Volume: v.Name}.String(), ReadOnlyIQN: iqn.Target{Volume: v.Name, ReadOnly: true}.String(),
		Readers: list(v.GivenLists().Readers), Writers: list(v.GivenLists().Writers), Units: counts, Ownership: describeOwnership(state, v.ID, service)}
}

func listUnits(e evidence, n named) ([]Unit, error)        { return describeUnits(e, n, true) }
func listNotableUnits(e evidence, n named) ([]Unit, error) { return describeUnits(e, n, false) }

func describeUnits(e evidence, n named, all bool) ([]Unit, error) {
	if n.Name == "" {
		return describeUnitsOf(e.State, e.State.Volumes(), e.serviceByUnit(), all), nil
	}
	v, err := findVolume(e.State, n.Name)
	if err != nil {
		return nil, err
	}
	return describeUnitsOf(e.State, []cluster.Volume{v}, e.serviceOf(v.ID), all), nil
}

func describeUnitsOf(state *placement.State, volumes []cluster.Volume, service policy.Service, all bool) []Unit {
	units := []Unit{}
	for _, v := range volumes {
		for _, u := range state.UnitsOf(v.ID) {
			degraded := u.CurrentCount() < v.CopyCount()
			unavailable, unknown := service.Of(u)
			copies := state.FewestCopies(u)
			notable := copies < v.CopyCount() || unavailable && !unknown || u.Lost || u.Target != 0
			if !all && !notable {
				continue
			}
			unit := describeUnit(state, &u.Unit)
			unit.Degraded, unit.Unavailable, unit.Unknown = degraded, unavailable, unknown
			if copies < min(u.CurrentCount(), v.CopyCount()) {
				unit.InheritedCurrent = copies
			}
			units = append(units, unit)
		}
	}
	return units
}

func describeUnit(state *placement.State, u *cluster.Unit) Unit {
	copies := state.Names(u.Copies())
	var deputy, offered string
	if u.HasDeputy() && u.Deputy.MayBeShort {
		offered = state.Name(u.Deputy.Server)
	} else if u.HasDeputy() {
		deputy = state.Name(u.Deputy.Server)
	}
	return Unit{Volume: volumeName(state, u.ID), Index: u.ID.Index(), Epoch: u.Epoch, Copies: copies, Current: u.CurrentCount(),
		Deputy: deputy, DeputyOnlyRepairs: u.HasDeputy() && u.Deputy.OnlyRepairs, OfferedLog: offered,
		Degraded: !u.AllCurrent(), Lost: u.Lost, MovingTo: state.Name(u.Target), Leaving: state.Name(u.Leaving), Paused: u.Paused,
		Incomplete: u.Incomplete, Aside: each(u.Quarantined, func(a cluster.QuarantinedCopy) string { return state.Name(a.Server) })}
}

func listDecisions(state *placement.State, f DecisionFilter) ([]Decision, error) {
	find := state.LastingDecisions
	if f.All || f.Changes {
		find = state.Decisions
	}
	decisions := find(f.Since)
	if f.Last > 0 {
		decisions = decisions[max(0, len(decisions)-f.Last):]
	}
	return each(decisions, func(d *placement.Decision) Decision { return describeDecision(state, d, f.Changes) }), nil
}

func describeDecision(state *placement.State, d *placement.Decision, changes bool) Decision {
	described := Decision{Epoch: d.Epoch, Time: d.Time(), Verdict: d.Verdict, Action: string(d.Action), Reason: wording.Reason(d),
		Servers: list(d.Servers), Gateways: list(d.Gateways), Rack: d.Rack, Volumes: list(d.Volumes),
		Operator: d.Operator, UnitCount: len(d.Units)}
	if changes {
		described.Changes = each(d.Units, func(t placement.Touched) Change {
			u := cluster.Unit{ID: t.Unit, Epoch: d.Epoch, Primary: t.Primary, Secondary: t.Secondary, Further: t.Further, FurtherCurrent: t.FurtherCurrent,
				Degraded: t.Degraded, Lost: t.Lost, Target: t.Target, Paused: t.Paused}
			if t.Deputy != 0 {
				u.Deputy = &cluster.Deputy{Server: t.Deputy, MayBeShort: t.LogOffered}
			}
			return Change{describeUnit(state, &u), t.Unit, string(t.Started), string(t.Finished)}
		})
	}
	return described
}

// explainInFull also names all the volumes of a verdict that stands. The log has only some.
func explainInFull(e evidence, at Done) (Explanation, error) {
	explained, err := explain(e.State, at)
	for _, v := range e.State.Verdicts() {
		if v.Epoch == at.Epoch && e.Planner != nil {
			all := slices.Concat(explained.Volumes, e.Planner.VolumesOf(v))
			slices.Sort(all)
			explained.Volumes = list(slices.Compact(all))
		}
	}
	return explained, err
}

func explain(state *placement.State, at Done) (Explanation, error) {
	d := state.Decision(at.Epoch)
	switch {
	case at.Epoch > state.Epoch():
		return Explanation{}, errorf(NotFound, "epoch %d has not happened; the latest is %d: see `causeway decisions`", at.Epoch, state.Epoch())
	case d == nil:
		return Explanation{}, errorf(NotFound, "the log keeps no decision for epoch %d: `causeway decisions` lists those that it does", at.Epoch)
	}
	return Explanation{describeDecision(state, d, true), list(wording.Evidence(d)), list(wording.Alternatives(d))}, nil
}

func listSettings(state *placement.State, _ none) ([]Setting, error) {
	defaults := cluster.DefaultSettings().List()
	return each(state.Settings().List(), func(s cluster.Setting) Setting {
		i := slices.IndexFunc(defaults, func(d cluster.Setting) bool { return d.Name == s.Name })
		return Setting{s.Name, s.Value, defaults[i].Value, s.Help}
	}), nil
}
