package manager

import (
	"context"
	"maps"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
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

// screen reports whether a suspect answers the leader soon. It waits only for one whose machine accepts a connection at once.
func (l *leader) screen(r *round, t *testimony) bool {
	patience := min(t.livePatience-wire.WitnessWait, wire.WitnessWait)
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	began, answered := l.now(), make(chan bool, 1)
	go func() { answered <- r.peer.Reach(ctx) }()
	briefly, stop := context.WithTimeout(ctx, timing.Tick)
	defer stop()
	if !r.peer.Listens(briefly) {
		return false
	}
	t.leader = wire.MachineAccepts
	if !<-answered {
		t.screened = patience
		return false
	}
	if silence := l.now() - began; silence >= wire.WitnessProbe {
		l.noise.note(l.now(), r.suspect, wire.MachineAccepts, silence, false)
	}
	return true
}
