package policy

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/testbed/known"
)

func TestTwoStalledServersAreRebuilt(t *testing.T) {
	t.Parallel()
	leftOnOneCopy := func(stalled ...cluster.NodeID) int {
		w := newWorld(t, 1, 3, 6, 3)
		w.volume("a", 12)
		for _, id := range stalled {
			n := w.state.Node(id)
			w.nodes[id].refuses, w.nodes[id].boots = true, nil
			w.boot(id, n.Identity, n.Rack)
		}
		w.run(15 * time.Minute)
		return w.state.Counts().Degraded
	}
	if left := leftOnOneCopy(1); left > 0 {
		t.Fatalf("one stalled server leaves %d units on one copy", left)
	}
	known.Bug(t, known.Always, leftOnOneCopy(1, 4) > 0, "two servers whose copies make no progress use up the brake, so neither is rebuilt")
}
