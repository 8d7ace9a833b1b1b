package store

import "causeway/internal/cluster"

// Stored returns how many bytes of a unit are not holes.
func (s *Store) Stored(id cluster.UnitID) (bytes int64) {
	s.index.mu.RLock()
	defer s.index.mu.RUnlock()
	if u := s.index.units[id]; u != nil {
		for _, r := range u.regions {
			bytes += r.blocks * blockSize
		}
	}
	return bytes
}
