package server

import (
	"context"
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
)

const (
	// pulseEvery is the time between beats. A beat that takes twice as long shows a pause in which a copy may have been dropped.
	pulseEvery = 10 * time.Millisecond
	// pulseLasts is how long the beats go on after a write. An idle server has no timer.
	pulseLasts = 2 * time.Second
)

// pulse counts the times that a server which takes writes has woken from a pause. See replica/waking.go.
// A gap between requests would not do: at a light load, most writes follow one, and each would cost a round trip more.
type pulse struct {
	// beat is the time of the last one, or zero while there are none.
	beat    atomic.Int64
	wakes   atomic.Uint32
	written atomic.Bool // since the last beat
}

// noteWrite returns the count as a write arrives. That may be before the late beat has run. If start is set, the caller calls run.
func (p *pulse) noteWrite(now time.Duration) (wakes uint32, start bool) {
	if !p.written.Load() { // most writes only read it
		p.written.Store(true)
	}
	beat := p.beat.Load()
	switch {
	case beat == 0:
		return p.wakes.Load(), p.beat.CompareAndSwap(0, int64(now))
	case isLateBeat(beat, now):
		return p.wakes.Load() + 1, false
	}
	return p.wakes.Load(), false
}

func isLateBeat(last int64, now time.Duration) bool { return now-time.Duration(last) >= 2*pulseEvery }

// run beats until the writes have ended.
func (p *pulse) run(ctx context.Context, clock func() time.Duration) {
	for idle := time.Duration(0); idle < pulseLasts && wait.Sleep(ctx, pulseEvery); idle += pulseEvery {
		now := clock()
		if isLateBeat(p.beat.Load(), now) {
			p.wakes.Add(1)
		}
		p.beat.Store(int64(now))
		if p.written.Swap(false) {
			idle = 0
		}
	}
	p.beat.Store(0)
}

// countWakes takes a client's write.
func (s *Server) countWakes() uint32 {
	wakes, start := s.pulse.noteWrite(s.adviser.now())
	if start {
		s.spawn(func() { s.pulse.run(s.ctx, s.adviser.now) })
	}
	return wakes
}
