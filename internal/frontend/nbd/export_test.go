package nbd

import (
	"fmt"

	"causeway/internal/frontend"
)

// HasAllMemory takes the whole of each pool, if it is free.
func (s *Server) HasAllMemory() bool {
	m := s.memory
	return m.reserve.TryAcquire(reserveBytes) && m.shared.TryAcquire(sharedBytes) && m.lone.TryAcquire(loneBytes)
}

// ProcessWithID names a process as earlier releases did in their files.
func ProcessWithID(pid int32) frontend.Process {
	return frontend.Process(fmt.Sprintf("pid %d, started at tick %s", pid, startTime(pid)))
}

var NameProcess = nameProcess
