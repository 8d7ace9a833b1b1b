package manager

import (
	"maps"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

// In an overload some race is won promptly by luck. The other races show the overload: their askers, who
// have only just spoken, are not prompt. One fault makes one such asker, or a small rack of them.

// An overload takes leastLateAskers within timing.Retry, and one node in lateAskerShare.
const leastLateAskers, lateAskerShare = 3, 20

// lateAskers has when each server was last late in its own race.
type lateAskers struct {
	mu sync.Mutex
	at map[cluster.NodeID]time.Time
}

func (a *lateAskers) note(id cluster.NodeID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.at == nil {
		a.at = map[cluster.NodeID]time.Time{}
	}
	a.at[id] = time.Now()
}

func (a *lateAskers) showOverload(nodes int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.at, func(_ cluster.NodeID, at time.Time) bool { return time.Since(at) > timing.Retry })
	return len(a.at) >= max(leastLateAskers, nodes/lateAskerShare)
}
