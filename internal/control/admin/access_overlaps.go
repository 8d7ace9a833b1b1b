package admin

import (
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// Admission says that a name or network keeps a right by another entry than the one that a command changed.
type Admission struct {
	Volume string `json:"volume"`
	Client string `json:"client"`
	// By is that entry.
	By string `json:"by"`
	// From, if set, is the network from which a name must connect. Others may let it in too.
	From  string `json:"from,omitempty"`
	Write bool   `json:"write"`
}

func (a Admission) String() string {
	right := "read"
	if a.Write {
		right = "write to"
	}
	return fmt.Sprintf("%s can %s %s %s", a.Client, right, a.Volume, placement.Admission(a).Means())
}

func (s *Service) stillAdmitted(volumes []cluster.VolumeID, removed, readers []string) (still []Admission) {
	s.manager.View(func(state *placement.State) {
		for _, a := range state.StillAdmitted(volumes, removed, readers) {
			still = append(still, Admission(a))
		}
	})
	return still
}

// dropped returns the old entries that the new ones lack.
func dropped(old, next []string) []string {
	next = slices.Sorted(slices.Values(next))
	return slices.DeleteFunc(slices.Clone(old), func(entry string) bool {
		_, kept := slices.BinarySearch(next, entry)
		return kept
	})
}
