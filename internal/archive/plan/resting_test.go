package plan

import (
	"slices"
	"testing"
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
