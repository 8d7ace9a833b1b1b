package server

import (
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// inherits reports whether a copy leaves any block to a parent.
func (s *Server) inherits(id cluster.UnitID) bool {
	end := s.store.Layers(id).Inherited
	first, err := s.firstInherited(id, 0, end, 0)
	return err == nil && first < end
}

// firstInherited returns the first offset in a range that a copy leaves to its parent, or else to. It passes over the chunks that were lost.
func (s *Server) firstInherited(id cluster.UnitID, from, to, lostEnd int64) (int64, error) {
	for chunk := from / cluster.ChunkSize; chunk*cluster.ChunkSize < to; chunk++ {
		covered, _, err := s.store.Written(id, 0, cluster.Bottom, chunk)
		if err != nil {
			return 0, err
		}
		start, inherited := chunk*cluster.ChunkSize, store.Inherited(to, chunk, covered)
		lost := covered.Empty() && start < lostEnd
		if !inherited.Empty() && !lost {
			first, _ := inherited.Bounds()
			return start + int64(first)*cluster.BlockSize, nil
		}
	}
	return to, nil
}

// noteUnknownParent says how far a copy's parent reaches, if its record has none.
func (s *Server) noteUnknownParent(h *wire.Holding) {
	s.mu.RLock()
	u := s.units[h.Unit]
	s.mu.RUnlock()
	if u != nil && u.record().Inherited == 0 {
		h.Inherited, h.Inherits = s.store.Layers(h.Unit).Inherited, s.inherits(h.Unit)
	}
}
