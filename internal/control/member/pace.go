package member

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

// roundsBurst is how far a node may get ahead of its pace, so that a lone request waits for no timer.
const roundsBurst = 5 * time.Millisecond

// pace spaces a node's rounds, so that all the nodes of its role together call each manager under 50,000 times a second.
type pace struct {
	due time.Time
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
				p.gap += timing.QuorumGapPerNode
			}
		}
	}
	if p.due.Before(now) {
		p.due = now
	}
	p.due = p.due.Add(p.gap)
}
