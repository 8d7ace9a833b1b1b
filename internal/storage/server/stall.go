package server

import (
	"sync/atomic"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

const (
	// gapsLast is how long a slow disk's gap is remembered.
	gapsLast = 10 * time.Second
	// askWorkEvery is how often a late follower is asked whether its disk finishes anything.
	askWorkEvery = 5 * tick
)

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
	if f.stuck+tick >= limit && f.waited < (cluster.StallsAtMost-1)*limit && f.peer.main.Silent() < limit*3/4 && f.peer.main.Trickling() {
		f.waited += tick // the answers may be in the network's queue
		return
	}
	if !ownDiskWaits { // two disks that stop together are no reason to choose one
		f.stuck += tick
	}
}

// work returns this server's wire.FlagsWork.
func (w *watchdog) work() byte { return wire.Work(w.syncs.finished.Load()) }

// owes reports whether the primary is waiting for the follower.
func (f *follower) owes() bool {
	return f.calls.len() > 0 || f.required && (f.state != streaming || f.confirmed < f.u.tickets)
}
