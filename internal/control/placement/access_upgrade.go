package placement

import (
	"fmt"
	"slices"

	"causeway/internal/cluster"
)

// Below level 7, a member of both a group of readers and a group of writers could write. The upgrade takes that right, and gives none.

// relistedAt7 returns the volumes whose lists level 7 changes, as it has them.
func (s *State) relistedAt7() (changed []cluster.Volume) {
	for _, v := range s.p.Volumes {
		next := v.Volume
		if v.Given != nil && groupTable(s.p.Groups.All).give(&next, *v.Given, 7) == nil && !slices.Equal(next.Writers, v.Writers) {
			changed = append(changed, next)
		}
	}
	return changed
}

// checkDemotions refuses the entry that raises level 6, while that would cut a writer off.
func (s *State) checkDemotions() error {
	var cut []string
	for _, next := range s.relistedAt7() {
		cut = append(cut, s.describeCut(s.volumes[next.ID], &next)...)
	}
	if len(cut) == 0 {
		return nil
	}
	return fmt.Errorf("unmount, or keep each writer with `causeway volume access VOLUME --add-writer NAME`, "+
		"since at level 7 a group of readers would cut off %s", firstFew(cut))
}

func (t *txn) demoteGroupsOfReaders() {
	for _, next := range t.relistedAt7() {
		t.relist(next)
	}
}
