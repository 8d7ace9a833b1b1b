package server

import "causeway/internal/storage/replica"

// predatesPendingReplicas reports whether the last release to save a catalog here stored none (replica/pending_replicas_old.go).
func (c *catalog) predatesPendingReplicas() bool { return c.found != nil && c.found.Version < 4 }

// awaitOldPendingReplicas reports whether that catalog may be replaced: the copies have stored the pending replicas that it calls for.
func (s *Server) awaitOldPendingReplicas() bool {
	if !s.catalog.predatesPendingReplicas() {
		return true
	}
	for _, u := range s.allUnits() {
		rec := u.record()
		hasLearners := len(rec.Stale) > 0 || rec.Target != 0
		if hasLearners && rec.Current(s.id) && u.await(s.ctx, (*replica.Replica).Barrier) != nil {
			return false
		}
	}
	return true
}
