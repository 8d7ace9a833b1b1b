package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// nudgeLasts outlives the gap between a gateway's nudges.
const nudgeLasts = 300 * time.Millisecond

// answerNudge makes a secondary look for its primary, which it otherwise has no
// cause to. A gateway's word alone gives up no copy: the secondary must find the
// primary silent for itself, or hear from it that it does not serve.
func (s *Server) answerNudge(_ context.Context, _ cluster.Identity, nudge wire.Nudge) (struct{}, wire.Code) {
	until := time.Now().Add(nudgeLasts)
	stalled := map[*partner][]cluster.UnitID{}
	for i, id := range append(nudge.Silent, nudge.Stalled...) {
		s.asSecondary(id, func(u *unit, primary *partner) {
			primary.main.Probe()
			u.nudgedUntil = until
			if i >= len(nudge.Silent) && !u.checkingStall {
				u.checkingStall = true
				stalled[primary] = append(stalled[primary], id)
			}
		})
	}
	for primary, ids := range stalled {
		s.spawn(func() { s.checkStalls(primary, ids) })
	}
	return struct{}{}, wire.OK
}

// asSecondary calls f and steps the unit, if this server is its secondary.
func (s *Server) asSecondary(id cluster.UnitID, f func(u *unit, primary *partner)) {
	if u := s.unit(id); u != nil {
		u.mu.Lock()
		defer u.unlock()
		if primary := s.partner(u.rec.Primary); primary != nil && u.rec.Secondary == s.id {
			f(u, primary)
			u.step()
		}
	}
}

// checkStalls believes a gateway about the units that their primary does not claim to serve.
func (s *Server) checkStalls(primary *partner, ids []cluster.UnitID) {
	ctx, cancel := context.WithTimeout(s.ctx, s.settings().StallAfter)
	defer cancel()
	served, err := link.Ask[[]cluster.UnitID, []cluster.UnitID](ctx, primary.main, wire.KindServes, ids)
	slices.Sort(served)
	for _, id := range ids {
		if u := s.unit(id); u != nil {
			u.mu.Lock()
			u.checkingStall = false
			u.unlock()
		}
		s.asSecondary(id, func(u *unit, now *partner) {
			if _, serves := slices.BinarySearch(served, id); !serves && now == primary && !errors.Is(err, context.Canceled) {
				u.stalledUntil = time.Now().Add(nudgeLasts)
			}
		})
	}
}

func (s *Server) answerServes(_ context.Context, _ cluster.Identity, ids []cluster.UnitID) ([]cluster.UnitID, wire.Code) {
	return slices.DeleteFunc(ids, func(id cluster.UnitID) bool {
		u := s.unit(id)
		if u == nil {
			return true
		}
		u.mu.Lock()
		defer u.unlock()
		return !u.serving() || s.watchdog.diskStalled.Load() || s.store.Usage().Failed
	}), wire.OK
}
