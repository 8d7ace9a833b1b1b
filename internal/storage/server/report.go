package server

import (
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
)

// written returns the last epoch in which each unit took a write, and the highest of those.
func (s *Server) written() (byUnit map[cluster.UnitID]cluster.Epoch, highest cluster.Epoch) {
	byUnit = map[cluster.UnitID]cluster.Epoch{}
	for _, id := range s.store.Units() {
		head, _ := s.store.State(id)
		byUnit[id], highest = head.Epoch, max(highest, head.Epoch)
	}
	return byUnit, highest
}

// status is this server's part of its reports.
func (s *Server) status() wire.Status {
	usage := s.store.Usage()
	status := wire.Status{Used: usage.Used, Capacity: usage.Capacity, Full: usage.Full, DiskFailed: usage.Failed, Missing: s.shortfalls()}
	for _, u := range s.allUnits() {
		u.mu.Lock()
		if g := u.writers.Highest(); writers.Overtakable(g) { // another would hide these
			status.Generation = max(status.Generation, g)
		}
		if floor, ok := u.unlogged(); ok {
			status.Floors = append(status.Floors, floor)
		}
		if wait, ok := u.waitsFor(); ok {
			status.Waits = append(status.Waits, wait)
		}
		for _, f := range u.followers {
			if f.copy != nil && !f.required {
				status.Copies = append(status.Copies, f.progress())
			}
		}
		u.unlock()
	}
	return status
}

// partnerIDs lists the servers that share a unit with this one.
func (s *Server) partnerIDs() []cluster.NodeID {
	ids := map[cluster.NodeID]bool{}
	for _, u := range s.allUnits() {
		u.mu.Lock()
		if u.rec.Primary == s.id || u.rec.Secondary == s.id {
			ids[u.other()] = true
		}
		u.unlock()
	}
	return slices.Sorted(maps.Keys(ids))
}
