package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/link"
)

// answerHint passes on a gateway's hints that some units' primaries are silent or stalled.
func (s *Server) answerHint(_ context.Context, _ cluster.Identity, hint wire.FailoverHint) (struct{}, wire.Code) {
	toCheck := map[cluster.NodeID][]cluster.UnitID{}
	for i, id := range append(hint.Silent, hint.Stalled...) {
		s.withUnit(id, func(r *replica.Replica) {
			if primary := r.Hint(time.Now(), i >= len(hint.Silent)); primary != 0 {
				toCheck[primary] = append(toCheck[primary], id)
			}
		})
	}
	for primary, ids := range toCheck {
		s.spawn(func() { s.checkStalls(primary, ids) })
	}
	return struct{}{}, wire.OK
}

// checkStalls asks a primary which of some units it serves.
func (s *Server) checkStalls(primary cluster.NodeID, ids []cluster.UnitID) {
	ctx, cancel := context.WithTimeout(s.ctx, s.settings().StallAfter)
	defer cancel()
	served, err := link.Ask[[]cluster.UnitID, []cluster.UnitID](ctx, s.partner(primary).main, wire.KindServes, ids)
	slices.Sort(served)
	for _, id := range ids {
		_, serves := slices.BinarySearch(served, id)
		s.withUnit(id, func(r *replica.Replica) { r.Checked(time.Now(), primary, !serves && !errors.Is(err, context.Canceled)) })
	}
}

func (s *Server) answerServes(_ context.Context, _ cluster.Identity, ids []cluster.UnitID) ([]cluster.UnitID, wire.Code) {
	return slices.DeleteFunc(ids, func(id cluster.UnitID) bool {
		u := s.unit(id)
		return u == nil || !get(u, (*replica.Replica).Serving) || s.watchdog.diskStalled.Load() || s.store.Usage().Failed
	}), wire.OK
}
