package server

import (
	"causeway/internal/cluster"
	"causeway/internal/wire"
)

// holdings lists what the disk holds, for managers that have lost their log.
func (s *Server) holdings() []wire.Holding {
	var all []wire.Holding
	for _, id := range s.store.Units() {
		head, table := s.store.State(id)
		all = append(all, wire.Holding{Unit: id, Head: head, Empty: len(s.store.Regions(id)) == 0, Generation: table.Highest()})
	}
	return all
}

// written returns the last epoch in which each unit took a write, and the highest of those.
func (s *Server) written() (byUnit map[cluster.UnitID]cluster.Epoch, highest cluster.Epoch) {
	byUnit = map[cluster.UnitID]cluster.Epoch{}
	for _, id := range s.store.Units() {
		head, _ := s.store.State(id)
		byUnit[id], highest = head.Epoch, max(highest, head.Epoch)
	}
	return byUnit, highest
}
