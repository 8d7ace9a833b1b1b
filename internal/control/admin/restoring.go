package admin

import "causeway/internal/control/placement"

// errRestoring answers a command until a restore has finished. It is no refusal, and the log keeps no note of it.
var errRestoring = Error{Code: Unavailable, Message: placement.ErrRestoring.Error()}

// awaitsRestore reports whether a command cannot be answered yet. A restored log lacks the latest calls until it has read the
// servers' catalogs. So it cannot tell a new call from the repeat of one that has acted, and must not say that nothing changed.
func (s *Service) awaitsRestore(c Call) (awaits bool) {
	switch c.Op {
	case opFinishRestore.name, opAddManager.name, opRemoveManager.name:
		return false
	}
	s.manager.View(func(state *placement.State) { awaits = state.Restoring() })
	return awaits && !s.repeated(c)
}
