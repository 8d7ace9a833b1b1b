package member

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

// roundsBurst is how far a node may get ahead of its pace, so that a lone request waits for no timer.
const roundsBurst = 5 * time.Millisecond

// All the nodes of a role together make under 50,000 rounds a second, and call a spared manager for 2,500 unless more need one.
const roundsPace, sparedPace = timing.QuorumGapPerNode, 20 * timing.QuorumGapPerNode

// pace spaces a node's calls by a time for each node of its role, so that their sum does not grow with the fleet.
type pace struct {
	perNode time.Duration
	due     time.Time
	// gap was worked out for view.
	gap  time.Duration
	view *View
}

func (p *pace) early(now time.Time) time.Duration { return p.due.Sub(now.Add(roundsBurst)) }

func (p *pace) note(now time.Time, view *View, role cluster.Role) {
	if view != p.view {
		p.view, p.gap = view, 0
		for _, n := range view.nodes {
			if n.Role == role {
				p.gap += p.perNode
			}
		}
	}
	if p.due.Before(now) {
		p.due = now
	}
	p.due = p.due.Add(p.gap)
}
