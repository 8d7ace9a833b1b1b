package policy

import (
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// What only evens out the load waits until the servers that it concerns have been well for a cooldown.
// It cannot wait for the whole cluster: in a fleet, something is always amiss.

// watchVerdicts notes the servers that verdicts name.
func (b *Planner) watchVerdicts(standing []placement.Standing) {
	for _, v := range standing {
		for _, id := range v.Servers {
			b.troubled[id] = b.now
		}
	}
}

// watchStale notes the servers that have stale copies.
func (b *Planner) watchStale() {
	for u := range b.state.EachBehind() {
		for _, id := range u.StaleCopies() {
			b.troubled[id] = b.now
		}
	}
}

// calm reports whether this leader has seen neither on a server for a cooldown.
func (b *Planner) calm(id cluster.NodeID) bool {
	last, seen := b.troubled[id]
	return !seen || b.now-last >= max(b.state.Settings().Cooldown, Tick)
}
