package manager

import (
	"context"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// longestDeputySilence is how long a deputy may leave the leader's pings unanswered before a unit goes on with none.
// That puts a whole absence on one disk, so a hiccup is too little, be it the deputy's or the leader's. It fits into wire.ChangeWait.
const longestDeputySilence = 4 * wire.Hiccup

// pingDeputy runs beside the probers of a drop. The function that it returns takes the
// deputy out of the claims unless that has answered, or clients would wait for probers twice.
// It leaves a patient claim out instead, and that unit asks again: no later entry could name its deputy.
func (l *leader) pingDeputy(ctx context.Context, q wire.Change) (settle func([]wire.Claim) []wire.Claim) {
	at := slices.IndexFunc(q.Claims, func(c wire.Claim) bool { return c.Deputy != 0 })
	if at < 0 || q.Cause.Quick() { // a quick drop races it
		return func(claims []wire.Claim) []wire.Claim { return claims }
	}
	deputy, answered := q.Claims[at].Deputy, make(chan bool, 1)
	isServer, level := l.lookUpDeputy(deputy)
	patientFor := wire.Hiccup
	isLastTry := slices.ContainsFunc(q.Claims, func(c wire.Claim) bool { return c.Deputy == deputy && !c.Patient })
	if isServer && isLastTry && level >= cluster.DeputyChoiceLevel { // below that level every try is the last
		patientFor = max(patientFor, longestDeputySilence-l.peer(deputy).Evidence().Unanswered)
	}
	patience := time.After(patientFor)
	go func() { answered <- isServer && l.peer(deputy).Reach(ctx) }()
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

func (l *leader) lookUpDeputy(id cluster.NodeID) (isServer bool, level cluster.Level) {
	l.View(func(s *placement.State) {
		isServer, level = s.Node(id) != nil && s.Node(id).Role == cluster.Server, s.Level()
	})
	return isServer, level
}
