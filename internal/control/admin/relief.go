package admin

import (
	"context"
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

// Accepting a copy ends a deputy's term, and with it the writes that only its log has. So none is accepted while that log
// may serve, unless the dropped copy answers that it can take no more of it. Silence does not show that.

func (s *Service) stuckRisks(ctx context.Context, c Call, n named) ([]Risk, error) {
	risks, _, err := s.risks(ctx, c, n.Name, stuck)
	if err != nil {
		return nil, err
	}
	rest, refusal := s.withoutReliefs(ctx, n.Name, risks)
	if len(rest) > 0 {
		return rest, nil
	}
	return rest, refusal
}

func (s *Service) acceptLoss(ctx context.Context, c Call, a acceptance) (Done, error) {
	if err := s.guardLogs(ctx, c, a); err != nil {
		return Done{}, err
	}
	return s.accept(ctx, c, a, stuck)
}

func (s *Service) guardLogs(ctx context.Context, c Call, a acceptance) (refusal error) {
	if !s.repeated(c) {
		_, refusal = s.withoutReliefs(ctx, a.Name, s.unchanged(a.Risks))
	}
	return refusal
}

// relief is a copy, and the deputy whose log it may take. That is the dropped copy, or the primary's on an old disk.
type relief struct {
	by           cluster.NodeID
	copy, deputy string
	// copyIsMute is set if the copy's release is too old to say whether it can take more.
	deputyAway, copyIsMute bool
	// awaited means that the copy is a restarted primary, which has itself said that it waits for the log.
	awaited bool
	// unoffered means that the log is closed, and that the copy has yet to be told of it.
	unoffered bool
	isPrimary bool
}

// reliefsOf returns what accepting a server's copy of a unit would end.
func reliefsOf(e manager.Evidence, u *placement.Unit, accepted *placement.Node, spares map[cluster.UnitID]wire.Holding) (reliefs []relief) {
	if accepted.ID == u.Primary && e.Planner.AwaitsUnreachedDeputy(u) { // it finds out whether its disk is old only from the deputy
		return []relief{{copy: accepted.Name, deputy: e.State.Name(u.Deputy.Server), deputyAway: true, awaited: true}}
	}
	primaryServes := u.LeftWithout(e.State.NotWorking()) == placement.CurrentCopyLeft && !e.Planner.Absent(e.State.Node(u.Primary))
	goesBack := primaryServes && u.QuarantinedOn(accepted.ID) != nil // which sets the primary's copy aside, with every write
	if goesBack || !u.MayLackLogged(accepted.ID) {
		return nil
	}
	for _, id := range u.LogTakers() {
		log, taker := e.State.LogToTake(u, id), e.State.Node(id)
		if log == nil || id == u.Primary && id != accepted.ID {
			continue
		}
		if spare, answered := spares[u.ID]; answered && e.State.SpareHasLogged(u, accepted.ID, spare.Head, log) {
			continue
		}
		deputy := e.State.Node(log.Server)
		reliefs = append(reliefs, relief{by: id, copy: taker.Name, deputy: deputy.Name, deputyAway: e.Planner.Absent(deputy),
			copyIsMute: taker.Release.Newest < 9 && id != u.Primary, unoffered: log != u.Deputy, isPrimary: id == u.Primary})
	}
	return reliefs
}

// mayGain takes the copy's answer, if it gave one.
func (r relief) mayGain(held wire.Holding, answered bool) bool {
	isEmptied := r.isPrimary && held.Head == cluster.Head{} && !held.Mixed
	return !answered || !isEmptied && (held.TakesLog || r.copyIsMute || r.unoffered)
}

// withoutReliefs leaves out the units for which accepting a server's copy may give up writes that a log can still supply.
// refusal tells of one of those, if there are any.
func (s *Service) withoutReliefs(ctx context.Context, server string, risks []Risk) (rest []Risk, refusal error) {
	spares := s.askSpares(ctx, server, risks)
	reliefs, units := map[cluster.UnitID][]relief{}, map[cluster.NodeID][]cluster.UnitID{}
	s.manager.Inspect(func(e manager.Evidence) {
		accepted := e.State.Named(server)
		if e.Planner == nil {
			refusal = manager.ErrNotLeader
			return
		}
		for _, r := range risks {
			if u := e.State.Unit(r.Unit); u != nil && accepted != nil {
				reliefs[u.ID] = reliefsOf(e, u, accepted, spares)
			}
			for _, of := range reliefs[r.Unit] {
				if !of.awaited {
					units[of.by] = append(units[of.by], r.Unit)
				}
			}
		}
	})
	if refusal != nil {
		return nil, refusal
	}
	copies := s.manager.HoldingsOfEach(ctx, units)
	rest = slices.DeleteFunc(slices.Clone(risks), func(r Risk) bool {
		for _, of := range reliefs[r.Unit] {
			if held, answered := copies[of.by][r.Unit]; of.mayGain(held, answered) {
				refusal = of.refusal(r.Unit, answered || of.awaited)
				return true
			}
		}
		return false
	})
	return rest, refusal
}

// askSpares returns what a server holds of those units at risk of which it keeps a spare. It is nil if the server does not answer.
func (s *Service) askSpares(ctx context.Context, server string, risks []Risk) holdings {
	var units []cluster.UnitID
	s.manager.View(func(state *placement.State) {
		for _, r := range risks {
			if u, n := state.Unit(r.Unit), state.Named(server); u != nil && n != nil && slices.Contains(u.Spares(), n.ID) {
				units = append(units, u.ID)
			}
		}
	})
	if len(units) == 0 {
		return nil
	}
	held, _ := s.manager.Holdings(ctx, server, units)
	return held
}

func (r relief) refusal(unit cluster.UnitID, copyAnswers bool) error {
	const orGiveUp = "bring %s back, or if its disk is gone for good, run `causeway node disk-lost %[1]s` first"
	var advice string
	switch {
	case !copyAnswers:
		advice = fmt.Sprintf(orGiveUp, r.copy)
	case r.deputyAway:
		advice = fmt.Sprintf(orGiveUp, r.deputy)
	case r.copyIsMute:
		advice = fmt.Sprintf("see `causeway status`, and upgrade %s, whose release cannot say when it has taken them all", r.copy)
	default:
		advice = fmt.Sprintf("see `causeway status`, or give those writes up with `causeway node disk-lost %s`", r.deputy)
	}
	return fmt.Errorf("%s can still take the latest writes of unit %s from the log of %s, its deputy, so nothing was done: %s", r.copy, unit, r.deputy, advice)
}
