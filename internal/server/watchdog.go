package server

import (
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/wait"
)

const (
	tick         = 20 * time.Millisecond
	gapsLast     = 10 * time.Second
	askWorkEvery = 5 * tick
)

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

// meter tells a slow disk, which finishes something now and then, from one that has stopped.
type meter struct {
	started, finished atomic.Uint64
	seen              uint64
	waited            time.Duration
	gaps              gaps
}

// tick reports whether the disk has work and has finished none since the last tick, and whether it has stopped.
func (m *meter) tick(limit time.Duration) (waits, stopped bool) {
	if finished := m.finished.Load(); finished != m.seen || finished >= m.started.Load() {
		m.gaps.note(m.waited)
		m.seen, m.waited = finished, 0
		return false, false
	}
	m.waited += tick
	return true, m.waited >= limit+m.gaps.grace(m.waited, limit)
}

// gaps remembers the longest that a working disk has lately finished nothing for.
// An overloaded one has long gaps, and a longer one is then no sign that it has
// stopped. To go on without it would only add a resync to its load.
type gaps struct {
	longest time.Duration
	at      time.Time
}

func (g *gaps) note(gap time.Duration) {
	if gap > 0 && (gap >= g.longest || time.Since(g.at) > gapsLast) {
		g.longest, g.at = gap, time.Now()
	}
}

// grace returns what to add to the limit, for a gap that has lasted so long.
func (g *gaps) grace(waited, limit time.Duration) time.Duration {
	if time.Since(g.at)-waited > gapsLast {
		return 0
	}
	return min(4*g.longest, (cluster.StallsAtMost-1)*limit)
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

// tick counts how long the follower has owed answers while its disk finished nothing.
// A disk that is shared among many units can work for seconds before it comes
// round to this primary's, so a follower that is late is asked whether it does.
func (f *follower) tick(ownDiskWaits bool, limit time.Duration) {
	acks, work := f.peer.acks.Load(), f.peer.work.Load()
	writing := f.required && f.state == streaming && f.calls.len() > 0
	worked := acks != f.lastAcks || writing && work != f.lastWork
	confirmed := f.calls.len() == 0 && f.confirmed != f.lastConfirmed
	f.lastAcks, f.lastWork, f.lastConfirmed = acks, work, f.confirmed
	if worked {
		f.peer.gaps.note(f.waited)
	}
	if worked || confirmed || !f.owes() {
		f.stuck, f.waited = 0, 0
		return
	}
	if writing && f.peer.main.Silent() < tick { // so it is the disk that takes the time
		if f.waited%askWorkEvery == 0 {
			f.confirm()
		}
		if f.waited += tick; f.waited <= f.peer.gaps.grace(f.waited, limit) {
			return
		}
	}
	if f.stuck+tick >= limit && f.waited < (cluster.StallsAtMost-1)*limit && f.peer.main.Trickling() {
		f.waited += tick // the answers may be in the network's queue
		return
	}
	if !ownDiskWaits { // two disks that stop together are no reason to choose one
		f.stuck += tick
	}
}

// work returns this server's wire.FlagsWork. Batches of a steady size would hide behind a power of two.
func (w *watchdog) work() byte { return byte(w.syncs.finished.Load()%31) << 3 }

// owes reports whether the primary is waiting for the follower.
func (f *follower) owes() bool {
	return f.calls.len() > 0 || f.required && (f.state != streaming || f.confirmed < f.u.tickets)
}
