package nbd

import "log/slog"

// SetMemory replaces the pools, before Serve.
func (s *Server) SetMemory(reserve, shared int64) {
	s.memory = newMemory(reserve, shared, slog.New(slog.DiscardHandler))
}

// HasMemory takes this much from the pools, if they have it.
func (s *Server) HasMemory(reserve, shared int64) bool {
	return s.memory.reserve.TryAcquire(reserve) && s.memory.shared.TryAcquire(shared)
}

// PoolSize is the real size of each pool.
const PoolSize = reserveBytes
