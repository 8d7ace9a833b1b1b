package consensus

import (
	"testing"
	"time"
)

func TestNoCommandWaitsForASnapshot(t *testing.T) {
	simulate(t, 3, 1, func(g *group) {
		leader := g.commit(1)
		g.converge()
		g.mu.Lock()
		g.encodingTakes = time.Second
		g.mu.Unlock()
		for i := range 400 {
			if !g.try(leader, 200*time.Millisecond) {
				t.Fatalf("command %d waited", i)
			}
			time.Sleep(10 * time.Millisecond)
		}
		if first, _ := leader.store.mem.FirstIndex(); first < keptEntries {
			t.Errorf("the log still begins at %d", first)
		}
		for _, name := range g.names { // some are in the middle of a snapshot
			g.cutPower(name)
		}
		g.start(g.names...)
		g.commit(1)
		g.converge()
	})
}
