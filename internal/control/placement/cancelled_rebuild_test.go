package placement

import (
	"testing"
	"time"

	"causeway/internal/cluster/wire"
)

func TestALostTargetClearsOnlyTheCooldownOfARebuildThatHadWaitedOutItsOwn(t *testing.T) {
	for cause, clears := range map[MoveCause]bool{MoveRebuild: true, MoveDrain: false} {
		f, u := oneUnit(t)
		stale := u.Secondary
		f.must(f.ask(u.Primary, wire.Degrade, u, 1))
		f.must(Command{Drain: &Switch{f.Name(stale), true}})
		f.must(f.move(u, stale, cause))
		f.findDown(f.Name(u.Target))
		f.must(react(Reaction{Action: ActionCancelMove, Cancel: []Ref{u.Ref()}}))
		if u.Target != 0 || !u.Holds(stale) {
			t.Fatalf("%s: the unit has moved, or still moves: %+v", cause, u.Unit)
		}
		f.stamp.Elapsed += time.Minute
		if left := f.Cooling(u, f.stamp); (left == 0) != clears {
			t.Errorf("%s: %v of the cooldown is left", cause, left)
		}
	}
}
