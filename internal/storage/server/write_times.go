package server

import (
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/transport/timing"
)

// writeTimes times one of the disk's writes after another. The watchdog's ticks are too coarse to tell a disk that takes 20 ms.
type writeTimes struct {
	// timed is the count of finished writes at which the timed one is taken to have ended, or zero.
	timed atomic.Uint64
	ended pauses

	mu    sync.Mutex
	began time.Time
	// A primary's disk is idle while its secondary syncs, so the time of a slow write must outlast that wait. It counts until slowUntil.
	slow      time.Duration
	slowUntil time.Time
}

func (t *writeTimes) init() { t.ended.lasts = timing.Recent }

// begin takes the count of writes that have started.
func (t *writeTimes) begin(started uint64) {
	if t.timed.Load() != 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.timed.CompareAndSwap(0, started) {
		t.began = time.Now()
	}
}

// end takes the count of writes that have finished.
func (t *writeTimes) end(finished uint64) {
	if timed := t.timed.Load(); timed == 0 || finished < timed {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.timed.Swap(0) == 0 {
		return
	}
	now := time.Now()
	took := now.Sub(t.began)
	t.ended.note(took)
	if until := now.Add(raceTimes * took); until.After(t.slowUntil) {
		t.slow, t.slowUntil = took, until
	}
}

// longest covers the last moments, and a write that is under way.
func (t *writeTimes) longest() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	longest := t.ended.worst()
	if time.Now().Before(t.slowUntil) {
		longest = max(longest, t.slow)
	}
	if t.timed.Load() == 0 {
		return longest
	}
	return max(longest, time.Since(t.began))
}
