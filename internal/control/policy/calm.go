package policy

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// What only evens out the load waits until the servers that it concerns have been well for a cooldown.
// It cannot wait for the whole cluster: in a fleet, something is always amiss.

// watchVerdicts notes the servers that verdicts name. A gateway's verdict names all that it misses, and says nothing against them.
func (b *Planner) watchVerdicts(standing []placement.Standing) {
	for _, v := range standing {
		for _, id := range v.Servers {
			if v.Kind == cluster.VerdictLink {
				b.detoured[id] = b.now
			} else if v.Kind != cluster.VerdictGateway {
				b.troubled[id] = b.now
			}
		}
	}
}

// watchStale notes the servers that have stale copies.
func (b *Planner) watchStale() {
	for _, n := range b.state.Nodes() {
		if b.state.CountStale(n.ID) > 0 {
			b.troubled[n.ID] = b.now
		}
	}
}

// well reports whether this leader has seen no trouble on a server for a cooldown, but for cut links. It may then give units away.
func (b *Planner) well(id cluster.NodeID) bool { return b.isPast(b.troubled, id) }

// calm reports whether it has had no cut link either. It may then be given units and leads.
func (b *Planner) calm(id cluster.NodeID) bool { return b.well(id) && b.isPast(b.detoured, id) }

func (b *Planner) isPast(lastSeen map[cluster.NodeID]time.Duration, id cluster.NodeID) bool {
	last, seen := lastSeen[id]
	return !seen || b.now-last >= max(b.state.Settings().Cooldown, Tick)
}
