package manager

import (
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

// remember is this manager's part as a witness of a server's writes (member/count_rounds.go). Those wait for the answer, so it touches no disk.
func (m *Manager) remember(r *link.Request) {
	var q wire.Remember
	if wire.Unmarshal(r.Header, &q) != nil {
		r.Reply(wire.Invalid, nil, buf.Buf{})
		return
	}
	var a wire.Remembered
	var code wire.Code
	m.View(func(s *placement.State) {
		var server *placement.Node
		server, code = caller(s, r.From)
		if code != wire.OK {
			return
		}
		var last wire.Floor
		for _, f := range q.Floors {
			if m.floors.take(s, server.ID, f) {
				last = f
			}
		}
		a.LogLag = m.measureLogLag(s, last)
	})
	r.Reply(code, wire.Marshal(a), buf.Buf{})
}

// measureLogLag takes a floor that has just come and that the log lacks, or the zero Floor. With no leader it returns zero.
func (m *Manager) measureLogLag(s *placement.State, unlogged wire.Floor) time.Duration {
	now := m.now()
	m.logLag.note(now, unlogged)
	lag := m.logLag.measure(now, func(f wire.Floor) bool { return raises(s, f) })
	if m.log.Status().Leader == "" {
		lag = 0
	}
	m.logLag.last.Store(int64(lag))
	m.logLag.measuredAt.Store(int64(now))
	return lag
}

// noteLogLag is measureLogLag for a caller that must not wait for the state. It mostly returns the last measurement.
func (m *Manager) noteLogLag(unlogged wire.Floor) time.Duration {
	now := m.now()
	if now-time.Duration(m.logLag.measuredAt.Load()) >= lagGrain/10 && m.stateMu.TryRLock() {
		defer m.stateMu.RUnlock()
		return m.measureLogLag(m.state, unlogged)
	}
	m.logLag.note(now, unlogged)
	return time.Duration(m.logLag.last.Load())
}

const (
	// lagGrain is how closely the log's lag is measured.
	lagGrain = 50 * time.Millisecond
	// maxLagSamples is reached only once the log is further behind than any server waits for.
	maxLagSamples = 256
)

// logLag measures how far the log is behind the floors that this manager has been given.
// They are committed in the order of their coming, so the last of each lagGrain stands for the others.
type logLag struct {
	// last is the lag as of measuredAt.
	last, measuredAt atomic.Int64

	mu      sync.Mutex
	samples []lagSample // oldest first
}

type lagSample struct {
	began time.Duration
	last  wire.Floor
}

func (l *logLag) note(now time.Duration, f wire.Floor) {
	if f == (wire.Floor{}) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	n := len(l.samples)
	if n == maxLagSamples || n > 0 && now-l.samples[n-1].began < lagGrain {
		l.samples[n-1].last = f
		return
	}
	l.samples = append(l.samples, lagSample{now, f})
}

func (l *logLag) measure(now time.Duration, unlogged func(wire.Floor) bool) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	for ; len(l.samples) > 0; l.samples = l.samples[1:] {
		if unlogged(l.samples[0].last) {
			return max(now-l.samples[0].began, 0)
		}
	}
	return 0
}
