package admin

import (
	"context"
	"fmt"
	"slices"

	"causeway/internal/cluster"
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

// relief is a unit's dropped copy, and the deputy whose log it may take.
type relief struct {
	by           cluster.NodeID
	copy, deputy string
	// copyIsMute is set if the copy's release is too old to say whether it can take more.
	deputyAway, copyIsMute bool
	// awaited means that the copy is a restarted primary, which has itself said that it waits for the log.
	awaited bool
	// unoffered means that the log is closed, and that the copy has yet to be told of it.
	unoffered bool
}

// withoutReliefs leaves out the units for which accepting a server's copy may give up writes that a log can still supply.
// refusal tells of one of those, if there are any.
func (s *Service) withoutReliefs(ctx context.Context, server string, risks []Risk) (rest []Risk, refusal error) {
	spares := s.askSpares(ctx, server, risks)
	reliefs, units := map[cluster.UnitID]relief{}, map[cluster.NodeID][]cluster.UnitID{}
	s.manager.Inspect(func(e manager.Evidence) {
		accepted := e.State.Named(server)
		if e.Planner == nil {
			refusal = manager.ErrNotLeader
			return
		}
		for _, r := range risks {
			u := e.State.Unit(r.Unit)
			if u == nil || accepted == nil {
				continue
			}
			if accepted.ID == u.Primary && e.Planner.AwaitsUnreachedDeputy(u) { // it finds out whether its disk is old only from the deputy
				reliefs[u.ID] = relief{copy: accepted.Name, deputy: e.State.Name(u.Deputy.Server), deputyAway: true, awaited: true}
				continue
			}
			log := e.State.LogToTake(u)
			if log == nil || !u.MayLackLogged(accepted.ID) {
				continue
			}
			if spare, answered := spares[u.ID]; answered && e.State.SpareHasLogged(u, accepted.ID, spare.Head, log) {
				continue
			}
			primaryServes := u.LeftWithout(e.State.NotWorking()) == placement.CurrentCopyLeft && !e.Planner.Absent(e.State.Node(u.Primary))
			if primaryServes && u.QuarantinedOn(accepted.ID) != nil {
				continue // going back sets the primary's copy aside, with every write
			}
			dropped, deputy := e.State.Node(u.Secondary), e.State.Node(log.Server)
			reliefs[u.ID] = relief{by: dropped.ID, copy: dropped.Name, deputy: deputy.Name, deputyAway: e.Planner.Absent(deputy),
				copyIsMute: dropped.Release.Newest < 9, unoffered: log != u.Deputy}
			units[u.Secondary] = append(units[u.Secondary], u.ID)
		}
	})
	if refusal != nil {
		return nil, refusal
	}
	copies := s.manager.HoldingsOfEach(ctx, units)
	rest = slices.DeleteFunc(slices.Clone(risks), func(r Risk) bool {
		of, asked := reliefs[r.Unit]
		held, answered := copies[of.by][r.Unit]
		mayGain := held.TakesLog || of.unoffered || asked && (!answered || of.copyIsMute)
		if mayGain {
			refusal = of.refusal(r.Unit, answered || of.awaited)
		}
		return mayGain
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
