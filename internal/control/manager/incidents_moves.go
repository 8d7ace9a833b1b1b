package manager

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// A move belongs to the incident of the server that it leaves. The decision that ends it no longer names that server.

// leaving has the server that each moving unit leaves, as of the last decision that was read.
type leaving map[cluster.UnitID]cluster.NodeID

var moveActions = []placement.Action{placement.ActionStartMove, placement.ActionPauseMove, placement.ActionCancelMove, placement.ActionFinishMove}

// follow takes the next decision. If that is about moves, it returns the servers that they leave.
func (l leaving) follow(d *placement.Decision) (servers []cluster.NodeID) {
	aboutMoves := slices.Contains(moveActions, d.Action)
	for _, u := range d.Units {
		if u.Leaving != 0 {
			l[u.Unit] = u.Leaving
		}
		if from := l[u.Unit]; aboutMoves && from != 0 && !slices.Contains(servers, from) {
			servers = append(servers, from)
		}
		if u.Target == 0 {
			delete(l, u.Unit)
		}
	}
	return servers
}

// recallMoves goes through the decisions that earlier leaders have read.
func (l *leader) recallMoves() leaving {
	var read cluster.Epoch
	var decisions []*placement.Decision
	l.archive.change(func() { read = l.archive.Epoch })
	l.View(func(s *placement.State) { decisions = s.Decisions(0) })
	moves := leaving{}
	for _, d := range decisions {
		if d.Epoch <= read {
			moves.follow(d)
		}
	}
	return moves
}
