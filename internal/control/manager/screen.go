package manager

import (
	"context"
	"maps"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// A round of probers costs some forty calls and connections. In a fleet that is short of CPU, sound servers are late, each
// is accused, and the rounds make more of them late. So once many suspects have been acquitted, the leader looks alone first.
// That costs a dead machine one tick. A process that has stopped loses nothing, since the look counts towards the probers' wait.

// The leader screens suspects while more than manyAcquitted have been acquitted within acquittalLasts.
const manyAcquitted, acquittalLasts = 8, timing.Memory

// acquittals remembers which suspects have lately turned out to live. The zero value is ready.
type acquittals struct {
	mu sync.Mutex
	at map[cluster.NodeID]time.Duration
}

func (a *acquittals) note(now time.Duration, id cluster.NodeID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.at == nil {
		a.at = map[cluster.NodeID]time.Duration{}
	}
	a.at[id] = now
}

func (a *acquittals) many(now time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.at, func(_ cluster.NodeID, at time.Duration) bool { return now-at >= acquittalLasts })
	return len(a.at) > manyAcquitted
}

// fleetIsLate reports whether suspects are to be screened.
func (l *leader) fleetIsLate() bool { return l.acquittals.many(l.now()) || l.cfg.Link.Starved() }

// lateWait returns how long the leader waits alone for a suspect, before probers are asked. That leaves them ProbersWait.
// It is zero unless the suspect's machine accepts a connection at once, or as soon as a starved leader can tell.
func (l *leader) lateWait(ctx context.Context, suspect *link.Peer) time.Duration {
	within := timing.Tick
	if l.cfg.Link.Starved() {
		within = timing.MaxPatience
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	if !suspect.Listens(ctx) {
		return 0
	}
	return max(l.livePatience(), l.noise.patience(l.now(), wire.MachineAccepts)) - wire.ProbersWait
}

func (l *leader) livePatience() (patience time.Duration) {
	l.View(func(s *placement.State) { _, patience = wire.Patience(s.Settings().SuspectAfter) })
	return patience
}

// screen reports whether a suspect answers the leader soon.
func (l *leader) screen(r *round, t *testimony) bool {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	began, answered := l.now(), make(chan bool, 1)
	go func() { answered <- r.peer.Reach(ctx) }()
	patience := l.lateWait(ctx, r.peer)
	if patience == 0 {
		return false
	}
	t.leader = wire.MachineAccepts
	defer time.AfterFunc(began+patience-l.now(), cancel).Stop()
	if !<-answered {
		t.screened = patience
		return false
	}
	if silence := l.now() - began; silence >= wire.ProbeTime {
		l.noise.note(l.now(), r.suspect, wire.MachineAccepts, silence, false)
	}
	return true
}
