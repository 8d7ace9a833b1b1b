package gateway

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/cluster/wire"
)

// limitedLines hold a sender's requests until their limits let them go on to the admission. The programs on an attach's
// socket may be one writer with different limits, so each identity has a line. Only the first of each line waits at the throttles.
//
// A write comes here only once its writer has started it. So to the log and the fences this wait is like
// any other in the admission, or in the network. For its order among the writer's connections, see closing.go.
type limitedLines struct {
	// busy is set until the last request has reached the admission.
	busy atomic.Bool

	mu    sync.Mutex
	lines map[string][]place // a line is listed for as long as a goroutine drains it
}

// place is a job's, whose work has been cut and held, or else a permit's.
type place struct {
	e      *export
	job    *job
	permit *permit
}

// mustHold reports whether a job needs a place.
func (l *limitedLines) mustHold(j *job) bool {
	if !l.busy.Load() {
		return !j.req.Allowed && j.e.Limited()
	}
	limited := j.e.Limited()
	l.mu.Lock()
	defer l.mu.Unlock()
	line, drains := l.lines[j.e.identity]
	switch {
	case !limited: // a limit that has gone lets nobody overtake
		return drains
	case !j.req.Allowed:
		return true
	}
	return j.writes() && slices.ContainsFunc(line, j.mustFollow)
}

// mustFollow reports whether a write that has had its turn is to wait for another all the same. That is rare: all that
// had a place before its permit have left. A connection that has disconnected cleanly may be one whose client has gone on to this one.
func (j *job) mustFollow(earlier place) bool {
	if earlier.job == nil || earlier.e != j.e && !earlier.e.parting.Load() {
		return false
	}
	bytes := earlier.job.heldRange
	return bytes.from < j.req.Offset+j.req.Length && j.req.Offset < bytes.to
}

func (l *limitedLines) add(p place) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lines == nil {
		l.lines = map[string][]place{}
	}
	line, drains := l.lines[p.e.identity]
	l.lines[p.e.identity] = append(line, p)
	l.busy.Store(true)
	if !drains {
		go l.drain(p)
	}
}

// drain keeps each place in line until it has been served, so that nothing overtakes it on its way out.
func (l *limitedLines) drain(first place) {
	for more := true; more; first, more = l.next(first.e.identity) {
		if first.job != nil {
			first.job.passLimits()
		} else {
			first.permit.passLimits()
		}
	}
}

// next takes a line's first place out, and returns the one behind it.
func (l *limitedLines) next(identity string) (_ place, more bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	line := l.lines[identity]
	if len(line) == 1 {
		delete(l.lines, identity)
		l.busy.Store(len(l.lines) > 0)
		return place{}, false
	}
	line[0], l.lines[identity] = place{}, line[1:]
	return line[1], true
}

// giveUp fails a connection's jobs. The first in line finds out for itself.
func (l *limitedLines) giveUp(e *export) {
	var ended []*job
	l.mu.Lock()
	if line := l.lines[e.identity]; len(line) > 0 {
		behind := slices.DeleteFunc(line[1:], func(p place) bool {
			ends := p.e == e && p.job != nil
			if ends {
				ended = append(ended, p.job)
			}
			return ends
		})
		l.lines[e.identity] = line[:1+len(behind)]
	}
	l.mu.Unlock()
	for _, j := range ended {
		j.dropHeld()
	}
}

// hold puts a job in line.
func (j *job) hold() {
	j.heldRange = span{j.req.Offset, j.req.Offset + j.req.Length}
	j.e.heldJobs.Add(1)
	j.sender().limited.add(place{e: j.e, job: j})
}

// passLimits waits for the job's turn, and sends its work on.
func (j *job) passLimits() {
	e, requests := j.e, int64(1+j.req.Joined)
	if j.req.Allowed {
		requests = 0
	}
	for range requests {
		turn, wanted := e.awaitLimits(e.wanted, j.bytes()/requests)
		if !wanted {
			j.dropHeld()
			return
		}
		turn.spend()
	}
	j.left.Add(1) // so that it does not end under its writer's lock
	if j.writes() {
		e.writer.unlessClosing(e, j.submitHeld)
	} else {
		j.submitHeld()
	}
	j.release()
}

func (j *job) submitHeld() {
	j.e.heldJobs.Add(-1)
	j.began = time.Now() // the wait was asked for, and so is no stall and no part of a deadline
	for _, w := range j.held {
		j.e.dispatcher.admission.submit(w, j.began)
	}
}

func (j *job) dropHeld() {
	j.e.heldJobs.Add(-1)
	j.began = time.Now()
	fail(slices.Repeat([]*job{j}, len(j.held)), wire.Superseded)
}
