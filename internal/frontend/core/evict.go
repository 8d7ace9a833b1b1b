package core

import (
	"sync/atomic"
	"time"

	"causeway/internal/frontend/stream"
)

// A client has stopped if it has held up one stream.Step for stoppedAfter. The clock alone would blame it for a server that was
// paused, or short of CPU. So the server must also have found it the client's turn, at as many looks as fit in that time.
const (
	stoppedAfter = 5 * time.Second
	lookEvery    = time.Second
)

// step is a connection's wait for its client to move one stream.Step, in one direction.
type step struct {
	since atomic.Int64 // on the memory's clock, or zero
	// The step that the last look saw, and how many looks have found the client holding it up. The memory's lock guards them.
	seen  int64
	looks int
}

// stopped takes one look.
func (s *step) stopped(now int64, clientsTurn func() bool) bool {
	if since := s.since.Load(); since != s.seen {
		s.seen, s.looks = since, 0
	}
	if s.seen == 0 || !clientsTurn() {
		return false
	}
	s.looks++
	return s.looks >= int(stoppedAfter/lookEvery) && now-s.seen >= int64(stoppedAfter)
}

// track has a connection looked at, until untrack is called.
func (m *Budget) track(c *Conn) (untrack func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.conns[c] = struct{}{}
	if !m.looking {
		m.looking = true
		time.AfterFunc(lookEvery, m.keepLooking)
	}
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.conns, c)
	}
}

func (m *Budget) keepLooking() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.look()
	if m.looking = len(m.conns) > 0; m.looking {
		time.AfterFunc(lookEvery, m.keepLooking)
	}
}

// look hangs up on the clients that have stopped, if anyone waits for memory.
func (m *Budget) look() {
	now := m.now()
	for c := range m.conns {
		allRead := func() bool { return !stream.Unread(c.Socket) }
		sendsNothing, withholds := c.receiving.stopped(now, allRead), c.soliciting.stopped(now, allRead)
		takesNothing := c.sending.stopped(now, func() bool { return stream.Full(c.Socket) })
		if m.queued > 0 && (sendsNothing || withholds || takesNothing) {
			m.log.Warn("hanging up on a client that has stopped while others wait for its memory",
				"client", c.Socket.RemoteAddr(), "export", c.name)
			c.hangUp()
		}
	}
}
