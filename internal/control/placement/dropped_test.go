package placement

import (
	"testing"

	"causeway/internal/cluster/wire"
)

func TestCancelledMoveKeepsItsTargetWhileTheUnitIsInDoubt(t *testing.T) {
	for name, lacking := range map[string]bool{"the primary is whole": false, "it lacks writes": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3, 6, 1)
			u := f.UnitsOf(f.must(create("v", 1)).Volume.ID)[0]
			f.must(f.ask(u.Primary, wire.Degrade, u, 1))
			f.must(f.move(u, u.Secondary, MoveRebuild))
			target := u.Target
			if lacking {
				renew := f.ask(u.Primary, wire.Renew, u, 2)
				renew.Changes[0].Cause = wire.Differs
				f.must(renew)
			}
			f.must(react(Reaction{Cancel: []Ref{u.Ref()}}))
			if target == 0 || u.Target != 0 || u.Lacking != lacking || u.MayDelete(target) == lacking {
				t.Errorf("after a move to %d, the unit is %+v", target, u)
			}
		})
	}
}
