package manager

import (
	"context"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// pingDeputy runs beside the probers of a drop. The function that it returns takes the
// deputy out of the claims unless that has answered, or clients would wait for probers twice.
// It leaves a patient claim out instead, and that unit asks again: no later entry could name its deputy.
func (l *leader) pingDeputy(ctx context.Context, q wire.Change) (settle func([]wire.Claim) []wire.Claim) {
	at := slices.IndexFunc(q.Claims, func(c wire.Claim) bool { return c.Deputy != 0 })
	if at < 0 || q.Cause.Quick() { // a quick drop races it
		return func(claims []wire.Claim) []wire.Claim { return claims }
	}
	deputy, answered, patience := q.Claims[at].Deputy, make(chan bool, 1), time.After(wire.Hiccup)
	go func() { answered <- l.isServer(deputy) && l.peer(deputy).Reach(ctx) }()
	return func(claims []wire.Claim) []wire.Claim {
		var named cluster.NodeID
		if awaitAnswer(answered, patience) {
			named = deputy
		}
		return withDeputy(claims, named)
	}
}

// withDeputy returns the claims as the log is to have them, if only one deputy may be named, or with zero none.
func withDeputy(claims []wire.Claim, named cluster.NodeID) (settled []wire.Claim) {
	for _, claim := range claims {
		if claim.Deputy != named {
			if claim.Deputy = 0; claim.Patient {
				continue
			}
		}
		claim.Patient = false
		settled = append(settled, claim)
	}
	return settled
}

// awaitAnswer takes an answer that is there, however long ago the patience ended.
func awaitAnswer(answered <-chan bool, patience <-chan time.Time) bool {
	select {
	case yes := <-answered:
		return yes
	case <-patience:
		return len(answered) > 0 && <-answered
	}
}

func (l *leader) isServer(id cluster.NodeID) (is bool) {
	l.View(func(s *placement.State) { is = s.Node(id) != nil && s.Node(id).Role == cluster.Server })
	return is
}
