package nbd

import (
	"fmt"

	"causeway/internal/frontend"
)

// HasAllMemory reports whether all of it has been given back.
func (s *Server) HasAllMemory() bool { return s.Budget.Unused() }

// ProcessWithID names a process as earlier releases did in their files.
func ProcessWithID(pid int32) frontend.Process {
	return frontend.Process(fmt.Sprintf("pid %d, started at tick %s", pid, startTime(pid)))
}

var NameProcess = nameProcess
