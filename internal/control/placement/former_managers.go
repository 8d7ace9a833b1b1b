package placement

import (
	"slices"

	"causeway/internal/cluster"
)

// Operators' files may still list a removed manager, which must not pass for another cluster's.
// The Raft roster remembers such managers too, but a restore begins a new roster, and keeps only this state.

// keptFormerManagers bounds the list.
const keptFormerManagers = 64

// FormerManagers returns the latest managers to have been removed, or replaced by a restore.
func (s *State) FormerManagers() []string { return s.p.FormerManagers }

func (t *txn) noteFormerManagers(next []cluster.Address) {
	if t.before(9) {
		return
	}
	former := slices.Clone(t.p.FormerManagers)
	for _, a := range t.p.Managers {
		former = append(former, a.Name)
	}
	former = slices.DeleteFunc(former, func(name string) bool {
		return slices.ContainsFunc(next, func(a cluster.Address) bool { return a.Name == name })
	})
	t.p.FormerManagers = append([]string(nil), former[max(0, len(former)-keptFormerManagers):]...)
}
