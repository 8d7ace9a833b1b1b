package gateway

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
)

// process is a client of a shared volume's socket. Its writer's mu guards it. twins.go says what it is for.
type process struct {
	// name is the same at every attach of its host.
	name     cluster.Nonce
	sessions map[frontend.Session]bool
	// strayed is as in Writer, for this process's writes.
	strayed atomic.Bool
	// twinned means that it may be connected to another socket too. asked counts the questions that have said so.
	twinned bool
	asked   uint64
	// peekedAt is for PeekAtTwins.
	peekedAt time.Time
	// waiting has its writes that wait for the twins, in order. asking is set while a task
	// sees to those, and rethink makes that task look at them again.
	waiting []waiter
	asking  bool
	rethink context.CancelFunc
}

// NoteProcess says whose a connection to a shared volume's socket is. It comes before Open or SettleTwins.
func (w *Writer) NoteProcess(s frontend.Session, local frontend.Process, name cluster.Nonce) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.processes[local] == nil {
		w.processes[local] = &process{name: name, sessions: map[frontend.Session]bool{}}
	}
	p := w.processes[local]
	p.twinned = p.twinned || len(p.sessions) == 0 // until the log has said otherwise
	p.peekedAt = time.Now()
	p.sessions[s] = true
}

// AskedAbout takes note that a process uses another socket, and reports whether it is connected to this one too.
func (w *Writer) AskedAbout(name cluster.Nonce) (connected bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, p := range w.processes {
		if p.name == name {
			p.twinned, p.asked = true, p.asked+1
			connected = connected || len(p.sessions) > 0
		}
	}
	return connected
}

// processAt returns a connection's process, or nil.
func (w *Writer) processAt(s frontend.Session) *process {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, p := range w.processes {
		if p.sessions[s] {
			return p
		}
	}
	return nil
}

// listProcesses forgets the processes that have gone and left no write that can land, and
// adds the others to a registration. The caller holds w.mu.
func (w *Writer) listProcesses(q *wire.Register) {
	maps.DeleteFunc(w.processes, func(_ frontend.Process, p *process) bool {
		unfinished := func(e *export) bool { return e.client == p && e.hasWrites() }
		return len(p.sessions) == 0 && !slices.ContainsFunc(w.draining, unfinished) && !p.strayed.Load()
	})
	if len(w.processes) == 0 {
		return
	}
	for _, p := range w.processes {
		q.Processes = append(q.Processes, p.name)
	}
	slices.Sort(q.Processes)
	w.listings++
	q.Listing = w.listings
}
