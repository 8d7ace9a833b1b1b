package resync

import (
	"sync"

	"causeway/internal/base/fifo"
)

// maxJobs is enough to keep a link and a disk busy with units that have nothing to send.
const maxJobs = 256

// Line holds the jobs to one server, and runs up to maxJobs at a time, oldest first. Two servers can share
// every unit of a cluster. If all those jobs ran at once, each would wait so long for the others that it timed out.
type Line struct {
	mu      sync.Mutex
	waiting fifo.Queue[func()]
	workers int
}

// Add puts a job in line. spawn must start a goroutine.
func (l *Line) Add(job func(), spawn func(func())) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting.Push(job)
	if l.workers < maxJobs {
		l.workers++
		spawn(l.work)
	}
}

func (l *Line) work() {
	for job := l.next(); job != nil; job = l.next() {
		job()
	}
}

// next returns nil if the worker must end.
func (l *Line) next() func() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting.Len() == 0 {
		l.workers--
		return nil
	}
	return l.waiting.Pop()
}
