package plan

import (
	"slices"
	"testing"

	"causeway/internal/cluster"
)

func TestAMoveIsCancelledOnceItsTargetRests(t *testing.T) {
	all := servers(4, 6, 1)
	sets := archived(t, all, 8, 1)
	leaving := &all[sets[0].Set.Servers[4]-1]
	leaving.Draining, leaving.Takes = true, false
	sets[0].Set.Moves = fleetOf(all).Plan(sets).Changes[0].Start
	cancels := func(c Change) bool { return len(c.Cancel) > 0 }

	target := &all[sets[0].Set.Moves[0].Server-1]
	if target.Maintenance = true; slices.ContainsFunc(fleetOf(all).Plan(sets).Changes, cancels) {
		t.Error("the whole cluster's maintenance cancels the move")
	}
	if target.Takes = false; !slices.ContainsFunc(fleetOf(all).Plan(sets).Changes, cancels) {
		t.Error("the move goes on")
	}
}

func TestASpreadOutlastsAnotherServersFlap(t *testing.T) {
	all := servers(4, 6, 1)
	sets := archived(t, all, 8, 1)
	set := sets[0].Set
	target := fleetOf(all).target(set, 4, nil)
	set.Moves = []cluster.ShardMove{{ShardAt: cluster.ShardAt{Shard: 4, Server: target.ID}, Cause: cluster.ShardSpread}}
	flapping := &all[set.Servers[0]-1]
	flapping.Down, flapping.Status = true, nil
	if slices.ContainsFunc(fleetOf(all).Plan(sets).Changes, func(c Change) bool { return len(c.Cancel) > 0 }) {
		t.Error("the move is cancelled")
	}
}
