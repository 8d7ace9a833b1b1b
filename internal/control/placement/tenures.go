package placement

import (
	"slices"

	"causeway/internal/cluster"
)

// tenures returns those that have begun for a gateway. A change of settings may be the one that raises the level.
func (s *State) tenures(c *changed, afterGap bool) (begun map[cluster.VolumeID]cluster.Tenure) {
	if s.Level() < 8 {
		return nil
	}
	ids := slices.Concat(c.volumes, c.owners)
	if c.settings || afterGap {
		for _, v := range s.p.Volumes {
			ids = append(ids, v.ID)
		}
	}
	for _, id := range ids {
		v := s.volumes[id]
		if v == nil || v.Trash != nil {
			continue
		}
		tenure := cluster.Tenure{Shared: v.Shared, Fence: v.Ownership.Required}
		if owner := v.Ownership.Owner; owner != nil {
			tenure.Owner = owner.Generation
		}
		if begun == nil {
			begun = map[cluster.VolumeID]cluster.Tenure{}
		}
		begun[id] = tenure
	}
	return begun
}
