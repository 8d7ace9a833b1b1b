package policy

import (
	"testing"
	"time"

	"causeway/internal/cluster"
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
		return w.state.Counts().Degraded - w.state.Counts().Lost // a unit on both servers has no copy left
	}
	if left := leftOnOneCopy(1); left > 0 {
		t.Fatalf("one stalled server leaves %d units on one copy", left)
	}
	for _, stalled := range [][]cluster.NodeID{{1, 4}, {1, 2}} {
		if left := leftOnOneCopy(stalled...); left > 0 {
			t.Errorf("the stalled servers %v leave %d units on one copy", stalled, left)
		}
	}
}
