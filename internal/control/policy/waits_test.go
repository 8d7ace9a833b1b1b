package policy

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
)

func TestOnlyAServerThatIsBackIsSaidToHaveBeenHeardFrom(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 3, 3)
	w.volume("a", 1)
	u := w.state.Unit(cluster.UnitOf(w.state.VolumeNamed("a").ID, 0))
	only, stale := w.state.Node(u.Primary), w.state.Node(u.Secondary)
	w.nodes[stale.ID].refuses, w.nodes[stale.ID].boots = true, nil
	w.boot(stale.ID, stale.Identity, stale.Rack)
	w.run(10 * time.Second)
	saysHeard := func() bool {
		return slices.ContainsFunc(w.planner.waits(), func(wait Wait) bool { return strings.Contains(wait.Sentence, "just been heard from") })
	}

	w.nodes[only.ID].dead = true
	for range 10 * time.Second / Tick {
		if w.run(Tick); saysHeard() {
			t.Fatal("a dead server counts as heard")
		}
	}
	if len(w.planner.Stuck(stale.ID)) != 1 {
		t.Fatalf("the stale copy is not offered: %+v", w.planner.waits())
	}
	w.nodes[only.ID].dead = false
	w.matrix.Report(w.now, only.ID, w.report(only.ID))
	if !saysHeard() || len(w.planner.Stuck(stale.ID)) != 0 {
		t.Errorf("a server that is back does not count as heard: %+v", w.planner.waits())
	}
}
