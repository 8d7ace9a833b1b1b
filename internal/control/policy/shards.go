package policy

import (
	"time"

	"causeway/internal/control/placement"
)

// Package archive/plan moves the shards of archives. This is all that the two planners share.

// Braked returns a test of whether a failing server must keep what it has, because too many others fail with it.
func (b *Planner) Braked() func(*placement.Node) bool {
	holds, holdsSlow := b.brakes(blamed), b.brakes(blamedOrSlow)
	return func(n *placement.Node) bool { return holds(n) || !blamed(n) && holdsSlow(n) }
}

// Stamp returns what an entry would have now.
func (b *Planner) Stamp(now time.Duration) placement.Stamp { return b.stamp(now) }

// NoteUnevenShards keeps a rebalance from ending while it would still move shards.
func (b *Planner) NoteUnevenShards(uneven bool) { b.unevenShards = uneven }
