package gateway

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/cluster/wire"
)

// limitedLine holds a sender's jobs until its client's limits let them go on to the admission.
//
// A write comes here only once its writer has started it, and leaves in that order. So to the rules of ownership
// this wait is like any other in the admission, or in the network.
type limitedLine struct {
	// busy is set until its last job has reached the admission. Later ones must not overtake, though the limit has gone.
	busy atomic.Bool

	mu   sync.Mutex
	jobs []*job
}

// add takes a job whose work has been cut and held.
func (l *limitedLine) add(j *job) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.jobs = append(l.jobs, j)
	if !l.busy.Swap(true) {
		go l.drain()
	}
}

func (l *limitedLine) drain() {
	for j := l.first(); j != nil; j = l.first() {
		for range j.heldRequests {
			j.e.awaitLimits(j.heldBytes / j.heldRequests)
		}
		if !l.remove(j) {
			continue
		}
		j.began = time.Now() // the wait was asked for, and so is no stall and no part of a deadline
		for _, w := range j.held {
			j.e.dispatcher.admission.submit(w, j.began)
		}
	}
}

func (l *limitedLine) first() *job {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.jobs) == 0 {
		l.busy.Store(false)
		return nil
	}
	return l.jobs[0]
}

// remove takes the first job out, unless that has been given up.
func (l *limitedLine) remove(first *job) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.jobs) == 0 || l.jobs[0] != first {
		return false
	}
	l.jobs[0], l.jobs = nil, l.jobs[1:]
	return true
}

// giveUp fails a connection's jobs.
func (l *limitedLine) giveUp(e *export) {
	var ended []*job
	l.mu.Lock()
	l.jobs = slices.DeleteFunc(l.jobs, func(j *job) bool {
		if j.e == e {
			ended = append(ended, slices.Repeat([]*job{j}, len(j.held))...)
		}
		return j.e == e
	})
	l.mu.Unlock()
	fail(ended, wire.Superseded)
}
