package store

import "causeway/internal/cluster"

// Backed returns the blocks of a chunk that a write needs no new space for.
func (s *Store) Backed(id cluster.UnitID, chunk int64) Mask {
	c := s.index.lookup(id, chunk)
	return c.backed()
}

// Stored returns how many bytes of a unit have data.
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
