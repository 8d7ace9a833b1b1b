package link

import (
	"sync"
	"time"

	"causeway/internal/transport/timing"
)

// When a node hiccups, all its peers search for it at once, and their probes would keep it silent. So its
// neighbours time one of the probes that they pass to it. While that echo is overdue, each passes only a few more.
//
// That slows no search that could succeed: on one link the echoes come in order. It leaves none out either,
// since the count starts again with each echo that was timed, and after forgetProbe without one.
const (
	overduePassed = 3
	forgetProbe   = timing.MaxPatience
)

// passedProbes is the probes that this node has passed to their target on one connection.
type passedProbes struct {
	mu      sync.Mutex
	count   int // since the timed one, which it includes
	timedID uint64
	timedAt time.Duration
}

func (g *passedProbes) admit(id uint64, now, patience time.Duration) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch waited := now - g.timedAt; {
	case g.count == 0 || waited >= forgetProbe+patience:
		g.count, g.timedID, g.timedAt = 0, id, now
	case waited >= patience && g.count >= overduePassed:
		return false
	}
	g.count++
	return true
}

// MayProbe implements carry.Link.
func (c *conn) MayProbe(id uint64) bool { return c.passed.admit(id, c.node.now(), c.node.patience(1)) }

// Echoed implements carry.Link. The echo comes by another connection if the probe's is held.
func (c *conn) Echoed(id uint64) {
	links := &c.peer.links
	links.mu.Lock()
	defer links.mu.Unlock()
	for _, each := range links.conns {
		each.passed.echoed(id)
	}
}

func (g *passedProbes) echoed(id uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if id == g.timedID {
		g.count = 0
	}
}

// staleProbe is how long a probe may wait in this node's socket. A paused rack would otherwise wake to thousands, and each echo
// wakes two more processes. A search that still goes on has sent newer ones, and most end at the direct link's pong.
const staleProbe = timing.Retry

// lastData returns how long ago bytes last reached the machine. What is being read has waited at least that long.
func (s *socket) lastData() time.Duration {
	if simulated, ok := s.Conn.(interface{ LastData() time.Duration }); ok {
		return simulated.LastData()
	}
	return time.Duration(s.tcpInfo().Last_data_recv) * time.Millisecond
}
