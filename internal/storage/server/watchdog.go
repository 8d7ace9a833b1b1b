package server

import (
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/chores"
	"causeway/internal/base/fifo"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/timing"
)

// cachedRead is the longest that a read is taken to have come from memory, and so to be no work for the disk.
const cachedRead = time.Millisecond

// watchdog ticks the units that are waiting for something, and notices when this
// server's disk stops or falls behind. It sleeps while no unit waits and the disk is idle.
type watchdog struct {
	syncs, reads meter
	// ops and bytes count the disk's reads since the last tick.
	ops, bytes atomic.Int64
	// moved counts all the bytes that the disk has read or written, as of the last tick.
	moved       atomic.Int64
	diskStalled atomic.Bool
	// resumedAt is when the disk last ended a stall by finishing something.
	resumedAt atomic.Pointer[time.Time]
	// Lately, this process has been woken so late, its disk has paused so long, and its followers have.
	late, diskPauses, followerPauses pauses
	// ownWaits are the times for which its disk has stood still, even if it still does, or has left a write behind.
	ownWaits   pauses
	writeTimes writeTimes

	// awake spares each write the chore's lock.
	awake    atomic.Bool
	ticking  chores.Chore
	tickedAt time.Time // only a tick uses it
	speed    *speed

	mu    sync.Mutex
	units []*unit
	// idle has the units that no client waits for. Only idleTogether get each tick, so very many wait longer for everything.
	idle fifo.Queue[*unit]
	lag  lag
}

// watchLists says which of the watchdog's lists a unit is on. Its lock guards them.
type watchLists struct{ awaited, idle bool }

// watch has the unit ticked once.
func (u *unit) watch() {
	if u.watched.awaited {
		return
	}
	awaited := u.replica.Awaited()
	if !awaited && u.watched.idle {
		u.inLine = true
		return
	}
	w := &u.s.watchdog
	w.mu.Lock()
	if awaited {
		u.watched.awaited, w.units = true, append(w.units, u)
	} else {
		u.watched.idle, u.inLine = true, true
		w.idle.Push(u)
	}
	w.mu.Unlock()
	w.rouse()
}

// tickUnits gives no unit two ticks, though it may be on both lists.
func (w *watchdog) tickUnits() {
	var idle []*unit
	w.mu.Lock()
	awaited := w.units
	w.units = nil
	for w.idle.Len() > 0 && len(idle) < idleTogether {
		idle = append(idle, w.idle.Pop())
	}
	if w.idle.Len() > 0 {
		w.rouse()
	}
	w.mu.Unlock()
	diskWaited := max(w.syncs.waited, w.reads.waited)
	for _, u := range idle {
		u.mu.Lock()
		u.watched.idle = false
		if !u.watched.awaited {
			u.replica.Tick(time.Now(), diskWaited)
		}
		u.unlock()
	}
	for _, u := range awaited {
		u.mu.Lock()
		u.watched.awaited = false
		for _, st := range u.streams {
			st.peer.noteAwaited()
		}
		u.replica.Tick(time.Now(), diskWaited)
		u.unlock()
	}
}

// rouse asks for one more tick.
func (w *watchdog) rouse() {
	if !w.awake.Load() && !w.awake.Swap(true) {
		w.ticking.Wake()
	}
}

func (w *watchdog) beginWrite() {
	w.writeTimes.begin(w.syncs.started.Add(1))
	w.rouse()
}

func (w *watchdog) endWrite() { w.writeTimes.end(w.syncs.finished.Add(1)) }

func (w *watchdog) beginRead() time.Time {
	w.reads.started.Add(1)
	return time.Now()
}

func (w *watchdog) endRead(began time.Time, size int) {
	w.reads.finished.Add(1)
	took := time.Since(began)
	if took > cachedRead {
		w.ops.Add(1)
		w.bytes.Add(int64(size))
	}
	if took > slowRead {
		w.speed.doubt(&w.speed.ofReads)
	}
}

// tick times its own wait, to learn how late this process is woken.
func (s *Server) tick() {
	w := &s.watchdog
	began := time.Now()
	time.Sleep(replica.TickEvery)
	now := time.Now()
	w.late.note(now.Sub(began) - replica.TickEvery)
	w.awake.Store(false)
	s.weighDisk(now.Sub(w.tickedAt))
	w.tickedAt = now

	overtaken := s.store.TakeOvertaken()
	w.ownWaits.note(max(overtaken, w.syncs.waited))
	w.followerPauses.note(overtaken) // what is usual here is no fault in another copy
	limit := min(s.patience(false), cluster.StallsAtMost*s.settings().StallAfter)
	w.syncs.steps.Store(s.store.UpkeepSyncs())
	syncsStopped := w.syncs.tick(&w.diskPauses, limit)
	readsStopped := w.reads.tick(&w.diskPauses, limit)
	if w.reads.waited >= limit/2 {
		s.hangs.reading.Wake()
	}
	w.noteStalled(syncsStopped || readsStopped || s.store.Usage().Failed)
	w.tickUnits()
}

func (w *watchdog) noteStalled(stalled bool) {
	if was := w.diskStalled.Swap(stalled); was && !stalled {
		w.resumedAt.Store(new(time.Now()))
	}
}

// stall is the replica's, with what this disk did before it.
func (u *unit) stall() wire.Stall {
	still, resumedAt := u.replica.Stall(), u.s.watchdog.resumedAt.Load()
	still.AfterWork = resumedAt != nil && time.Since(*resumedAt) <= still.For+u.s.settings().StallAfter
	return still
}

// weighDisk gives the lag a tick, and has a disk that is far behind compared with its partners'.
func (s *Server) weighDisk(passed time.Duration) {
	w, stallAfter := &s.watchdog, s.settings().StallAfter
	syncs, ops, bytes := s.store.TakeWork()
	done := wire.Work{Steps: syncs, Ops: ops + w.ops.Swap(0), Bytes: bytes + w.bytes.Swap(0)}
	w.moved.Add(done.Bytes)
	busy := w.syncs.busy() && !s.store.Usage().Failed
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lag.tick(done, passed, busy, stallAfter)
	if busy {
		w.rouse()
	}
	if busy && w.lag.doubtful(stallAfter) {
		s.speed.doubt(&s.speed.ofDisk)
	}
}

func (w *watchdog) diskLag() lag {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.lag
}

func (w *watchdog) forgetLag() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lag = lag{}
}

// patience is how long another copy may finish nothing before this one asks to drop it. That too is a
// comparison: where everything is late, a wait that is a little longer is no reason to go on with one copy.
func (s *Server) patience(heard bool) time.Duration {
	w, settings := &s.watchdog, s.settings()
	usual := max(w.late.worst(), w.diskPauses.worst(), w.followerPauses.worst())
	own := w.ownWaits.worst()
	if heard && own >= settings.StallAfter {
		usual = max(usual, own)
	}
	patience := max(wire.SlowTimes*usual, settings.StallAfter)
	if heard {
		patience *= cluster.StallsAtMost
	}
	patience = min(patience, max(settings.Deadline/2, cluster.StallsAtMost*settings.StallAfter))
	if !heard {
		return patience
	}
	// Disks that are all overloaded finish their writes in bunches, seconds apart. The first to finish must not blame the last.
	return max(patience, min(2*own, settings.Deadline-timing.Grace))
}

// work returns this server's wire.FlagsWork.
func (w *watchdog) work() byte { return wire.WorkFlags(w.syncs.progress()) }

// meter tells a slow disk, which finishes something now and then, from one that has stopped.
type meter struct {
	started, finished atomic.Uint64
	// steps counts the other things that it has finished, behind which that work may wait.
	steps atomic.Uint64
	// seen is its progress at the last tick, and stood is set if that had not moved since the one before.
	seen   atomic.Uint64
	stood  atomic.Bool
	waited time.Duration
}

// standsStill comes long before it has stopped: it has work, and has finished nothing for over a tick.
func (m *meter) standsStill() bool { return m.stood.Load() && m.progress() == m.seen.Load() }

func (m *meter) progress() uint64 { return m.finished.Load() + m.steps.Load() }

func (m *meter) busy() bool { return m.finished.Load() < m.started.Load() }

// tick counts how long the disk has had work and finished none, and reports whether it has stopped.
func (m *meter) tick(ended *pauses, limit time.Duration) (stopped bool) {
	progress := m.progress()
	stood := m.seen.Swap(progress) == progress && m.busy()
	if m.stood.Store(stood); !stood {
		ended.note(m.waited)
		m.waited = 0
		return false
	}
	m.waited += replica.TickEvery
	return m.waited >= limit
}
