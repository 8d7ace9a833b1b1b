package server

import (
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
)

const tick = 20 * time.Millisecond

// watchdog steps the units that are waiting for something. It measures their
// waits in ticks, not by the clock, so a server that was itself paused or
// starved does not blame its partners for the gap. It sleeps while no unit waits.
type watchdog struct {
	syncs, reads meter
	diskStalled  atomic.Bool
	wake         chan struct{}

	mu    sync.Mutex
	units []*unit
}

// watch has the unit stepped at the next tick.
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
		time.Sleep(tick)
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
			u.tick(syncWaits || readWaits)
			u.unlock()
		}
	}
}

func (u *unit) tick(ownDiskWaits bool) {
	limit := u.s.settings().StallAfter
	u.stalled = u.leading && u.s.watchdog.diskStalled.Load()
	waiting := len(u.parked) > 0 || len(u.ranges.holds) > 0
	for _, f := range u.followers {
		f.tick(ownDiskWaits, limit)
		u.stalled = u.stalled || f.required && f.stuck >= limit
		waiting = waiting || f.owes() && u.trusted
	}
	if len(u.parked) > 0 {
		u.parkedFor += tick
	}
	u.step()
	if u.stalled || u.parkedFor >= limit {
		u.shed()
	}
	if waiting || u.stalled {
		u.watch()
	}
}
