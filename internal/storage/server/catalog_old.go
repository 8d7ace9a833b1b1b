package server

import "causeway/internal/storage/replica"

// predatesNominees reports whether the last release to save a catalog here stored none (replica/nominees_old.go).
func (c *catalog) predatesNominees() bool { return c.found != nil && c.found.Version < 4 }

// awaitOldNominees reports whether that catalog may be replaced: the copies have stored the nominees that it calls for.
func (s *Server) awaitOldNominees() bool {
	if !s.catalog.predatesNominees() {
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
