package admin

import (
	"context"
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/manager"
)

// An accepted loss ends a deputy's term, and with it the writes that only its log has.
// So none is accepted while the dropped copy says that it can still take some from a deputy that may answer.

func (s *Service) stuckRisks(ctx context.Context, c Call, n named) ([]Risk, error) {
	risks, _, err := s.risks(ctx, c, n.Name, stuck)
	if err != nil {
		return nil, err
	}
	rest, refusal := s.withoutReliefs(ctx, risks)
	if len(rest) > 0 {
		return rest, nil
	}
	return rest, refusal
}

func (s *Service) acceptLoss(ctx context.Context, c Call, a acceptance) (Done, error) {
	if !s.repeated(c) {
		if _, refusal := s.withoutReliefs(ctx, s.unchanged(a.Risks)); refusal != nil {
			return Done{}, refusal
		}
	}
	return s.accept(ctx, c, a, stuck)
}

// withoutReliefs leaves out the units whose dropped copies are taking a deputy's log. refusal tells of one of those, if there are any.
func (s *Service) withoutReliefs(ctx context.Context, risks []Risk) (rest []Risk, refusal error) {
	type relief struct {
		by           cluster.NodeID
		copy, deputy string
	}
	reliefs, units := map[cluster.UnitID]relief{}, map[cluster.NodeID][]cluster.UnitID{}
	s.manager.Inspect(func(e manager.Evidence) {
		if e.Planner == nil {
			refusal = manager.ErrNotLeader
			return
		}
		for _, r := range risks {
			if u := e.State.Unit(r.Unit); u != nil && e.Planner.DeputyMayAnswer(u) && !e.State.Node(u.Secondary).Down {
				reliefs[u.ID] = relief{u.Secondary, e.State.Name(u.Secondary), e.State.Name(u.Deputy.Server)}
				units[u.Secondary] = append(units[u.Secondary], u.ID)
			}
		}
	})
	if refusal != nil {
		return nil, refusal
	}
	copies := s.manager.HoldingsOfEach(ctx, units)
	rest = slices.DeleteFunc(slices.Clone(risks), func(r Risk) bool {
		of, asked := reliefs[r.Unit]
		held, answered := copies[of.by][r.Unit]
		mayGain := held.TakesLog || asked && !answered
		if mayGain {
			refusal = fmt.Errorf("%s can still take the latest writes of unit %s from the log of %s, so nothing was done: "+
				"wait for that, or stop %[3]s to give those writes up", of.copy, r.Unit, of.deputy)
		}
		return mayGain
	})
	return rest, refusal
}
