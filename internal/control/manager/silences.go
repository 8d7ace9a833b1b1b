package manager

import (
	"cmp"
	"context"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// A lost server has dozens of partners, and each asks for its own units. One race decides for them all. The others need no pings,
// which would fill the leader's port just as clients wait for it.

// silence is one of a server's, from the first request about it until the server answers the leader.
type silence struct {
	answered <-chan struct{}
	// decided is closed once the server has lost a race, and has been silent for longer than a hiccup.
	decided chan struct{}
	decide  func()
	timing  sync.Once
}

func newSilence(answered <-chan struct{}) *silence {
	s := &silence{answered: answered, decided: make(chan struct{})}
	s.decide = sync.OnceFunc(func() { close(s.decided) })
	return s
}

// serverHiccups is how each server's own are remembered. A few machines of a fleet have most of them, and are waited for longer.
var serverHiccups = hiccups{times: 2, most: shortFault, halfLife: 5 * time.Second}

// silences has each server's latest, and what the leader has learnt from its earlier ones.
type silences struct {
	mu      sync.Mutex
	latest  map[cluster.NodeID]*silence
	hiccups map[cluster.NodeID]hiccups
}

func newSilences() *silences {
	return &silences{latest: map[cluster.NodeID]*silence{}, hiccups: map[cluster.NodeID]hiccups{}}
}

// of returns a server's present silence. A decision holds only while the leader goes on missing the server.
func (all *silences) of(id cluster.NodeID, peer *link.Peer) *silence {
	all.mu.Lock()
	defer all.mu.Unlock()
	if s := all.latest[id]; s == nil || wait.Happened(s.answered) || wait.Happened(s.decided) && !peer.Owes() {
		all.latest[id] = newSilence(peer.NextAnswer())
	}
	return all.latest[id]
}

// hiccupOf returns the longest silence that may only be one of a server's hiccups.
func (all *silences) hiccupOf(now time.Duration, id cluster.NodeID) time.Duration {
	all.mu.Lock()
	defer all.mu.Unlock()
	h := cmp.Or(all.hiccups[id], serverHiccups)
	return max(wire.Hiccup, h.patience(now))
}

// timeSilence learns from a silence that ends soon.
func (l *leader) timeSilence(id cluster.NodeID, s *silence, since time.Time) {
	ctx, cancel := context.WithDeadline(l.ctx, since.Add(shortFault))
	defer cancel()
	if !wait.Happens(ctx, s.answered) {
		return
	}
	all := l.silences
	all.mu.Lock()
	defer all.mu.Unlock()
	h := cmp.Or(all.hiccups[id], serverHiccups)
	h.note(l.now(), time.Since(since), false)
	all.hiccups[id] = h
}
