package admin

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// findOrphan asks the primaries of a volume that is in service whether it is a clone that lacks its parent. It returns nil if not.
func (s *Service) findOrphan(ctx context.Context, r Recovery) (*placement.Orphan, error) {
	orphan, byPrimary := &placement.Orphan{ParentEnds: map[int]int64{}}, map[string][]cluster.UnitID{}
	s.manager.View(func(state *placement.State) {
		v := state.VolumeNamed(r.Name)
		namesParent := r.Parent != "" && r.Parent != "lost"
		if !namesParent || v == nil || v.SizesUnknown || v.Inherited != 0 {
			return
		}
		orphan.Volume = v.ID
		for _, u := range state.UnitsOf(v.ID) {
			primary := state.Name(u.Primary)
			byPrimary[primary] = append(byPrimary[primary], u.ID)
		}
	})
	var found *placement.Orphan
	for primary, units := range byPrimary {
		held, err := s.manager.Holdings(ctx, primary, units)
		if err != nil {
			return nil, err
		}
		for id, h := range held {
			if h.Inherited != 0 || !h.Empty {
				orphan.ParentEnds[id.Index()] = h.Inherited
			}
			if h.Inherits {
				found = orphan
			}
		}
	}
	return found, nil
}
