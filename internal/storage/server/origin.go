package server

import (
	"maps"

	"causeway/internal/cluster"
	"causeway/internal/storage/replica"
)

// Why no record makes a server give up a copy that the log did not have in mind.
//
// A record names a server, and not the copy that it has. Accepting a loss starts a new history, and quarantines
// only the copies that the record then names. A server that was away may have another, perhaps the last with
// the data, and the log may next make it a target or a secondary, and then let it delete.
//
// So each copy remembers the last record that covered it, and the server checks each new record against
// that. If a loss was accepted in between, the copy is a stray until it is set aside or is itself accepted.

// origin is what the last record that covered a copy said. Later ones may be of another history.
type origin struct {
	covered    cluster.Epoch
	incomplete bool
}

// foundOrigin goes by the catalog that this process found. That may be behind, which errs towards keeping.
func (s *Server) foundOrigin(id cluster.UnitID) origin {
	head, _ := s.store.State(id)
	o := origin{covered: head.Epoch, incomplete: s.mayBeIncomplete(id)}
	if found := s.catalog.found; found != nil {
		covered, behind := found.Behind[id]
		if standing := found.Standings[id]; !behind && standing != nil {
			covered = standing.Epoch
		}
		o.covered = max(o.covered, covered)
	}
	return o
}

func (s *Server) mayBeIncomplete(id cluster.UnitID) bool {
	found := s.catalog.found
	switch {
	case found == nil:
		return true
	case found.Standings[id] != nil:
		return found.Standings[id].Incomplete
	}
	return !found.Complete[id]
}

// foundBehind is wire.Join's Behind. A copy that was set aside has no part in its unit's history, whatever it has heard of that.
func (s *Server) foundBehind(written map[cluster.UnitID]cluster.Epoch) map[cluster.UnitID]cluster.Epoch {
	behind := map[cluster.UnitID]cluster.Epoch{}
	if found := s.catalog.found; found != nil {
		maps.Copy(behind, found.Behind)
		for id, standing := range found.Standings {
			if standing.Quarantined {
				behind[id] = written[id]
			}
		}
	}
	return behind
}

// mayHaveReplica reports whether a record that names this server is about the copy that it has, or cannot
// harm that: nothing overwrites a current copy or one that is set aside, nor the primary's of a unit that is lost.
func (s *Server) mayHaveReplica(rec *replica.Record, o origin) bool {
	return rec.Covers(o.covered) || rec.Primary == s.id || rec.Current(s.id) || rec.QuarantinedOn(s.id) != nil || s.blank(rec.ID)
}

// follow brings the copy's origin up to its replica's record, or makes it a stray. The unit is locked.
func (u *unit) follow() {
	s, rec := u.s, u.replica.Record()
	switch quarantined := rec.QuarantinedOn(s.id); {
	case !rec.Holds(s.id):
	case quarantined != nil:
		u.origin = origin{rec.Epoch, quarantined.Incomplete}
	case !s.mayHaveReplica(rec, u.origin):
		u.replica.Remove()
	case !rec.Lost: // the primary of a lost unit may be on any disk
		u.origin = origin{rec.Epoch, rec.Incomplete}
	}
}

// history returns the newest record, and the copy's origin.
func (u *unit) history() (*replica.Record, origin) {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.replica.Record(), u.origin
}

// originOf returns the origin of a copy, whether or not it has a replica.
func (s *Server) originOf(id cluster.UnitID) origin {
	s.mu.RLock()
	u, c := s.units[id], s.strays[id]
	s.mu.RUnlock()
	if u != nil {
		_, c.origin = u.history()
	}
	return c.origin
}
