package server

import (
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
)

// watchdog ticks the units that are waiting for something, and notices when this
// server's disk stops. It sleeps while no unit waits.
type watchdog struct {
	syncs, reads meter
	diskStalled  atomic.Bool
	wake         chan struct{}

	mu    sync.Mutex
	units []*unit
}

// watch has the unit ticked once.
func (u *unit) watch() {
	if u.watched {
		return
	}
	u.watched = true
	w := &u.s.watchdog
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.units = append(w.units, u); len(w.units) == 1 {
		wait.Signal(w.wake)
	}
}

func (s *Server) watch() {
	w := &s.watchdog
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-w.wake:
		}
		time.Sleep(replica.TickEvery)
		limit := s.settings().StallAfter
		syncWaits, syncsStopped := w.syncs.tick(limit)
		readWaits, readsStopped := w.reads.tick(limit)
		w.diskStalled.Store(syncsStopped || readsStopped || s.store.Usage().Failed)
		w.mu.Lock()
		units := w.units
		w.units = nil
		w.mu.Unlock()
		for _, u := range units {
			u.mu.Lock()
			u.watched = false
			u.replica.Tick(time.Now(), syncWaits || readWaits)
			u.unlock()
		}
	}
}

// work returns this server's wire.FlagsWork.
func (w *watchdog) work() byte { return wire.Work(w.syncs.finished.Load()) }

// meter tells a slow disk, which finishes something now and then, from one that has stopped.
type meter struct {
	started, finished atomic.Uint64
	seen              uint64
	waited            time.Duration
	pauses            replica.Pauses
}

// tick reports whether the disk has work and has finished none since the last tick, and whether it has stopped.
func (m *meter) tick(limit time.Duration) (waits, stopped bool) {
	if finished := m.finished.Load(); finished != m.seen || finished >= m.started.Load() {
		m.pauses.Note(time.Now(), m.waited)
		m.seen, m.waited = finished, 0
		return false, false
	}
	m.waited += replica.TickEvery
	return true, m.waited >= limit+m.pauses.Grace(time.Now(), m.waited, limit)
}
