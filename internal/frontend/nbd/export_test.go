package nbd

// HasAllMemory takes the whole of each pool, if it is free.
func (s *Server) HasAllMemory() bool {
	m := s.memory
	return m.reserve.TryAcquire(reserveBytes) && m.shared.TryAcquire(sharedBytes) && m.lone.TryAcquire(loneBytes)
}

var ProcessWithID = processWithID
